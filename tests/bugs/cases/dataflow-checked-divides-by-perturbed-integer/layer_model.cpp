// Divides the depth of each water column by its number of layers, which is at least 1.
// Usage: layer_model LAYER_COUNT
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

namespace {

constexpr std::size_t tile_count = 4;

void assign_counts(reprise::WriteGrid<std::int32_t> layer_counts, std::int32_t layer_count) {
  for (auto y = layer_counts.get_begin(1); y < layer_counts.get_end(1); ++y) {
    for (auto x = layer_counts.get_begin(0); x < layer_counts.get_end(0); ++x) layer_counts(x, y) = layer_count;
  }
}

void divide_columns(reprise::ReadGrid<std::int32_t> layer_counts, reprise::WriteGrid<std::int32_t> thicknesses) {
  for (auto y = thicknesses.get_begin(1); y < thicknesses.get_end(1); ++y) {
    for (auto x = thicknesses.get_begin(0); x < thicknesses.get_end(0); ++x)
      thicknesses(x, y) = 1200 / layer_counts(x, y);
  }
}

}  // namespace

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::GridAxis axis{.cell_count = 16, .tile_count = 2};
  const auto grid = runtime.create_grid({axis, axis});
  const auto layer_counts = runtime.create_field<std::int32_t>("layer_counts", grid);
  const auto thicknesses = runtime.create_field<std::int32_t>("thicknesses", grid);
  runtime.launch_index<assign_counts>(tile_count, layer_counts[grid.get_interiors()], std::atoi(arguments[1]));
  runtime.launch_index<divide_columns>(tile_count, layer_counts[grid.get_interiors()],
                                       thicknesses[grid.get_interiors()]);
  std::printf("checksum %lx\n", runtime.compute_checksum());
}
