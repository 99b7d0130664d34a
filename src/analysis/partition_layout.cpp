#include "analysis/partition_layout.hpp"

namespace reprise {

void PartitionLayout::find_points(const Registry& registry, std::uint32_t list_key,
                                  std::span<const IndexRange> elements, std::vector<std::uint32_t>& points) {
  if (elements.empty()) return;
  const auto [entry, is_new] = points_by_list_.try_emplace(list_key);
  std::vector<TilePoint>& tile_points = entry->second;
  if (is_new) {
    const std::vector<std::uint32_t>& members = registry.get_subset(list_key).members;
    std::vector<std::uint32_t> last_points(offsets_.size(), ~std::uint32_t{0});
    std::vector<IndexRange> buffer;
    for (std::uint32_t point = 0; point < members.size(); ++point) {
      const auto add_tile = [&](std::uint32_t tile, IndexRange) {
        if (std::exchange(last_points[tile], point) != point) tile_points.push_back({tile, point});
      };
      const SubsetEntry& member = registry.get_subset(members[point]);
      for_each_tile_run(member.indices.read_runs(buffer), offsets_, add_tile);
      if (const TileView& view = member.view; view.kind == TileView::Kind::padded) {
        for_each_tile_run(view.layout->get_neighborhood(view.tile).read_runs(buffer), offsets_, add_tile);
      }
    }
    std::ranges::sort(tile_points, {}, &TilePoint::tile);
    tile_points.shrink_to_fit();
  }
  for (const IndexRange range : elements) {
    auto next = std::ranges::lower_bound(tile_points, find_tile(offsets_, range.begin), {}, &TilePoint::tile);
    for (; next != tile_points.end() && offsets_[next->tile] < range.end; ++next) points.push_back(next->point);
  }
}

void PartitionLayout::remove_freed_lists(const Registry& registry) {
  absl::erase_if(points_by_list_, [&](const auto& entry) { return !registry.has_subset(entry.first); });
}

SubsetLayout::SubsetLayout(std::shared_ptr<PartitionLayout> partition, const IndexSet& indices)
    : partition_(std::move(partition)) {
  const std::span<const std::size_t> offsets = partition_->offsets_;
  split_by_tile(indices, offsets, [&](TilePart&& part) {
    const bool is_whole_tile =
        !part.elements.get_duplicate() && part.elements.get_size() == offsets[part.tile + 1] - offsets[part.tile];
    regions_.push_back({std::move(part), is_whole_tile, 0, ++partition_->region_count_, &partition_->overlap_index_});
  });
  if (regions_.size() > 2) regions_.shrink_to_fit();
}

}  // namespace reprise
