// This node's share of the data: the tiles that it is home to, and the copies that it holds or supplies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "analysis/padded_view.hpp"
#include "analysis/partition_layout.hpp"
#include "analysis/tile.hpp"
#include "data/registry.hpp"
#include "data/scan_state.hpp"
#include "placement/placement.hpp"
#include "placement/tile_store.hpp"

namespace reprise {

struct HaloBuffer;

/// What FiniteTaskCheck needs of an AccessPlan.
struct CheckedView {
  std::vector<IndexRange> runs;  ///< Workers must not read an IndexSet, which may be packed.
  ViewScanState scan_state;
};

/// How one subset maps onto one field.
struct AccessPlan : Pooled<AccessPlan> {
  /// The memory behind a local task's view. Built when a local task first reads or writes through the plan.
  Segments view_segments;
  LocalField* field = nullptr;
  std::size_t element_count = 0;
  absl::InlinedVector<TileSlice, 1> slices;  ///< One for each region of `layout`.
  bool is_local = true;                      ///< This node is home to every slice.
  std::uint32_t share_version = 0;           ///< LocalData's when analysis last used the plan.
  boost::intrusive_ptr<const SubsetLayout> layout;
  /// The remote slices in view order, so a remote halo needs no gathering.
  std::unique_ptr<std::byte[]> copy_storage;  // NOLINT(modernize-avoid-c-arrays)
  std::unique_ptr<PaddedView> padded_view;    ///< Replaces `view_segments` for a padded tile or an interior.
  std::unique_ptr<HaloBuffer> halo_buffer;
  std::unique_ptr<CheckedView> checked_view;
  // The plans of one subset form a list.
  AccessPlan* previous = nullptr;
  AccessPlan* next = nullptr;

  [[nodiscard]] const Region& get_region(const TileSlice& slice) const {
    return layout->get_regions()[&slice - slices.data()];
  }
};

/// A copy of the parts of local tiles that a task reads together with remote ones. The next writers of those tiles then
/// follow the fill of the buffer instead of the task, and so do not wait for the task's messages.
struct HaloBuffer {
  /// Whether `slice`, of a plan with such a buffer, is read from it. A whole tile is usually the task's own.
  static bool is_buffered(const TileSlice& slice) { return slice.resource == slice.tile && slice.elements != nullptr; }

  explicit HaloBuffer(std::size_t byte_count) : bytes(byte_count) {}

  std::vector<std::byte> bytes;
  Segments sources;
  GhostFill fill{sources, bytes.data()};
  Resource resource;
  TileSlice slice{.resource = &resource};
  AccessPlan view;  ///< Has only `view_segments`, which replace those of the plan.
};

struct LocalField {
  explicit LocalField(const FieldEntry& entry) : entry(&entry), storage(entry) {}

  const FieldEntry* entry;  ///< For analysis only: it may be freed before the field's operations finish.
  ElementType type = entry->type;
  std::uint32_t slot = entry->slot;
  std::uint32_t tile_count = static_cast<std::uint32_t>(entry->get_tile_count());
  bool has_ghost_cells = entry->ghost_layout != nullptr;
  FieldScanState scan_state;
  std::vector<IndexRange> local_elements;  ///< Ascending.
  TileStore storage;
  std::shared_ptr<PartitionLayout> partition;
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Tile>> tiles;
  std::vector<IndexRange> watched_remote_elements;                        ///< One run for each tile, ascending.
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<AccessPlan>> plans;  ///< By subset key.

  /// Each tile that has become watched since the share last changed, with the watch version from then on.
  std::vector<std::pair<std::uint64_t, IndexRange>> watch_log;

  /// Appends the memory of `runs`, which lie in the local tile `tile`.
  void append_blocks(std::uint32_t tile, std::span<const IndexRange> runs, Blocks& blocks) const;
  /// Whether a tile that overlaps `elements` has become watched after `watch_version`.
  [[nodiscard]] bool is_newly_watched(IndexRange elements, std::uint64_t watch_version) const;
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
    if (!plan) plan = create_plan(field, subset_key);
    plan->share_version = share_version_;
    return *plan;
  }
  Tile& get_tile(LocalField& field, std::uint32_t index);
  /// This node is `holder` or the slice's home. If it is both, the copy stands for ghost cells.
  Copy& get_copy(TileSlice& slice, std::uint32_t holder);
  /// The memory behind a local task's view. The first call allocates the copies of the remote slices.
  static const Segments& get_view_segments(AccessPlan& plan) {
    if (plan.view_segments.is_empty()) create_view_segments(plan);
    return plan.view_segments;
  }
  /// The same for the plan of `view`. If its tile is remote, the first call allocates a copy with room for ghost cells.
  static PaddedView& get_padded_view(AccessPlan& plan, const TileView& view);
  /// Returns null if `plan`, whose remote slices must have copies, has no bytes to buffer or too many.
  static HaloBuffer* find_halo_buffer(AccessPlan& plan);
  /// Sets the segments of `slice`, whose home is this node, unless it has them.
  static void prepare_home_slice(const AccessPlan& plan, TileSlice& slice);
  /// Ascending ranges.
  const std::vector<IndexRange>& get_local_tile_ranges(std::uint32_t tile_count);

  /// Increases whenever a tile becomes watched, which makes the invalidations of the recordings that write it
  /// incomplete.
  [[nodiscard]] std::uint64_t get_watch_version() const { return watch_version_; }
  ValidityBits& get_validity_bits() { return validity_bits_; }

  /// Forgets retired keys. The result owns their memory, and must outlive the operations in flight.
  std::shared_ptr<void> remove_keys(const RetiredKeys& keys);
  /// Call this after the tile map has applied `moves`, and get_field for each live field before. On every node, the
  /// copies of each subset that touches a moved tile become invalid.
  ShareChange apply_moves(std::span<const TileMove> moves);

 private:
  struct RemovedMemory;

  static void create_view_segments(AccessPlan& plan);
  LocalField& create_field(std::uint32_t key);
  void update_local_elements(LocalField& field);
  std::unique_ptr<AccessPlan> create_plan(LocalField& field, std::uint32_t subset_key);
  /// Also invalidates the plan's copies.
  void remove_plan(LocalField& field, std::uint32_t subset_key, RemovedMemory& removed);
  /// A copy of a field that is never written would stay valid after the task that read it has moved away. So both ends
  /// invalidate all copies of a node whenever that has lost tiles in a number of migrations.
  void expire_copies(std::span<const TileMove> moves);
  /// Removes the plans that touch a moved tile or are no longer used, and then the remote tiles without a plan.
  void remove_obsolete_plans(LocalField& field, RemovedMemory& removed);
  /// `move` has this node at one end. It stands for `tiles`, which are consecutive.
  void move_tiles(LocalField& field, TileMove move, IndexRange tiles, RemovedMemory& removed,
                  std::vector<TileTransfer>& transfers);

  const Registry& registry_;
  const TileMap& tile_map_;
  NodeLayout layout_;
  std::vector<std::unique_ptr<LocalField>> fields_;  ///< By key.
  std::vector<AccessPlan*> first_plans_;             ///< By subset key.
  absl::flat_hash_map<std::string_view, std::shared_ptr<PartitionLayout>>
      partitions_;                         ///< By the bytes of the offsets.
  std::size_t partition_count_limit_ = 0;  ///< Unused partitions are removed when there are more.
  absl::flat_hash_map<std::uint32_t, std::vector<IndexRange>> local_tile_ranges_;  ///< By tile count.
  std::uint64_t watch_version_ = 0;
  ValidityBits validity_bits_;
  std::uint32_t share_version_ = 0;  ///< The number of migrations that have changed this node's share.
  absl::flat_hash_map<std::uint32_t, std::vector<std::uint32_t>> local_tiles_;  ///< By tile count; ascending.
  absl::flat_hash_set<std::uint64_t> remote_placements_;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> loss_counts_;  ///< By node: migrations in which it lost a tile.
};

}  // namespace reprise
