#include "data/ghost_layout.hpp"

#include <algorithm>
#include <cstring>

#include "reprise/detail/issue_state.hpp"

namespace reprise {

/// Coordinates of a padded tile along one axis, whose sources have one tile coordinate.
struct GhostLayout::Interval {
  std::int64_t begin = 0;
  std::int64_t size = 0;
  bool is_owned = false;
  bool has_source = false;
  std::int64_t source_begin = 0;
  std::size_t source_tile = 0;
};

GhostLayout::GhostLayout(std::vector<std::size_t> offsets, std::vector<IndexSet> halos)
    : offsets_(std::move(offsets)), neighborhoods_(std::move(halos)) {
  hash_ = detail::hash_bytes(std::as_bytes(std::span(offsets_)));
  std::vector<IndexRange> buffer;
  for (std::size_t tile = 0; tile < neighborhoods_.size(); ++tile) {
    const IndexSet& halo = neighborhoods_[tile];
    hash_ = detail::mix_hash(hash_, detail::hash_bytes(std::as_bytes(halo.read_runs(buffer))));
    padded_offsets_.push_back(padded_offsets_.back() + offsets_[tile + 1] - offsets_[tile] + halo.get_size());
  }
}

std::size_t GhostLayout::find_tile_coordinate(std::size_t axis, std::int64_t cell) const {
  return std::ranges::upper_bound(cuts_[axis], cell) - cuts_[axis].begin() - 1;
}

std::vector<GhostLayout::Interval> GhostLayout::list_intervals(const ViewShape& shape, std::size_t axis) const {
  const std::int64_t cell_count = cuts_[axis].back();
  std::vector<Interval> intervals;
  for (std::int64_t cell = shape.padded_begin[axis]; cell < shape.padded_end[axis]; cell += intervals.back().size) {
    const std::int64_t source = (cell % cell_count + cell_count) % cell_count;
    const std::size_t tile = find_tile_coordinate(axis, source);
    intervals.push_back({cell, std::min(shape.padded_end[axis] - cell, cuts_[axis][tile + 1] - source),
                         cell == shape.begin[axis], source == cell || axes_[axis].is_periodic, source, tile});
  }
  return intervals;
}

std::uint32_t GhostLayout::find_source_tile(const Interval& x, const Interval& y, const Interval& z) const {
  if (!x.has_source || !y.has_source || !z.has_source) return no_tile;
  return find_tile_at(x.source_tile + axes_[0].tile_count * (y.source_tile + axes_[1].tile_count * z.source_tile));
}

template <class Visitor>
void GhostLayout::for_each_ghost_box(const ViewShape& shape, const Visitor& visit) const {
  if (keeps_ghost_cells()) return;
  const std::array intervals{list_intervals(shape, 0), list_intervals(shape, 1), list_intervals(shape, 2)};
  for (const Interval& z : intervals[2]) {
    for (const Interval& y : intervals[1]) {
      for (const Interval& x : intervals[0]) {
        const auto owned_count = std::ranges::count(std::array{x.is_owned, y.is_owned, z.is_owned}, true);
        const bool is_in_stencil = stencil_ == Stencil::box || owned_count == 2;
        if (owned_count != 3) visit(x, y, z, is_in_stencil && find_source_tile(x, y, z) != no_tile);
      }
    }
  }
}

GhostLayout::GhostLayout(std::span<const GridAxis> axes, Stencil stencil, GridVariant variant)
    : hash_(detail::mix_hash(axes.size(), static_cast<std::uint64_t>(stencil) << 8)),
      axis_count_(axes.size()),
      stencil_(stencil),
      variant_(std::move(variant)) {
  std::ranges::copy(axes, axes_.begin());
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) {
    const auto [cell_count, tile_count, ghost_width, is_periodic] = axes_[axis];
    for (const std::size_t value : {cell_count, tile_count, ghost_width, static_cast<std::size_t>(is_periodic)}) {
      hash_ = detail::mix_hash(hash_, value);
    }
    const std::size_t count = cell_count - (variant_.staggered_axis_mask >> axis & 1);
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      cuts_[axis].push_back(
          static_cast<std::int64_t>(tile * (count / tile_count) + std::min(tile, count % tile_count)));
    cuts_[axis].push_back(static_cast<std::int64_t>(cell_count));
  }
  if (variant_ != GridVariant{}) {
    hash_ = detail::mix_hash(detail::mix_hash(hash_, variant_.staggered_axis_mask),
                             detail::hash_bytes(std::as_bytes(std::span(variant_.omitted_tiles))));
  }
  const std::size_t position_count = axes_[0].tile_count * axes_[1].tile_count * axes_[2].tile_count;
  for (std::uint32_t position = 0; position < position_count && has_omitted_tiles(); ++position) {
    const bool is_omitted = variant_.omitted_tiles[position % variant_.omitted_tiles.size()] != 0;
    tiles_by_position_.push_back(is_omitted ? no_tile : static_cast<std::uint32_t>(tile_positions_.size()));
    if (!is_omitted) tile_positions_.push_back(position);
  }
  const std::size_t tile_count = has_omitted_tiles() ? tile_positions_.size() : position_count;
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
    const ViewShape shape = get_shape(tile);
    std::size_t owned_count = 1;
    for (std::size_t axis = 0; axis < max_axis_count; ++axis) owned_count *= shape.end[axis] - shape.begin[axis];
    offsets_.push_back(offsets_.back() + (keeps_ghost_cells() ? shape.get_stride(max_axis_count) : owned_count));
    padded_offsets_.push_back(padded_offsets_.back() + shape.get_stride(max_axis_count));
  }
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
    std::vector<IndexRange> elements;
    for_each_ghost_box(get_shape(tile), [&](const Interval& x, const Interval& y, const Interval& z, bool has_source) {
      const std::size_t source = find_source_tile(x, y, z);
      if (has_source) append_run(elements, {offsets_[source], offsets_[source + 1]});
    });
    neighborhoods_.emplace_back(std::move(elements));
  }
}

ViewShape GhostLayout::get_shape(std::uint32_t tile) const {
  ViewShape shape;
  if (axis_count_ == 0) {
    shape.end[0] = static_cast<std::int64_t>(offsets_[tile + 1] - offsets_[tile]);
    shape.padded_end[0] = static_cast<std::int64_t>(padded_offsets_[tile + 1] - padded_offsets_[tile]);
    return shape;
  }
  shape.keeps_ghost_cells = keeps_ghost_cells();
  shape.is_star = stencil_ == Stencil::star;
  shape.axis_count = static_cast<std::uint32_t>(axis_count_);
  for (std::size_t axis = 0, rest = has_omitted_tiles() ? tile_positions_[tile] : tile; axis < axis_count_;
       rest /= axes_[axis++].tile_count) {
    const std::size_t coordinate = rest % axes_[axis].tile_count;
    const auto ghost_width = static_cast<std::int64_t>(axes_[axis].ghost_width);
    if (axes_[axis].tile_count > 1) shape.split_axis_mask |= 1U << axis;
    shape.begin[axis] = cuts_[axis][coordinate];
    shape.end[axis] = cuts_[axis][coordinate + 1];
    shape.padded_begin[axis] = shape.begin[axis] - ghost_width;
    shape.padded_end[axis] = shape.end[axis] + ghost_width;
  }
  return shape;
}

ViewShape::Coordinates GhostLayout::find_cell(std::size_t element) const {
  const std::uint32_t tile = find_tile(offsets_, element);
  const ViewShape shape = get_shape(tile);
  ViewShape::Coordinates cell = shape.begin;
  auto ordinal = static_cast<std::int64_t>(element - offsets_[tile]);
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) {
    const std::int64_t padding = shape.keeps_ghost_cells ? shape.begin[axis] - shape.padded_begin[axis] : 0;
    const std::int64_t length = shape.end[axis] - shape.begin[axis] + 2 * padding;
    cell[axis] = std::clamp(cell[axis] + ordinal % length - padding, shape.begin[axis], shape.end[axis] - 1);
    ordinal /= length;
  }
  return cell;
}

void GhostLayout::spread_tile(std::uint32_t tile, std::span<std::byte> memory, std::size_t element_size) const {
  std::size_t count = offsets_[tile + 1] - offsets_[tile];
  std::vector<IndexRange> rows;
  for_each_padded_run(get_shape(tile), {0, count}, [&](IndexRange row) { rows.push_back(row); });
  for (; !rows.empty(); rows.pop_back()) {
    count -= rows.back().get_size();
    std::memmove(&memory[rows.back().begin * element_size], &memory[count * element_size],
                 rows.back().get_size() * element_size);
  }
}

void GhostLayout::append_box(ViewShape::Coordinates begin, ViewShape::Coordinates end,
                             std::vector<IndexRange>& elements) const {
  ViewShape::Coordinates padding{};
  for (std::size_t axis = 0; axis < max_axis_count && keeps_ghost_cells(); ++axis)
    padding[axis] = static_cast<std::int64_t>(axes_[axis].ghost_width);
  const std::size_t first_tile_x = find_tile_coordinate(0, begin[0]);
  for (std::int64_t z = begin[2]; z < end[2]; ++z) {
    const std::size_t tile_z = find_tile_coordinate(2, z);
    for (std::int64_t y = begin[1]; y < end[1]; ++y) {
      const std::size_t tile_y = find_tile_coordinate(1, y);
      const std::int64_t height = cuts_[1][tile_y + 1] - cuts_[1][tile_y] + 2 * padding[1];
      const std::int64_t row = y - cuts_[1][tile_y] + padding[1] + (z - cuts_[2][tile_z] + padding[2]) * height;
      const std::size_t first_tile = axes_[0].tile_count * (tile_y + axes_[1].tile_count * tile_z);
      for (std::size_t tile_x = first_tile_x; cuts_[0][tile_x] < end[0]; ++tile_x) {
        const std::uint32_t tile = find_tile_at(first_tile + tile_x);
        if (tile == no_tile) continue;
        const std::int64_t left = cuts_[0][tile_x];
        const std::int64_t right = cuts_[0][tile_x + 1];
        const std::size_t origin = offsets_[tile] + row * (right - left + 2 * padding[0]) + padding[0] - left;
        append_run(elements, {origin + std::max(left, begin[0]), origin + std::min(right, end[0])});
      }
    }
  }
}

void GhostLayout::append_cells(IndexRange cells, std::vector<IndexRange>& elements) const {
  while (cells.begin < cells.end) {
    const auto [row, x] = std::div(static_cast<std::int64_t>(cells.begin), cuts_[0].back());
    const auto [z, y] = std::div(row, cuts_[1].back());
    const auto length = std::min(cuts_[0].back() - x, static_cast<std::int64_t>(cells.get_size()));
    append_box({x, y, z}, {x + length, y + 1, z + 1}, elements);
    cells.begin += length;
  }
}

GhostCells GhostLayout::list_ghost_cells(std::uint32_t tile) const {
  GhostCells cells;
  if (axis_count_ == 0) {
    const std::size_t owned_count = offsets_[tile + 1] - offsets_[tile];
    cells.sources = neighborhoods_[tile];
    append_run(cells.offsets, {owned_count, owned_count + cells.sources.get_size()});
    return cells;
  }
  const ViewShape shape = get_shape(tile);
  std::vector<IndexRange> sources;
  for_each_ghost_box(shape, [&](const Interval& x, const Interval& y, const Interval& z, bool has_source) {
    if (has_source) {
      append_box({x.source_begin, y.source_begin, z.source_begin},
                 {x.source_begin + x.size, y.source_begin + y.size, z.source_begin + z.size}, sources);
    }
    for (std::int64_t plane = z.begin; plane < z.begin + z.size; ++plane) {
      for (std::int64_t row = y.begin; row < y.begin + y.size; ++row) {
        const auto offset = static_cast<std::size_t>(shape.get_offset({x.begin, row, plane}));
        append_run(has_source ? cells.offsets : cells.zero_offsets, {offset, offset + x.size});
      }
    }
  });
  cells.sources = IndexSet(std::move(sources));
  return cells;
}

}  // namespace reprise
