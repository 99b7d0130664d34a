#include "data/grid_region.hpp"

#include <algorithm>

namespace reprise {
namespace {

/// Whether both grids give each cell the same index. It may be false although they do.
bool has_same_numbering(const GhostLayout& left, const GhostLayout& right) {
  return left.keeps_ghost_cells() == right.keeps_ghost_cells() && left.get_variant() == right.get_variant() &&
         std::ranges::equal(left.get_axes(), right.get_axes(), [&](const GridAxis& axis, const GridAxis& other) {
           return axis.cell_count == other.cell_count && axis.tile_count == other.tile_count &&
                  (axis.ghost_width == other.ghost_width || !left.keeps_ghost_cells());
         });
}

/// Whether both grids have the same cells, and give each the same index. The cost is in proportion to the rows.
bool has_same_cells(const GhostLayout& left, const GhostLayout& right) {
  if (left.has_omitted_tiles() || right.has_omitted_tiles() || left.get_offsets().back() != right.get_offsets().back())
    return false;
  ViewShape::Coordinates end{};
  for (std::size_t axis = 0; axis < end.size(); ++axis) {
    end[axis] = left.get_cuts(axis).back();
    if (right.get_cuts(axis).back() != end[axis]) return false;
  }
  std::vector<IndexRange> left_runs;
  std::vector<IndexRange> right_runs;
  left.append_box({}, end, left_runs);
  right.append_box({}, end, right_runs);
  return left_runs == right_runs;
}

}  // namespace

bool GridRegion::applies_to_field(const IndexSet& indices, const GhostLayout* field_layout,
                                  const std::vector<std::size_t>& field_offsets) const {
  if (!grid || grid.get() == field_layout) return true;
  // A field without coordinates is numbered like a grid that has its tiles.
  if (field_layout == nullptr || field_layout->get_axes().empty())
    return kind != Kind::box || field_offsets == grid->get_offsets();
  if (has_same_numbering(*grid, *field_layout)) return true;
  if (kind == Kind::whole) return has_same_cells(*grid, *field_layout);
  const std::span axes = field_layout->get_axes();
  if (axes.size() != grid->get_axes().size()) return false;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    if (static_cast<std::size_t>(end[axis]) > axes[axis].cell_count) return false;
  }
  std::vector<IndexRange> runs;
  field_layout->append_box(begin, end, runs);
  return std::ranges::equal(runs, indices.get_runs());
}

}  // namespace reprise
