// This node's share of the data: the tiles that it is home to, and the copies that it holds or supplies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "analysis/history.hpp"
#include "analysis/segments.hpp"
#include "data/registry.hpp"
#include "placement/placement.hpp"

namespace reprise {

struct Copy;
struct LocalField;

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
  bool is_local = true;  ///< This node is home to every slice.
  // Built when a local task first reads or writes through the plan.
  Segments view_segments;
  std::vector<std::byte> copy_storage;  ///< The remote slices in view order, so a remote halo needs no gathering.
};

struct LocalField {
  const FieldEntry* entry = nullptr;  ///< For analysis only: it may be freed before the field's operations finish.
  ElementType type;
  std::uint32_t slot = 0;
  IndexRange local_elements;
  std::unique_ptr<std::byte, decltype(&std::free)> storage{nullptr, std::free};
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Tile>> tiles;
  std::vector<IndexRange> watched_remote_elements;                        ///< One run for each tile, ascending.
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<AccessPlan>> plans;  ///< By subset key.

  [[nodiscard]] std::span<std::byte> get_memory(IndexRange elements) const {
    return {storage.get() + (elements.begin - local_elements.begin) * type.size, elements.get_size() * type.size};
  }
  [[nodiscard]] IndexRange get_tile_elements(std::uint32_t tile) const {
    return {entry->offsets[tile], entry->offsets[tile + 1]};
  }
  [[nodiscard]] bool touches_watched_remote_tile(const IndexSet& indices) const;
};

class LocalData {
 public:
  LocalData(const Registry& registry, NodeLayout layout) : registry_(registry), layout_(layout) {}

  LocalField& get_field(std::uint32_t key) {
    return key < fields_.size() && fields_[key] ? *fields_[key] : create_field(key);
  }
  AccessPlan& get_plan(LocalField& field, std::uint32_t subset_key) {
    std::unique_ptr<AccessPlan>& plan = field.plans[subset_key];
    if (!plan) plan = create_plan(field, registry_.get_subset(subset_key).indices);
    return *plan;
  }
  std::unique_ptr<AccessPlan> create_plan(LocalField& field, const IndexSet& indices) const;
  /// This node is either `holder` or the slice's home.
  Copy& get_copy(TileSlice& slice, std::uint32_t holder);
  /// The memory behind a local task's view. The first call allocates the copies of the remote slices.
  static const Segments& get_view_segments(AccessPlan& plan);

  /// Increases whenever a tile becomes watched, which makes the recorded lists of invalidations incomplete.
  [[nodiscard]] std::uint64_t get_watch_version() const { return watch_version_; }

  /// Forgets retired keys. The result owns their memory, and must outlive the operations in flight.
  std::shared_ptr<void> remove_keys(const RetiredKeys& keys);

 private:
  LocalField& create_field(std::uint32_t key);
  Tile& get_tile(LocalField& field, std::uint32_t index) const;

  const Registry& registry_;
  NodeLayout layout_;
  std::vector<std::unique_ptr<LocalField>> fields_;  ///< By key.
  std::uint64_t watch_version_ = 0;
};

}  // namespace reprise
