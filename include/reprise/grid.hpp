// Structured grids, and the task parameters that index their tiles by coordinates.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "reprise/data.hpp"

namespace reprise {

inline constexpr std::size_t max_axis_count = 3;

/// One axis of a grid. The first axis varies fastest, in memory and in the numbering of tiles.
struct GridAxis {
  std::size_t cell_count = 1;
  std::size_t tile_count = 1;
  std::size_t ghost_width = 0;  ///< On each side of a tile.
  bool is_periodic = false;     ///< If not, the ghost cells outside the grid are zero.
  bool operator==(const GridAxis&) const = default;
};

/// How a grid of create_masked_grid or create_staggered_grid differs from that of create_grid with its axes.
struct GridVariant {
  /// Bit `i` is set if the tiles of axis `i` are those of one cell less, and the last one has the extra cell.
  std::uint8_t staggered_axis_mask = 0;
  /// For each tile of the first two axes, 1 if it is left out. Empty if none is.
  std::vector<std::uint8_t> omitted_tiles{};
  bool operator==(const GridVariant&) const = default;
};

enum class Stencil : std::uint8_t {
  box,
  star,  ///< Ghost cells diagonal to a tile are zero, which saves their messages.
  local  ///< For work arrays: ghost cells are elements of their tile. They are never copied, and keep their values.
};

/// The rows [begin, end). A row is all cells with one coordinate on a grid's last axis. The default is every row.
struct Strip {
  std::int64_t begin = -(std::int64_t{1} << 62);
  std::int64_t end = std::int64_t{1} << 62;

  /// Limits a bound of a loop over rows to the strip.
  [[nodiscard]] std::int64_t clamp_row(std::int64_t row) const { return std::clamp(row, begin, end); }
  bool operator==(const Strip&) const = default;
};

/// How many rows before and after those that it assigns a splittable task reads from its padded tiles.
struct RowRadius {
  std::uint32_t before = 0;
  std::uint32_t after = before;
  bool operator==(const RowRadius&) const = default;
};

/// The coordinates of a padded tile or of its interior. The memory is that of the padded tile in both cases.
struct ViewShape {
  using Coordinates = std::array<std::int64_t, max_axis_count>;
  Coordinates begin{0, 0, 0};  ///< Of the cells that the tile owns.
  Coordinates end{1, 1, 1};
  Coordinates padded_begin{0, 0, 0};
  Coordinates padded_end{1, 1, 1};
  std::uint32_t axis_count = 1;
  bool has_ghost_cells = true;       ///< If not, the task must access only the owned cells.
  bool keeps_ghost_cells = false;    ///< The grid has Stencil::local.
  bool is_star = false;              ///< The grid has Stencil::star.
  std::uint8_t split_axis_mask = 0;  ///< Bit `i` is set if axis `i` of the grid has several tiles.

  /// The distance in elements between neighbours along `axis`.
  [[nodiscard]] std::int64_t get_stride(std::size_t axis) const {
    std::int64_t stride = 1;
    for (std::size_t faster = 0; faster < axis; ++faster) stride *= padded_end[faster] - padded_begin[faster];
    return stride;
  }
  /// The index of `cell` in the memory of the padded tile.
  [[nodiscard]] std::int64_t get_offset(Coordinates cell) const {
    return cell[0] - padded_begin[0] + (cell[1] - padded_begin[1]) * get_stride(1) +
           (cell[2] - padded_begin[2]) * get_stride(2);
  }
};

/// A padded tile or its interior, indexed by the coordinates of the whole grid.
template <class T, Privilege ViewPrivilege>
class GridView {
 public:
  using Element = std::conditional_t<ViewPrivilege == Privilege::read, const T, T>;

  GridView(Element* data, const ViewShape& shape)
      : data_(data),
        origin_(shape.get_offset({0, 0, 0})),
        row_stride_(shape.get_stride(1)),
        plane_stride_(shape.get_stride(2)),
        begin_(shape.begin),
        end_(shape.end),
        padded_size_(shape.has_ghost_cells ? shape.get_stride(max_axis_count) : 0) {}

  /// The tile owns the coordinates [get_begin(axis), get_end(axis)).
  [[nodiscard]] std::int64_t get_begin(std::size_t axis) const { return begin_[axis]; }
  [[nodiscard]] std::int64_t get_end(std::size_t axis) const { return end_[axis]; }
  Element& operator()(std::int64_t x, std::int64_t y = 0, std::int64_t z = 0) const {
    return data_[origin_ + x + y * row_stride_ + z * plane_stride_];
  }

  /// Calls `visit` with the bytes of the bounds, and then with those of each run of the accessible cells.
  template <class Visitor>
  void for_each_block(const Visitor& visit) const {
    visit(std::as_bytes(std::span(begin_)));
    visit(std::as_bytes(std::span(end_)));
    if (padded_size_ != 0) return visit(std::as_bytes(std::span(data_, padded_size_)));
    for (std::int64_t z = begin_[2]; z < end_[2]; ++z) {
      for (std::int64_t y = begin_[1]; y < end_[1]; ++y)
        visit(std::as_bytes(std::span(&(*this)(begin_[0], y, z), end_[0] - begin_[0])));
    }
  }

 private:
  Element* data_;
  std::int64_t origin_;
  std::int64_t row_stride_;
  std::int64_t plane_stride_;
  ViewShape::Coordinates begin_;
  ViewShape::Coordinates end_;
  std::int64_t padded_size_;  ///< 0 for an interior.
};

template <class T>
using ReadGrid = GridView<T, Privilege::read>;
template <class T>
using WriteGrid = GridView<T, Privilege::write>;
template <class T>
using ReadWriteGrid = GridView<T, Privilege::read_write>;
template <class T>
using WriteDiscardGrid = GridView<T, Privilege::write_discard>;

}  // namespace reprise
