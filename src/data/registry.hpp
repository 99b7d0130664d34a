// The fields and subsets that exist at the current point of the program. Identical on every node.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "data/ghost_layout.hpp"
#include "data/grid_region.hpp"
#include "data/index_set.hpp"
#include "data/intern_table.hpp"
#include "data/task_code.hpp"
#include "reprise/detail/issue_state.hpp"

namespace reprise {

inline constexpr std::size_t max_tile_count = std::size_t{1} << 24;
inline constexpr std::size_t max_element_count = std::size_t{1} << 40;

/// What makes a field of sums a mean. See runtime/time_means.hpp.
struct MeanState {
  Handle duration;
  std::optional<Handle> extremes{};  ///< A run of Reprise 0.7.0 has none.
  bool has_samples = false;          ///< Since its last record.
  /// The paths of its records before the first sample. A program with one begins each history with an empty mean.
  std::vector<std::string> initial_histories{};
  std::string last_history{};  ///< The path of its last record with samples.
};

struct FieldEntry {
  std::uint32_t slot = 0;
  ElementType type;
  std::vector<std::size_t> offsets;
  std::shared_ptr<const GhostLayout> ghost_layout{};  ///< Null if the field has no ghost cells.
  std::uint64_t hash = 0;
  // Not part of the identity: a field that is created again may differ in these.
  std::string name{};
  std::uint64_t creation_index = 0;
  std::optional<MeanState> mean{};

  /// As `offsets`, with the ghost cells counted too.
  [[nodiscard]] const std::vector<std::size_t>& get_storage_offsets() const {
    return ghost_layout ? ghost_layout->get_padded_offsets() : offsets;
  }
  [[nodiscard]] std::size_t get_tile_bytes(std::size_t tile) const {
    return (offsets[tile + 1] - offsets[tile]) * type.size;
  }
  [[nodiscard]] std::size_t get_tile_count() const { return offsets.size() - 1; }
  /// Approximates the bytes of the elements, and of the state and the plans of the tiles.
  [[nodiscard]] std::size_t get_weight() const {
    return (std::size_t{64} << 10) + 1024 * get_tile_count() + get_storage_offsets().back() * type.size;
  }
  bool operator==(const FieldEntry& other) const {
    return slot == other.slot && type == other.type && offsets == other.offsets && ghost_layout == other.ghost_layout;
  }
};

/// One tile of a partition that has ghost cells.
struct TileView {
  enum class Kind : std::uint8_t {
    interior,    ///< The entry's indices are the tile's.
    padded,      ///< Likewise, and its one member is its `ghost_cells` entry.
    ghost_cells  ///< The entry has no indices and no handle: `layout` lists the elements.
  };
  std::shared_ptr<const GhostLayout> layout{};  ///< Null for any other subset.
  std::uint32_t tile = 0;
  Kind kind = Kind::interior;
  bool operator==(const TileView&) const = default;
};

/// A subset, or a list of subsets.
struct SubsetEntry {
  IndexSet indices{};
  bool is_list = false;
  std::vector<std::uint32_t> members{};
  /// For the members of a list, or for copies of the elements of a subset. Not part of the identity.
  std::size_t dependent_weight = 0;
  std::uint64_t hash = 0;
  mutable std::uint32_t tile_hint = 0;  ///< The tile in which the first index was last found.
  TileView view{};
  GridRegion region{};  ///< Not part of `hash`, which stored runs depend on.

  /// Approximates the bytes that the entry and its plans and copies keep allocated.
  [[nodiscard]] std::size_t get_weight() const {
    return 1024 + indices.get_run_count() * sizeof(IndexRange) + dependent_weight;
  }
  bool operator==(const SubsetEntry& other) const {
    return is_list == other.is_list && indices == other.indices && members == other.members && view == other.view &&
           region == other.region;
  }
};

/// Hands out the lowest free slot, so that handles do not depend on the order of destruction.
class HandleTable {
 public:
  explicit HandleTable(detail::KeyTable& view);
  [[nodiscard]] std::uint32_t get_next_slot() const {
    return free_slots_.empty() ? static_cast<std::uint32_t>(handles_.size()) : free_slots_.top();
  }
  Handle insert(std::uint32_t key);
  void erase(Handle handle);
  [[nodiscard]] std::uint32_t find_key(Handle handle) const { return view_.find_key(handle); }
  [[nodiscard]] std::vector<Handle> list_live_handles() const;
  /// Changes whenever the set of live handles does.
  [[nodiscard]] std::uint64_t get_live_digest() const { return live_digest_; }

 private:
  detail::KeyTable& view_;
  std::vector<std::uint64_t> entries_;
  std::vector<Handle> handles_;  ///< The latest of each slot.

  std::priority_queue<std::uint32_t, std::vector<std::uint32_t>, std::greater<>> free_slots_;
  std::uint64_t live_digest_ = 0;
};

struct RetiredKeys {
  std::vector<std::uint32_t> fields;
  std::vector<std::uint32_t> subsets;
  std::size_t bytes = 0;           ///< Of the fields, over all nodes.
  bool are_keys_recycled = false;  ///< Keys may now get another meaning, so recorded launches must not hold them.
};

class Registry {
 public:
  explicit Registry(detail::IssueState& state);

  Handle create_field(std::string_view name, ElementType type, std::vector<std::size_t> offsets,
                      std::shared_ptr<const GhostLayout> ghost_layout = nullptr);
  Handle create_subset(IndexSet indices, GridRegion region = {});
  Handle create_list(std::vector<std::uint32_t> member_keys);
  /// Equal layouts get one address.
  std::shared_ptr<const GhostLayout> intern_layout(GhostLayout layout);
  /// `view` is a padded tile or an interior, and its layout is interned.
  Handle create_tile_view(const TileView& view);
  /// The layout of a list of padded tiles. Null unless `list` is live.
  [[nodiscard]] std::shared_ptr<const GhostLayout> find_layout(Handle list) const;
  /// False as long as no layout has been created.
  [[nodiscard]] bool has_ghost_cells() const { return !layouts_.empty(); }
  /// The handle must be live.
  void destroy_field(Handle handle);
  void destroy_subset(Handle handle);

  /// Returns 0 unless the handle is live.
  [[nodiscard]] std::uint32_t find_field_key(Handle handle) const { return field_handles_.find_key(handle); }
  [[nodiscard]] std::uint32_t find_subset_key(Handle handle) const { return subset_handles_.find_key(handle); }
  /// False once the key is freed. A recorded launch may still hold it.
  [[nodiscard]] bool has_field(std::uint32_t key) const { return fields_.contains(key); }
  [[nodiscard]] bool has_subset(std::uint32_t key) const { return subsets_.contains(key); }
  /// A retired key never gets a handle again. It may be freed already.
  [[nodiscard]] bool is_field_retired(std::uint32_t key) const { return fields_.is_retired(key); }
  [[nodiscard]] bool is_subset_retired(std::uint32_t key) const { return subsets_.is_retired(key); }
  [[nodiscard]] bool has_retired_keys() const {
    return fields_.get_retired_weight() + subsets_.get_retired_weight() != 0;
  }
  [[nodiscard]] const FieldEntry& get_field(std::uint32_t key) const { return fields_[key]; }
  /// `field` must be live.
  std::optional<MeanState>& get_mean(Handle field) { return fields_[find_field_key(field)].mean; }
  [[nodiscard]] const SubsetEntry& get_subset(std::uint32_t key) const { return subsets_[key]; }
  /// The key of the subset that `point` receives through `key`, which names a subset or a list.
  [[nodiscard]] std::uint32_t resolve_point(std::uint32_t key, std::size_t point) const {
    return subsets_[key].is_list ? subsets_[key].members[point] : key;
  }
  /// In creation order.
  [[nodiscard]] std::vector<Handle> list_live_fields() const;
  [[nodiscard]] std::uint64_t get_created_field_count() const { return created_field_count_; }
  [[nodiscard]] std::uint64_t get_live_digest() const {
    return detail::mix_hash(field_handles_.get_live_digest(), subset_handles_.get_live_digest());
  }

  /// A bounded cache of the index launches whose points were found valid, by the bytes of their words.
  [[nodiscard]] bool is_validated(std::string_view launch) const {
    return validated_launches_.contains(absl::string_view(launch.data(), launch.size()));
  }
  void add_validated_launch(std::string_view launch) const;

  /// Whether enough memory is held by retired keys to be worth collecting.
  [[nodiscard]] bool should_collect() const {
    return fields_.get_retired_weight() != 0 || subsets_.get_retired_weight() > (std::size_t{256} << 10);
  }
  /// Frees the entries of retired keys. No unreleased launch may hold one.
  RetiredKeys collect_retired_keys();
  /// Frees all destroyed entries, so that which later keys are equal, and when they are collected, depends only on the
  /// live ones. No launch may be recorded or unreleased.
  void forget_destroyed_entries();

  TaskCodeKeys task_code_keys;

 private:
  [[nodiscard]] std::size_t get_copy_weight(const IndexSet& indices) const;
  [[nodiscard]] std::size_t sum_weights(std::span<const std::uint32_t> subset_keys) const;
  /// Pins and returns the key.
  std::uint32_t intern_tile_view(const TileView& view, std::vector<std::uint32_t> members);
  void trim_subsets(std::size_t weight_limit);

  detail::IssueState& state_;
  std::vector<std::uint64_t> field_handles_by_key_;
  HandleTable field_handles_;
  HandleTable subset_handles_;
  InternTable<FieldEntry> fields_;
  InternTable<SubsetEntry> subsets_;
  mutable absl::flat_hash_set<std::string> validated_launches_;
  mutable std::size_t validated_bytes_ = 0;
  std::vector<std::weak_ptr<const GhostLayout>> layouts_;
  std::uint64_t created_field_count_ = 0;
  std::size_t max_element_size_ = 8;  ///< Of the fields so far.
};

}  // namespace reprise
