// The calls with which a library finds the fields of another.
#include <fmt/format.h>

#include <numeric>

#include "runtime/frontend.hpp"

namespace reprise {
Handle Runtime::find_field(std::string_view name, CallSite site) {
  const Registry& registry = frontend_->registry;
  std::vector<Handle> fields = registry.list_live_fields();
  std::erase_if(fields, [&](Handle field) { return registry.get_field(registry.find_field_key(field)).name != name; });
  if (fields.size() == 1) return fields.front();
  throw Error(fmt::format("find_field at {}:{}: {} live fields have the name \"{}\"", site.file, site.line,
                          fields.size(), name));
}

std::vector<std::size_t> Runtime::get_tile_sizes(Handle field, CallSite site) {
  get_element_type(field, site);  // Refuses a handle that is not live.
  const auto& offsets = frontend_->registry.get_field(frontend_->registry.find_field_key(field)).offsets;
  std::vector<std::size_t> sizes(offsets.size() - 1);
  std::adjacent_difference(offsets.begin() + 1, offsets.end(), sizes.begin());
  return sizes;
}

std::vector<std::size_t> Runtime::get_field_shape(Handle field, CallSite site) {
  get_element_type(field, site);  // Refuses a handle that is not live.
  const FieldEntry& entry = frontend_->registry.get_field(frontend_->registry.find_field_key(field));
  if (!entry.ghost_layout || entry.ghost_layout->get_axes().empty()) return {entry.offsets.back()};
  std::vector<std::size_t> shape;
  for (const GridAxis& axis : entry.ghost_layout->get_axes()) shape.insert(shape.begin(), axis.cell_count);
  return shape;
}

std::optional<std::vector<std::size_t>> Runtime::find_box_shape(Handle field, Handle subset, CallSite site) {
  get_element_type(field, site);  // Refuses a handle that is not live.
  const Registry& registry = frontend_->registry;
  const GhostLayout* grid = registry.get_field(registry.find_field_key(field)).ghost_layout.get();
  const std::uint32_t subset_key = registry.find_subset_key(subset);
  if (grid == nullptr || grid->get_axes().size() < 2 || subset_key == 0) return std::nullopt;
  const IndexSet& indices = registry.get_subset(subset_key).indices;
  if (indices.get_size() == 0 || indices.get_bounds().end > grid->get_offsets().back()) return std::nullopt;

  const ViewShape::Coordinates begin = grid->find_cell(indices.get_first_index());
  ViewShape::Coordinates end = grid->find_cell(indices.get_runs().back().end - 1);
  std::vector<std::size_t> shape;
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) {
    end[axis] = std::max(begin[axis], end[axis] + 1);
    if (axis < grid->get_axes().size()) shape.insert(shape.begin(), end[axis] - begin[axis]);
  }
  std::vector<IndexRange> runs;
  grid->append_box(begin, end, runs);
  const bool is_full = std::reduce(shape.begin(), shape.end(), std::size_t{1}, std::multiplies()) == indices.get_size();
  return is_full && std::ranges::equal(runs, indices.get_runs()) ? shape : std::vector{indices.get_size()};
}

}  // namespace reprise
