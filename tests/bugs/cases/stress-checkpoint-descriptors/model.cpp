// Fills argv[1] tiles of 4 MiB with incompressible data, requests one checkpoint, and appends a row to a table in each
// step.
#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

void fill_tile(reprise::WriteDiscard<std::uint64_t> tile, reprise::PointIndex point) {
  std::uint64_t state = point.value + 1;
  for (auto& value : tile) value = state = (state ^ state >> 29) * 0x9e3779b97f4a7c15 + 1;
}

void advance(reprise::ReadWrite<long> level) { ++level[0]; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const std::size_t tile_count = std::stoul(arguments[1]);
  const auto tiles = runtime.create_partition(tile_count << 19, tile_count);
  runtime.launch_index<fill_tile>(tile_count, runtime.create_field<std::uint64_t>("state", tiles)[tiles],
                                  reprise::point_index);
  const auto cell = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", cell);
  for (int step = 1; step <= 300; ++step) {
    if (step == 100) runtime.request_checkpoint();
    runtime.launch<advance>(level[cell[0]]);
    std::ofstream("series.txt", std::ios::app) << runtime.read(level[cell[0]])[0] << std::endl;
  }
}
