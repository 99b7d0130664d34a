// Compares GridChunk with the row-by-row order of GhostLayout, on seeded grids and ranges.
#include "runtime/grid_chunk.hpp"

#include <gtest/gtest.h>

#include <random>

#include "data/bytes.hpp"

namespace reprise {
namespace {

constexpr std::int32_t fill_value = -7;

GhostLayout create_random_grid(std::mt19937& random) {
  std::vector<GridAxis> axes(1 + random() % 3);
  for (GridAxis& axis : axes) axis = {3 + random() % 6, 1 + random() % 3, random() % 2};
  GridVariant variant;
  if (axes.size() > 1 && random() % 2 == 0) {
    variant.omitted_tiles.resize(axes[0].tile_count * axes[1].tile_count);
    for (std::size_t tile = 1; tile < variant.omitted_tiles.size(); ++tile) variant.omitted_tiles[tile] = random() % 2;
  }
  return {axes, random() % 2 == 0 ? Stencil::box : Stencil::local, variant};
}

TEST(GridChunk, ArrangesTheElementsOfItsTilesAsCells) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const GhostLayout grid = create_random_grid(random);
    std::size_t cell_count = 1;
    for (const GridAxis& axis : grid.get_axes()) cell_count *= axis.cell_count;
    const std::size_t begin = trial % 4 == 0 ? 0 : random() % cell_count;
    const std::size_t end = trial % 3 == 0 ? cell_count : begin + 1 + random() % (cell_count - begin);
    std::vector<std::int32_t> expected;
    for (std::size_t cell = begin; cell < end; ++cell) {
      std::vector<IndexRange> element;
      grid.append_cells({cell, cell + 1}, element);
      expected.push_back(element.empty() ? fill_value : static_cast<std::int32_t>(element[0].begin));
    }

    const GridChunk chunk(grid, {begin, end});
    const IndexSet elements = chunk.list_elements();
    ASSERT_FALSE(elements.get_duplicate()) << trial;
    if (end - begin == cell_count) {
      ASSERT_LT(elements.get_run_count(), grid.get_offsets().size()) << trial;
    }
    std::vector<std::int32_t> values;
    for (const IndexRange run : elements.get_runs()) {
      for (std::size_t index = run.begin; index < run.end; ++index) values.push_back(static_cast<std::int32_t>(index));
    }
    ASSERT_EQ(chunk.arrange_values(view_elements(values), sizeof(fill_value), view_bytes(fill_value)),
              view_elements(expected))
        << trial;
  }
}

}  // namespace
}  // namespace reprise
