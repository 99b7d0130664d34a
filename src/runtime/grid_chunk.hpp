#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "data/ghost_layout.hpp"

namespace reprise {

/// Consecutive cells of a grid in row-major order, as a chunk has them. In each tile they are consecutive elements, so
/// a subset in the order of the tiles has one run for each tile instead of one for each row.
class GridChunk {
 public:
  GridChunk(const GhostLayout& grid, IndexRange cells);

  /// Under the local stencil, these include the ghost cells between the rows.
  [[nodiscard]] IndexSet list_elements() const;
  /// Returns the values of the cells, given those of list_elements(). Each scalar of an omitted tile is `fill_value`,
  /// or 0 if that is empty.
  [[nodiscard]] std::string arrange_values(std::string_view values, std::size_t element_size,
                                           std::string_view fill_value) const;

 private:
  /// The cells [begin, end) of one tile.
  struct Piece {
    ViewShape::Coordinates begin;
    ViewShape::Coordinates end;
    IndexRange elements;
    std::int64_t row_stride = 0;
    std::int64_t plane_stride = 0;
  };

  void add_box(const ViewShape::Coordinates& begin, const ViewShape::Coordinates& end);

  const GhostLayout& grid_;
  IndexRange cells_;
  std::vector<Piece> pieces_;
};

}  // namespace reprise
