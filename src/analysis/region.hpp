// Sets of elements of one tile, and which of them overlap.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "data/index_set.hpp"
#include "data/object_pool.hpp"

namespace reprise {

class OverlapIndex;

/// The part of one subset that lies in one tile. All fields with equal partitions share it.
struct Region : TilePart {
  enum class Relation : std::uint8_t { disjoint, overlapping, covering };
  /// Most regions are compared only with whole tiles, and never get one.
  struct Cache : Pooled<Cache> {
    std::vector<std::pair<std::uint64_t, Relation>> relations;  ///< With the region of each id.
    // These belong to the OverlapIndex.
    bool is_indexed = false;
    bool is_rejected = false;       ///< By try_add_region.
    std::uint64_t version = 0;      ///< The next two are current while this equals the index's.
    std::size_t overlap_count = 0;  ///< A lower bound if `overlaps` is empty.
    absl::InlinedVector<const Region*, 3> overlaps;
  };

  bool is_whole_tile = false;
  mutable std::uint8_t lookup_count = 0;  ///< Stops at max_single_use_lookup_count + 1.
  std::uint64_t id = 0;                   ///< Unique in the partition.
  OverlapIndex* index = nullptr;
  mutable std::unique_ptr<Cache> cache{};

  [[nodiscard]] Cache& get_cache() const { return *(cache ? cache : cache = std::make_unique<Cache>()); }
  /// Whether several launches have used the region in long histories, so that caching its overlaps pays.
  [[nodiscard]] bool is_recurring() const { return lookup_count > max_single_use_lookup_count; }
  void count_lookup() const { lookup_count += is_recurring() ? 0 : 1; }
  /// Relation::covering means that this region has every element of `other`.
  [[nodiscard]] Relation get_relation(const Region& other) const {
    const IndexRange bounds = elements.get_bounds();
    const IndexRange other_bounds = other.elements.get_bounds();
    if (bounds.end <= other_bounds.begin || other_bounds.end <= bounds.begin) return Relation::disjoint;
    return this == &other ? Relation::covering : compute_relation(other);
  }

 private:
  static constexpr std::uint8_t max_single_use_lookup_count = 8;

  [[nodiscard]] Relation compute_relation(const Region& other) const;
};

inline bool has_bounds_within(const IndexSet& inner, const IndexSet& outer) {
  return outer.get_bounds().begin <= inner.get_bounds().begin && inner.get_bounds().end <= outer.get_bounds().end;
}

// In this directory, a null Region pointer stands for all elements of a tile or a copy.

inline bool overlaps(const Region* left, const Region* right) {
  return left == nullptr || right == nullptr || left->get_relation(*right) != Region::Relation::disjoint;
}
inline bool covers(const Region* outer, const Region* inner) {
  return outer == nullptr || outer == inner ||
         (inner != nullptr && has_bounds_within(inner->elements, outer->elements) &&
          outer->get_relation(*inner) == Region::Relation::covering);
}

/// Up to this many regions are compared one by one. More go into the OverlapIndex.
inline constexpr std::size_t max_scanned_region_count = 8;

/// Finds the regions of one partition that overlap a given one, in time that does not depend on the disjoint ones.
class OverlapIndex {
 public:
  /// `region` must stay at its address until remove_region.
  void add_region(const Region& region) {
    if (!region.get_cache().is_indexed) insert_region(region, false);
  }
  /// As add_region, unless `region` overlaps many added regions at the first call. Returns whether it is added.
  bool try_add_region(const Region& region) {
    const Region::Cache& cache = region.get_cache();
    if (!cache.is_indexed && !cache.is_rejected) insert_region(region, true);
    return cache.is_indexed;
  }
  /// Does nothing if `region` was not added.
  void remove_region(const Region& region);
  /// Returns `region` and the added regions that overlap it, and adds it if it recurs. The result is valid until the
  /// next call. It may be empty instead if there are more than `max_count`.
  std::span<const Region* const> find_overlaps(const Region& region, std::size_t max_count);

 private:
  /// The runs of level `n` have at most 4^n elements, which bounds how far before a query an overlapping one begins.
  struct Run {
    std::uint64_t level_and_begin;
    std::uint64_t end;
    const Region* region;
    auto operator<=>(const Run&) const = default;
  };

  void insert_region(const Region& region, bool is_optional);
  /// Fills `found_`. Returns false as soon as that has more than `max_count` regions.
  bool search_runs(const Region& region, std::size_t max_count);
  /// Takes the result of search_runs() for the region that is inserted or removed.
  void invalidate_overlapping_caches(bool is_search_complete);
  void cache_found_regions(const Region& region) const;

  absl::btree_set<Run> runs_;
  std::array<std::size_t, 21> level_run_counts_{};
  std::vector<const Region*> found_;
  std::uint64_t version_ = 1;
};

}  // namespace reprise
