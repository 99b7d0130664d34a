// A ring of 6 tiles. Each task reads the next tile and takes MILLISECONDS.
// Usage: model MILLISECONDS SHOULD_WAIT
#include <unistd.h>

#include <cstdlib>
#include <reprise/reprise.hpp>

long advance(reprise::Read<long> neighbour, reprise::Write<long> tile, int milliseconds) {
  usleep(1000 * milliseconds);
  return tile[0] = neighbour[0] + 1;
}

int main(int, char** arguments) {
  constexpr int tile_count = 6;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(100 * tile_count, tile_count);
  std::vector<reprise::Subset> members;
  for (int tile = 0; tile < tile_count; ++tile) members.push_back(tiles[(tile + 1) % tile_count]);
  const auto neighbours = runtime.create_subset_list(members);
  auto source = runtime.create_field<long>("source", tiles), target = runtime.create_field<long>("target", tiles);
  for (int step = 0; step < 100000; ++step) {
    const auto values =
        runtime.launch_index<advance>(tile_count, source[neighbours], target[tiles], std::atoi(arguments[1]));
    if (std::atoi(arguments[2]) != 0) runtime.wait(runtime.reduce(reprise::Reduction::sum, values));
    std::swap(source, target);
  }
}
