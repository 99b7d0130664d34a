#include "runtime/record_points.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

/// Each group needs a subset list with all points of the launch.
constexpr std::size_t max_group_count = 16;

}  // namespace

void RecordPoints::add_arrays(std::span<const zarr::Array> arrays, std::size_t bytes_per_point) {
  std::size_t total_bytes = 0;
  for (const zarr::Array& array : arrays) total_bytes += array.get_chunk_bytes();
  const std::size_t min_group_bytes = std::max(bytes_per_point, total_bytes / max_group_count);
  std::vector<std::span<const zarr::Array>> groups;
  for (std::size_t length = 0; !arrays.empty(); arrays = arrays.subspan(std::exchange(length, 0))) {
    for (std::size_t bytes = 0; length < arrays.size() && bytes < min_group_bytes; ++length)
      bytes += arrays[length].get_chunk_bytes();
    groups.push_back(arrays.first(length));
  }
  for (std::size_t group = 0; group < groups.size(); ++group) {
    PointRange range{positions_.size(), 1};
    for (const zarr::Array& array : groups[group]) range.count = std::max(range.count, array.get_chunk_count());
    ranges_.insert(ranges_.end(), groups[group].size(), range);
    // The groups take different homes among the elements of a chunk.
    for (std::size_t point = 0; point < range.count; ++point) {
      positions_.push_back(static_cast<double>(point * groups.size() + group) /
                           static_cast<double>(range.count * groups.size()));
    }
  }
}

SubsetList RecordPoints::create_placement_list(Runtime& runtime, detail::Frontend& frontend, std::size_t element_count,
                                               CallSite site) const {
  std::vector<Subset> subsets;
  for (const double position : positions_) {
    const auto element = static_cast<std::size_t>(position * static_cast<double>(element_count));
    subsets.push_back(
        register_subset(frontend, IndexSet::create_range({element, std::min(element + 1, element_count)})));
  }
  const SubsetList list = runtime.create_subset_list(subsets, site);
  for (const Subset subset : subsets) runtime.destroy(subset, site);
  return list;
}

}  // namespace reprise
