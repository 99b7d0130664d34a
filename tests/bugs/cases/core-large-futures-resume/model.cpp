// Holds futures of 2 MiB on all nodes and the list of an index launch across checkpoints, and prints their sums.
// Usage: model STEP_COUNT
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <reprise/reprise.hpp>

void increment_tile(reprise::ReadWrite<int> tile) { ++tile[0]; }

std::vector<int> create_table(reprise::Read<int> tile, int offset) {
  std::vector<int> table(1 << 19);
  std::iota(table.begin(), table.end(), tile[0] + offset);
  return table;
}

int get_value(reprise::Read<int> tile) { return tile[0] + 1; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(6, 6);
  const auto field = runtime.create_field<int>("field", tiles);
  std::vector<reprise::Future<std::vector<int>>> tables;
  for (int tile = 0; tile < 6; ++tile) tables.push_back(runtime.launch<create_table>(field[tiles[tile]], tile));
  const auto values = runtime.launch_index<get_value>(6, field[tiles]);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    runtime.launch_index<increment_tile>(6, field[tiles]);
    runtime.wait(runtime.request_checkpoint("step-" + std::to_string(step)));
  }
  for (const auto& future : tables) {
    const std::vector<int> table = runtime.wait(future);
    std::printf("%ld\n", std::accumulate(table.begin(), table.end(), 0L));
  }
  std::printf("%d\n", runtime.wait(runtime.reduce(reprise::Reduction::sum, values)));
}
