#pragma once

#include <cstdlib>
#include <span>
#include <vector>

#include "data/index_set.hpp"
#include "reprise/grid.hpp"

namespace reprise {

/// The ghost cells of one tile. An offset is an index into the padded tile.
struct GhostCells {
  IndexSet sources;
  std::vector<IndexRange> offsets;       ///< Of the copies of `sources`, in that order.
  std::vector<IndexRange> zero_offsets;  ///< Of those that have no source.
};

/// Where the owned elements and the ghost cells of each tile of a partition are stored. A grid's index lists are
/// computed on demand, so a node has none for tiles outside its share.
class GhostLayout {
 public:
  /// Each tile is followed by its halo. `offsets` has each tile's first index, then the element count.
  GhostLayout(std::vector<std::size_t> offsets, std::vector<IndexSet> halos);
  /// Each axis must have from 1 to `cell_count` tiles.
  GhostLayout(std::span<const GridAxis> axes, Stencil stencil, GridVariant variant = {});

  /// Empty unless this is a grid.
  [[nodiscard]] std::span<const GridAxis> get_axes() const { return {axes_.data(), axis_count_}; }
  [[nodiscard]] Stencil get_stencil() const { return stencil_; }
  [[nodiscard]] const GridVariant& get_variant() const { return variant_; }
  [[nodiscard]] bool has_omitted_tiles() const { return !variant_.omitted_tiles.empty(); }
  /// The first coordinate of each tile along `axis`, omitted ones included, and then the cell count.
  [[nodiscard]] const std::vector<std::int64_t>& get_cuts(std::size_t axis) const { return cuts_[axis]; }
  [[nodiscard]] const std::vector<std::size_t>& get_offsets() const { return offsets_; }
  /// As get_offsets(), with the ghost cells counted too.
  [[nodiscard]] const std::vector<std::size_t>& get_padded_offsets() const { return padded_offsets_; }
  /// Whether the ghost cells are elements of their tiles, and not copies.
  [[nodiscard]] bool keeps_ghost_cells() const { return stencil_ == Stencil::local; }
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

  [[nodiscard]] ViewShape get_shape(std::uint32_t tile) const;
  /// The coordinates of an element of a grid. For a ghost cell that is an element, those of the nearest owned cell.
  [[nodiscard]] ViewShape::Coordinates find_cell(std::size_t element) const;
  /// Elements in exactly those tiles from which `tile` has ghost cells.
  [[nodiscard]] const IndexSet& get_neighborhood(std::uint32_t tile) const { return neighborhoods_[tile]; }
  [[nodiscard]] GhostCells list_ghost_cells(std::uint32_t tile) const;
  /// Moves the owned elements from the start of the padded tile at `memory` to their offsets between the ghost cells.
  void spread_tile(std::uint32_t tile, std::span<std::byte> memory, std::size_t element_size) const;
  /// Appends the elements of the grid's cells [begin, end), with the first axis varying fastest. The cells of omitted
  /// tiles have none.
  void append_box(ViewShape::Coordinates begin, ViewShape::Coordinates end, std::vector<IndexRange>& elements) const;
  /// The same for a range of the cells of the whole grid.
  void append_cells(IndexRange cells, std::vector<IndexRange>& elements) const;

  bool operator==(const GhostLayout&) const = default;

 private:
  struct Interval;
  static constexpr std::uint32_t no_tile = ~std::uint32_t{0};

  /// Returns the tile at a position among all tiles of the axes, or `no_tile`.
  [[nodiscard]] std::uint32_t find_tile_at(std::size_t position) const {
    return has_omitted_tiles() ? tiles_by_position_[position] : static_cast<std::uint32_t>(position);
  }
  [[nodiscard]] std::uint32_t find_source_tile(const Interval& x, const Interval& y, const Interval& z) const;
  [[nodiscard]] std::size_t find_tile_coordinate(std::size_t axis, std::int64_t cell) const;
  /// Cuts the padded tile along `axis` at the boundaries of tiles.
  [[nodiscard]] std::vector<Interval> list_intervals(const ViewShape& shape, std::size_t axis) const;
  /// Calls `visit(x, y, z, has_source)` with three intervals for each box of ghost cells.
  template <class Visitor>
  void for_each_ghost_box(const ViewShape& shape, const Visitor& visit) const;

  std::uint64_t hash_ = 0;
  std::size_t axis_count_ = 0;
  std::array<GridAxis, max_axis_count> axes_{};
  Stencil stencil_ = Stencil::box;
  std::array<std::vector<std::int64_t>, max_axis_count> cuts_;  ///< Each tile's first coordinate, then the cell count.
  GridVariant variant_;
  std::vector<std::uint32_t> tiles_by_position_;  ///< Empty unless tiles are omitted, as is the inverse.
  std::vector<std::uint32_t> tile_positions_;
  std::vector<std::size_t> offsets_{0};
  std::vector<std::size_t> padded_offsets_{0};
  std::vector<IndexSet> neighborhoods_;  ///< Unless this is a grid, the halos.
};

/// `ordinals` count the elements of a tile. Calls `visit(IndexRange)` with their offsets in the padded tile.
template <class Visitor>
void for_each_padded_run(const ViewShape& shape, IndexRange ordinals, const Visitor& visit) {
  if (shape.keeps_ghost_cells) return visit(ordinals);
  const std::int64_t width = shape.end[0] - shape.begin[0];
  const std::int64_t height = shape.end[1] - shape.begin[1];
  while (ordinals.begin < ordinals.end) {
    const auto [row, x] = std::div(static_cast<std::int64_t>(ordinals.begin), width);
    const auto offset = static_cast<std::size_t>(
        shape.get_offset({shape.begin[0] + x, shape.begin[1] + row % height, shape.begin[2] + row / height}));
    const std::size_t count = std::min(ordinals.get_size(), static_cast<std::size_t>(width - x));
    visit(IndexRange{offset, offset + count});
    ordinals.begin += count;
  }
}

}  // namespace reprise
