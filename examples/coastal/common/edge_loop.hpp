#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "common/fields.hpp"

namespace coastal {

/// Empty for a cell outside the tile.
using RightCell = std::optional<std::uint32_t>;

/// A cell field of one tile, with the values that lie outside it.
template <class T>
struct Neighborhood {
  std::span<const T> tile;
  std::span<const T> halo;
  T open_boundary{};
};

/// Calls `visit(edge, left_cell, right_cell, right_values...)` for every edge that water can cross, with one value from
/// each of `neighborhoods`.
template <class Visit, class... T>
[[gnu::flatten]] void visit_edges(const EdgeRanges& ranges, std::span<const Edge> edges, const Visit& visit,
                                  const Neighborhood<T>&... neighborhoods) {
  constexpr RightCell outside;
  std::size_t edge = 0;
  for (; edge < ranges.halo_begin; ++edge) {
    visit(edge, edges[edge].left, RightCell(edges[edge].right), neighborhoods.tile[edges[edge].right]...);
  }
  for (; edge < ranges.open_begin; ++edge) {
    visit(edge, edges[edge].left, outside, neighborhoods.halo[edges[edge].right]...);
  }
  for (; edge < ranges.wall_begin; ++edge) visit(edge, edges[edge].left, outside, neighborhoods.open_boundary...);
}

}  // namespace coastal
