#include "runtime/cell_mask.hpp"

#include <algorithm>

namespace reprise::storage {
namespace {

/// Calls `visit(cell count, is_omitted)` for consecutive runs of `cells`.
template <class Visitor>
void for_each_cell_run(const CellMask& mask, ElementRange cells, const Visitor& visit) {
  const auto find_coordinate = [](const std::vector<std::size_t>& cuts, std::size_t cell) {
    return static_cast<std::size_t>(std::ranges::upper_bound(cuts, cell) - cuts.begin() - 1);
  };
  while (cells.begin < cells.end) {
    const std::size_t x = cells.begin % mask.x_cuts.back();
    const std::size_t tile_x = find_coordinate(mask.x_cuts, x);
    const std::size_t tile_y = find_coordinate(mask.y_cuts, cells.begin / mask.x_cuts.back() % mask.y_cuts.back());
    const std::size_t count = std::min(mask.x_cuts[tile_x + 1] - x, cells.end - cells.begin);
    visit(count, mask.omitted_tiles[tile_x + (mask.x_cuts.size() - 1) * tile_y] != 0);
    cells.begin += count;
  }
}

}  // namespace

CellMask CellMask::create_for_grid(const GhostLayout& grid, std::string fill_value) {
  const std::vector<std::uint8_t>& omitted_tiles = grid.get_variant().omitted_tiles;
  return {{grid.get_cuts(0).begin(), grid.get_cuts(0).end()},
          {grid.get_cuts(1).begin(), grid.get_cuts(1).end()},
          {omitted_tiles.begin(), omitted_tiles.end()},
          fill_value.empty() ? std::string(1, '\0') : std::move(fill_value)};
}

std::string CellMask::expand_elements(ElementRange cells, std::string_view elements, std::size_t element_size) const {
  std::string values;
  values.reserve((cells.end - cells.begin) * element_size);
  for_each_cell_run(*this, cells, [&](std::size_t count, bool is_omitted) {
    const std::size_t end = values.size() + count * element_size;
    while (is_omitted && values.size() < end) values += fill_value;
    if (is_omitted) return;
    values += elements.substr(0, count * element_size);
    elements.remove_prefix(count * element_size);
  });
  return values;
}

void CellMask::select_elements(std::span<const ElementRange> cells, std::span<const std::byte> values,
                               std::size_t element_size, std::span<std::byte> elements) const {
  auto destination = elements.begin();
  for (const ElementRange range : cells) {
    for_each_cell_run(*this, range, [&](std::size_t count, bool is_omitted) {
      if (!is_omitted) destination = std::ranges::copy(values.first(count * element_size), destination).out;
      values = values.subspan(count * element_size);
    });
  }
}

}  // namespace reprise::storage
