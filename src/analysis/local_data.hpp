// This node's share of the data: the tiles that it is home to, and the copies that it holds or supplies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "analysis/history.hpp"
#include "analysis/segments.hpp"
#include "data/registry.hpp"
#include "placement/placement.hpp"
#include "placement/tile_store.hpp"

namespace reprise {

struct Copy;
struct LocalField;

/// A tile that moves gets a new Tile, so that operations in flight keep the old home.
struct Tile : Resource {
  LocalField* field = nullptr;
  std::uint32_t index = 0;
  std::uint32_t home = 0;
  /// This node holds or supplies copies of the tile, so it must see every write to it.
  bool has_remote_copies = false;
  std::vector<Copy*> valid_copies;
  std::uint32_t analyzer_index = 0;  ///< Where Analyzer last logged a write to this tile; it verifies the entry.

  void invalidate_copies(const IndexSet* written_elements);
};

/// The part of one subset that lies in one tile. It is the unit of transfer.
struct TileSlice {
  // A transfer reads these three, which share a cache line.
  Tile* tile = nullptr;
  std::size_t byte_count = 0;
  Segments segments;  ///< On the home, the tile's memory; elsewhere this node's copy, once it exists.
  IndexSet indices;
  bool is_whole_tile = false;
  std::vector<IndexRange> ordinals;                                  ///< Where the elements appear in the task's view.
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Copy>> copies;  ///< By holder.

  [[nodiscard]] const IndexSet* get_elements() const { return is_whole_tile ? nullptr : &indices; }
};

/// A slice on a node other than its home. The home and the holder both keep one, and derive its validity from the
/// stream alone, so they always agree on whether a transfer is due.
struct Copy : Resource {
  const TileSlice* slice = nullptr;
  bool is_valid = false;
  std::uint32_t analyzer_index = 0;

  void validate();
};

/// How one subset maps onto one field.
struct AccessPlan {
  LocalField* field = nullptr;
  std::size_t element_count = 0;
  absl::InlinedVector<TileSlice, 1> slices;
  bool is_local = true;             ///< This node is home to every slice.
  std::uint32_t share_version = 0;  ///< LocalData's when analysis last used the plan.
  // Built when a local task first reads or writes through the plan.
  Segments view_segments;
  std::vector<std::byte> copy_storage;  ///< The remote slices in view order, so a remote halo needs no gathering.
};

struct LocalField {
  explicit LocalField(const FieldEntry& entry) : entry(&entry), storage(entry) {}

  const FieldEntry* entry;  ///< For analysis only: it may be freed before the field's operations finish.
  ElementType type = entry->type;
  std::uint32_t slot = entry->slot;
  std::uint32_t tile_count = static_cast<std::uint32_t>(entry->get_tile_count());
  std::vector<IndexRange> local_elements;  ///< Ascending.
  TileStore storage;
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Tile>> tiles;
  std::vector<IndexRange> watched_remote_elements;                        ///< One run for each tile, ascending.
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<AccessPlan>> plans;  ///< By subset key.

  [[nodiscard]] IndexRange get_tile_elements(std::uint32_t tile) const {
    return {entry->offsets[tile], entry->offsets[tile + 1]};
  }
};

/// One end of the move of one tile of one field.
struct TileTransfer {
  Tile* tile;
  std::span<std::byte> memory;
  std::uint32_t peer;
  bool is_send;
};

/// What a change of the tile map means for one node.
struct ShareChange {
  /// Null if the node's share is unchanged. Otherwise its recordings are obsolete, and this must outlive the operations
  /// in flight and those of `transfers`.
  std::shared_ptr<void> removed_memory;
  std::vector<TileTransfer> transfers;  ///< In an order that all nodes share.
};

class LocalData {
 public:
  LocalData(const Registry& registry, const TileMap& tile_map, NodeLayout layout)
      : registry_(registry), tile_map_(tile_map), layout_(layout) {}

  [[nodiscard]] std::uint32_t get_home(Placement placement) const {
    return tile_map_.get_home(placement.tile, placement.tile_count);
  }
  /// Divides the local tiles evenly into `group_count` groups of consecutive ones, and returns that of `placement`.
  std::uint32_t find_tile_group(Placement placement, std::uint32_t group_count);
  /// Notes that a recording depends on the home of `placement`, which is another node.
  void add_remote_placement(Placement placement) { remote_placements_.insert(detail::encode_placement(placement)); }

  LocalField& get_field(std::uint32_t key) {
    return key < fields_.size() && fields_[key] ? *fields_[key] : create_field(key);
  }
  AccessPlan& get_plan(LocalField& field, std::uint32_t subset_key) {
    std::unique_ptr<AccessPlan>& plan = field.plans[subset_key];
    if (!plan) plan = create_plan(field, registry_.get_subset(subset_key).indices);
    plan->share_version = share_version_;
    return *plan;
  }
  std::unique_ptr<AccessPlan> create_plan(LocalField& field, const IndexSet& indices);
  /// This node is either `holder` or the slice's home.
  Copy& get_copy(TileSlice& slice, std::uint32_t holder);
  /// The memory behind a local task's view. The first call allocates the copies of the remote slices.
  static const Segments& get_view_segments(AccessPlan& plan);

  /// Increases whenever a tile becomes watched, which makes the recorded lists of invalidations incomplete.
  [[nodiscard]] std::uint64_t get_watch_version() const { return watch_version_; }

  /// Forgets retired keys. The result owns their memory, and must outlive the operations in flight.
  std::shared_ptr<void> remove_keys(const RetiredKeys& keys);
  /// Call this after the tile map has applied `moves`, and get_field for each live field before. On every node, the
  /// copies of each subset that touches a moved tile become invalid.
  ShareChange apply_moves(std::span<const TileMove> moves);

 private:
  struct RemovedMemory;

  LocalField& create_field(std::uint32_t key);
  void update_local_elements(LocalField& field);
  Tile& get_tile(LocalField& field, std::uint32_t index);
  /// Removes the plans that touch a moved tile or are no longer used, and then the remote tiles without a plan.
  void remove_obsolete_plans(LocalField& field, RemovedMemory& removed);
  /// `move` has this node at one end. It stands for `tiles`, which are consecutive.
  void move_tiles(LocalField& field, TileMove move, IndexRange tiles, RemovedMemory& removed,
                  std::vector<TileTransfer>& transfers);

  const Registry& registry_;
  const TileMap& tile_map_;
  NodeLayout layout_;
  std::vector<std::unique_ptr<LocalField>> fields_;  ///< By key.
  std::uint64_t watch_version_ = 0;
  std::uint32_t share_version_ = 0;  ///< The number of migrations that have changed this node's share.
  absl::flat_hash_map<std::uint32_t, std::vector<std::uint32_t>> local_tiles_;  ///< By tile count; ascending.
  absl::flat_hash_set<std::uint64_t> remote_placements_;
};

}  // namespace reprise
