// An index launch passes one padded tile to all of its points.
#include <reprise/reprise.hpp>

#include <cstdio>
#include <cstring>

void set_level(reprise::WriteGrid<double> level) {
  for (auto x = level.get_begin(0); x < level.get_end(0); ++x) level(x) = double(x + 1);
}

// Adds the inlet tile's cells and its two ghost cells to every element of `forcing`.
void apply_inlet(reprise::ReadGrid<double> inlet, reprise::ReadWrite<double> forcing) {
  double total = 0;
  for (auto x = inlet.get_begin(0) - 1; x < inlet.get_end(0) + 1; ++x) total += inlet(x);
  for (double& value : forcing) value += total;
}

int main(int argument_count, char** arguments) {
  const bool is_loop = argument_count > 1 && std::strcmp(arguments[1], "loop") == 0;
  constexpr std::size_t tile_count = 12, inlet_tile = 3;
  reprise::Runtime runtime;
  const reprise::Partition grid =
      runtime.create_grid({{.cell_count = 120, .tile_count = tile_count, .ghost_width = 1}});
  const reprise::Partition tiles = runtime.create_partition(120, tile_count);
  const auto level = runtime.create_field<double>("level", grid);
  const auto forcing = runtime.create_field<double>("forcing", tiles);
  runtime.launch_index<set_level>(tile_count, level[grid.get_interiors()]);
  if (is_loop) {
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      runtime.launch<apply_inlet>(level[grid.get_padded_tile(inlet_tile)], forcing[tiles[tile]]);
  } else {
    runtime.launch_index<apply_inlet>(tile_count, level[grid.get_padded_tile(inlet_tile)], forcing[tiles]);
  }
  double total = 0;
  for (const double value : runtime.read(forcing[tiles.get_whole()])) total += value;
  std::printf("total %.0f\n", total);
}
