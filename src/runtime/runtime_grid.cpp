// The calls of Runtime for partitions with ghost cells, and for tasks on their rows.
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "data/names.hpp"
#include "reprise/runtime.hpp"
#include "runtime/internal_tasks.hpp"

namespace reprise {
namespace {

[[noreturn]] void throw_usage_error(std::string_view call, CallSite site, std::string_view cause) {
  throw Error(fmt::format("{} at {}:{}: {}", call, site.file, site.line, cause));
}

void validate_axes(std::span<const GridAxis> axes, CallSite site) {
  const auto require_range = [&](const std::string& name, std::size_t value, std::size_t minimum, std::size_t maximum) {
    if (value >= minimum && value <= maximum) return;
    throw_usage_error("create_grid", site,
                      fmt::format("{} is {}, but must be between {} and {}", name, static_cast<std::int64_t>(value),
                                  minimum, maximum));
  };
  require_range("the number of axes", axes.size(), 1, max_axis_count);
  std::size_t tile_count = 1;
  std::size_t padded_count = 1;
  for (const GridAxis& axis : axes) {
    const std::string suffix = fmt::format(" of the {} axis", format_ordinal(&axis - axes.data()));
    const std::size_t max_padded_count = max_element_count / padded_count;
    require_range("the cell count" + suffix, axis.cell_count, 1, max_padded_count);
    require_range("the tile count" + suffix, axis.tile_count, 1,
                  std::min(axis.cell_count, max_tile_count / tile_count));
    require_range("the ghost width" + suffix, axis.ghost_width, 0,
                  std::min(std::max<std::size_t>(axis.cell_count, 64),
                           (max_padded_count - axis.cell_count) / axis.tile_count / 2));
    tile_count *= axis.tile_count;
    padded_count *= axis.cell_count + 2 * axis.tile_count * axis.ghost_width;
  }
}

Subset register_box(detail::Frontend& frontend, const std::shared_ptr<const GhostLayout>& layout,
                    const std::vector<std::size_t>& begin, const std::vector<std::size_t>& end, CallSite site) {
  const std::span<const GridAxis> axes = layout->get_axes();
  if (begin.size() != axes.size() || end.size() != axes.size()) {
    throw_usage_error("create_box", site,
                      fmt::format("the corners have {} and {} coordinates, but the grid has {} axes", begin.size(),
                                  end.size(), axes.size()));
  }
  ViewShape box;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    if (begin[axis] > end[axis] || end[axis] > axes[axis].cell_count) {
      throw_usage_error("create_box", site,
                        fmt::format("the {} to the {} cell is not a range of the {} cells of the {} axis",
                                    format_ordinal(begin[axis]), format_ordinal(end[axis] - 1), axes[axis].cell_count,
                                    format_ordinal(axis)));
    }
    box.begin[axis] = static_cast<std::int64_t>(begin[axis]);
    box.end[axis] = static_cast<std::int64_t>(end[axis]);
  }
  std::vector<IndexRange> runs;
  layout->append_box(box.begin, box.end, runs);
  IndexSet elements(std::move(runs));
  std::size_t cell_count = 1;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) cell_count *= end[axis] - begin[axis];
  if (elements.get_size() != cell_count) {
    throw_usage_error("create_box", site,
                      "the box has cells of an omitted tile; use a smaller box, tasks, or load_fields and save_fields");
  }
  return register_subset(frontend, std::move(elements), {layout, GridRegion::Kind::box, box.begin, box.end});
}

}  // namespace

Subset Partition::get_padded_tile(std::size_t tile) const {
  if (tile >= get_padded_tiles().point_count) throw_tile_out_of_range(tile);
  return padded_tiles_[tile];
}

Subset Partition::get_interior(std::size_t tile) const {
  if (tile >= get_interiors().point_count) throw_tile_out_of_range(tile);
  return interiors_[tile];
}

SubsetList Partition::get_padded_tiles() const {
  require_ghost_cells();
  return padded_list_;
}

SubsetList Partition::get_interiors() const {
  require_ghost_cells();
  return interior_list_;
}

void Partition::require_ghost_cells() const {
  if (!has_ghost_cells())
    throw Error("the partition has no ghost cells; create it with create_grid or add_ghost_cells");
}

Partition Runtime::create_padded_partition(GhostLayout layout, CallSite site) {
  Registry& registry = frontend_->registry;
  const std::shared_ptr<const GhostLayout> shared_layout = registry.intern_layout(std::move(layout));
  const auto grid = shared_layout->get_axes().empty() ? nullptr : shared_layout;
  Partition partition;
  partition.offsets_ = shared_layout->get_offsets();
  for (std::uint32_t tile = 0; tile + 1 < partition.offsets_.size(); ++tile) {
    const ViewShape shape = shared_layout->get_shape(tile);
    partition.tiles_.push_back(
        register_subset(*frontend_, IndexSet::create_range({partition.offsets_[tile], partition.offsets_[tile + 1]}),
                        grid ? GridRegion{grid, GridRegion::Kind::tile, shape.begin, shape.end} : GridRegion{}));
  }
  partition.list_ = create_subset_list(partition.tiles_, site);
  partition.whole_ = register_subset(*frontend_, IndexSet::create_range({0, partition.get_element_count()}), {grid});
  for (std::uint32_t tile = 0; tile < partition.get_tile_count(); ++tile) {
    partition.padded_tiles_.push_back({registry.create_tile_view({shared_layout, tile, TileView::Kind::padded})});
    partition.interiors_.push_back({registry.create_tile_view({shared_layout, tile, TileView::Kind::interior})});
  }
  partition.padded_list_ = create_subset_list(partition.padded_tiles_, site);
  partition.interior_list_ = create_subset_list(partition.interiors_, site);
  return partition;
}

Partition Runtime::create_grid(const std::vector<GridAxis>& axes, Stencil stencil, CallSite site) {
  validate_axes(axes, site);
  if (stencil > Stencil::local) throw_usage_error("create_grid", site, "the stencil is not box, star or local");
  return create_padded_partition({axes, stencil}, site);
}

Partition Runtime::create_masked_grid(const std::vector<GridAxis>& axes, std::span<const std::uint8_t> wet_cells,
                                      Stencil stencil, CallSite site) {
  const auto refuse_mask = [&](std::string_view cause) { throw_usage_error("create_masked_grid", site, cause); };
  validate_axes(axes, site);
  if (stencil > Stencil::local) refuse_mask("the stencil is not box, star or local");
  const GhostLayout plane({axes.data(), std::min<std::size_t>(axes.size(), 2)}, Stencil::local);
  const std::int64_t width = plane.get_cuts(0).back();
  if (std::ssize(wet_cells) != width * plane.get_cuts(1).back()) {
    refuse_mask(fmt::format("wet_cells has {} values, but the first two axes have {} by {} cells", wet_cells.size(),
                            width, plane.get_cuts(1).back()));
  }
  frontend_->has_masked_grid = true;
  GridVariant variant;
  for (std::uint32_t tile = 0; tile + 1 < plane.get_offsets().size(); ++tile) {
    const ViewShape shape = plane.get_shape(tile);
    bool is_wet = false;
    for (std::int64_t y = shape.begin[1]; y < shape.end[1] && !is_wet; ++y)
      is_wet = std::ranges::any_of(wet_cells.subspan(y * width + shape.begin[0], shape.end[0] - shape.begin[0]),
                                   std::identity());
    variant.omitted_tiles.push_back(is_wet ? 0 : 1);
  }
  if (std::ranges::count(variant.omitted_tiles, 0) == 0) refuse_mask("wet_cells has no wet cell");
  if (std::ranges::count(variant.omitted_tiles, 1) == 0) variant.omitted_tiles.clear();
  return create_padded_partition({axes, stencil, std::move(variant)}, site);
}

Partition Runtime::create_staggered_grid(const Partition& grid, std::size_t axis, CallSite site) {
  const auto refuse_axis = [&](std::string_view cause) { throw_usage_error("create_staggered_grid", site, cause); };
  const std::shared_ptr<const GhostLayout> layout = frontend_->registry.find_layout(grid.padded_list_.handle);
  if (!layout || layout->get_axes().empty()) refuse_axis("the partition is not a grid, or was destroyed");
  std::vector<GridAxis> axes(layout->get_axes().begin(), layout->get_axes().end());
  GridVariant variant = layout->get_variant();
  if (axis >= axes.size()) refuse_axis(fmt::format("the grid has {} axes, and lacks the given one", axes.size()));
  if (axes[axis].is_periodic)
    refuse_axis("the axis is periodic, so it has as many sides as cells; use the grid itself");
  if ((variant.staggered_axis_mask >> axis & 1) != 0) refuse_axis("the axis is staggered already");
  ++axes[axis].cell_count;
  variant.staggered_axis_mask |= 1U << axis;
  validate_axes(axes, site);
  return create_padded_partition({axes, layout->get_stencil(), std::move(variant)}, site);
}

std::size_t Runtime::get_axis_count(const Partition& grid) {
  const std::shared_ptr<const GhostLayout> layout = frontend_->registry.find_layout(grid.padded_list_.handle);
  return layout ? layout->get_axes().size() : 0;
}

Partition Runtime::add_ghost_cells(const Partition& tiles, SubsetList halos, CallSite site) {
  frontend_->check_usable();
  const Registry& registry = frontend_->registry;
  const std::uint32_t key = registry.find_subset_key(halos.handle);
  if (key == 0 || !registry.get_subset(key).is_list) {
    throw_usage_error("add_ghost_cells", site, "halos is not a subset list, or was destroyed");
  }
  const std::vector<std::uint32_t>& members = registry.get_subset(key).members;
  if (members.size() != tiles.get_tile_count()) {
    throw_usage_error("add_ghost_cells", site,
                      fmt::format("there are {} halos for {} tiles", members.size(), tiles.get_tile_count()));
  }
  std::vector<IndexSet> indices;
  for (const std::uint32_t member : members) {
    const std::size_t end = indices.emplace_back(registry.get_subset(member).indices).get_bounds().end;
    if (end <= tiles.get_element_count()) continue;
    throw_usage_error(
        "add_ghost_cells", site,
        fmt::format("the {} halo has the {} element of a partition of {} elements", format_ordinal(indices.size() - 1),
                    format_ordinal(end - 1), tiles.get_element_count()));
  }
  return create_padded_partition({tiles.offsets_, std::move(indices)}, site);
}

const TaskType& Runtime::define_splittable_task(std::string_view name, void (*function)(const TaskContext&),
                                                RowRadius radius, void* user_data) {
  if (function == nullptr) throw Error(fmt::format("define_splittable_task: the function of task {} is null", name));
  return frontend_->define_task(
      name, {.name = name, .invoke = function, .user_data = user_data, .result_type = {}, .radius = radius});
}

Subset Runtime::create_box(const Partition& grid, const std::vector<std::size_t>& begin,
                           const std::vector<std::size_t>& end, CallSite site) {
  const Registry& registry = frontend_->registry;
  const std::shared_ptr<const GhostLayout> layout = registry.find_layout(grid.padded_list_.handle);
  if (!layout || layout->get_axes().empty())
    throw_usage_error("create_box", site, "the partition is not a grid, or was destroyed");
  return register_box(*frontend_, layout, begin, end, site);
}

Subset Runtime::create_field_box(Handle field, const std::vector<std::size_t>& begin,
                                 const std::vector<std::size_t>& end, CallSite site) {
  get_element_type(field, site);  // Refuses a handle that is not live.
  const auto layout = frontend_->registry.get_field(frontend_->registry.find_field_key(field)).ghost_layout;
  if (!layout || layout->get_axes().empty()) return create_range(begin.at(0), end.at(0), site);
  return register_box(*frontend_, layout, {begin.rbegin(), begin.rend()}, {end.rbegin(), end.rend()}, site);
}

}  // namespace reprise
