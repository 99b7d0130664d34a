// How subsets fall into the tiles of a partition. It depends on neither the field nor the tile map.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>
#include <vector>

#include "analysis/region.hpp"
#include "data/registry.hpp"

namespace reprise {

class PartitionLayout {
 public:
  explicit PartitionLayout(std::vector<std::size_t> offsets) : offsets_(std::move(offsets)) {}

  [[nodiscard]] std::span<const std::size_t> get_offsets() const { return offsets_; }
  /// Appends the points whose member of the list `list_key` touches one of `elements`, which are ranges of whole tiles.
  /// A point may appear several times.
  void find_points(const Registry& registry, std::uint32_t list_key, std::span<const IndexRange> elements,
                   std::vector<std::uint32_t>& points);
  void remove_freed_lists(const Registry& registry);

 private:
  friend class SubsetLayout;
  struct TilePoint {
    std::uint32_t tile;
    std::uint32_t point;
  };

  std::vector<std::size_t> offsets_;
  OverlapIndex overlap_index_;
  std::uint64_t region_count_ = 0;
  absl::flat_hash_map<std::uint32_t, std::vector<TilePoint>> points_by_list_;  ///< Ascending by tile.
};

/// The regions of one subset, in order of first appearance.
class SubsetLayout : public boost::intrusive_ref_counter<SubsetLayout, boost::thread_unsafe_counter>,
                     public Pooled<SubsetLayout> {
 public:
  SubsetLayout(std::shared_ptr<PartitionLayout> partition, const IndexSet& indices);
  SubsetLayout(const SubsetLayout&) = delete;
  ~SubsetLayout() {
    for (const Region& region : regions_) partition_->overlap_index_.remove_region(region);
  }

  [[nodiscard]] std::span<const Region> get_regions() const { return regions_; }

 private:
  std::shared_ptr<PartitionLayout> partition_;
  absl::InlinedVector<Region, 2> regions_;
};

}  // namespace reprise
