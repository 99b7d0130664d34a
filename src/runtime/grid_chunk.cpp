#include "runtime/grid_chunk.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace reprise {
namespace {

/// The part of a box that one tile has along one axis.
struct TileInterval {
  std::int64_t begin = 0;
  std::int64_t end = 0;
  std::int64_t stored_length = 0;  ///< Of the tile's elements along the axis.
};

std::vector<TileInterval> list_tile_intervals(const GhostLayout& grid, std::size_t axis, std::int64_t begin,
                                              std::int64_t end) {
  const bool has_padding = grid.keeps_ghost_cells() && axis < grid.get_axes().size();
  const auto padding = static_cast<std::int64_t>(has_padding ? 2 * grid.get_axes()[axis].ghost_width : 0);
  std::vector<TileInterval> intervals;
  for (auto cut = std::ranges::upper_bound(grid.get_cuts(axis), begin) - 1; *cut < end; ++cut)
    intervals.push_back({std::max(cut[0], begin), std::min(cut[1], end), cut[1] - cut[0] + padding});
  return intervals;
}

}  // namespace

GridChunk::GridChunk(const GhostLayout& grid, IndexRange cells) : grid_(grid), cells_(cells) {
  const std::int64_t width = grid.get_cuts(0).back();
  const std::int64_t height = grid.get_cuts(1).back();
  const auto end = static_cast<std::int64_t>(cells.end);
  // Each box is a part of a row, whole rows of a plane, or whole planes.
  for (auto cell = static_cast<std::int64_t>(cells.begin); cell < end;) {
    const ViewShape::Coordinates first{cell % width, cell / width % height, cell / width / height};
    const std::int64_t x_count = std::min(width - first[0], end - cell);
    const std::int64_t y_count = x_count == width ? std::min(height - first[1], (end - cell) / width) : 1;
    const std::int64_t z_count = x_count == width && y_count == height ? (end - cell) / (width * height) : 1;
    add_box(first, {first[0] + x_count, first[1] + y_count, first[2] + z_count});
    cell += x_count * y_count * z_count;
  }
}

void GridChunk::add_box(const ViewShape::Coordinates& begin, const ViewShape::Coordinates& end) {
  std::array<std::vector<TileInterval>, 3> intervals;
  for (std::size_t axis = 0; axis < intervals.size(); ++axis)
    intervals[axis] = list_tile_intervals(grid_, axis, begin[axis], end[axis]);
  std::vector<IndexRange> first_element;
  for (const TileInterval& z : intervals[2]) {
    for (const TileInterval& y : intervals[1]) {
      for (const TileInterval& x : intervals[0]) {
        first_element.clear();
        grid_.append_box({x.begin, y.begin, z.begin}, {x.begin + 1, y.begin + 1, z.begin + 1}, first_element);
        if (first_element.empty()) continue;  // The tile is omitted.
        const std::int64_t plane_stride = x.stored_length * y.stored_length;
        const std::int64_t count =
            (z.end - z.begin - 1) * plane_stride + (y.end - y.begin - 1) * x.stored_length + x.end - x.begin;
        const IndexRange elements{first_element[0].begin, first_element[0].begin + count};
        pieces_.push_back(
            {{x.begin, y.begin, z.begin}, {x.end, y.end, z.end}, elements, x.stored_length, plane_stride});
      }
    }
  }
}

IndexSet GridChunk::list_elements() const {
  std::vector<IndexRange> runs;
  for (const Piece& piece : pieces_) append_run(runs, piece.elements);
  return IndexSet(std::move(runs));
}

std::string GridChunk::arrange_values(std::string_view values, std::size_t element_size,
                                      std::string_view fill_value) const {
  std::string arranged(cells_.get_size() * element_size, '\0');
  if (grid_.has_omitted_tiles()) {
    // Each copy doubles the filled part.
    for (std::size_t size = fill_value.copy(arranged.data(), arranged.size()); size != 0 && size < arranged.size();
         size *= 2)
      std::memcpy(&arranged[size], arranged.data(), std::min(size, arranged.size() - size));
  }
  const std::int64_t width = grid_.get_cuts(0).back();
  const std::int64_t height = grid_.get_cuts(1).back();
  for (const auto& [begin, end, elements, row_stride, plane_stride] : pieces_) {
    for (std::int64_t z = begin[2]; z < end[2]; ++z) {
      for (std::int64_t y = begin[1]; y < end[1]; ++y) {
        const std::size_t source = (z - begin[2]) * plane_stride + (y - begin[1]) * row_stride;
        const std::size_t destination = (z * height + y) * width + begin[0] - cells_.begin;
        std::memcpy(&arranged[destination * element_size], &values[source * element_size],
                    (end[0] - begin[0]) * element_size);
      }
    }
    values.remove_prefix(elements.get_size() * element_size);
  }
  return arranged;
}

}  // namespace reprise
