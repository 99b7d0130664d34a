// A ring of 80 tiles. Each step exchanges halos between adjacent tiles; every tenth step prints a reduction.
// Usage: model STEP_COUNT
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <vector>

constexpr std::size_t tile_count = 80;

long advance(reprise::Read<long> neighbour, reprise::Write<long> tile, int step) {
  for (std::size_t index = 0; index < tile.size(); ++index) tile[index] = (neighbour[index] * 31 + step) % 1000003;
  usleep(4000);
  return tile[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(10 * tile_count, tile_count);
  std::vector<reprise::Subset> members;
  for (std::size_t tile = 0; tile < tile_count; ++tile) members.push_back(tiles[(tile + 1) % tile_count]);
  const auto neighbours = runtime.create_subset_list(members);
  auto source = runtime.create_field<long>("source", tiles), target = runtime.create_field<long>("target", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    const auto values = runtime.launch_index<advance>(tile_count, source[neighbours], target[tiles], step);
    if (step % 10 == 9)
      std::printf("step %d sum %ld\n", step, runtime.wait(runtime.reduce(reprise::Reduction::sum, values)));
    std::swap(source, target);
  }
}
