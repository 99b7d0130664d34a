// Tasks write one output for each of argv[1] tiles. main opens them all as Fortran's default OPEN does, and sums them.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

void write_tile(reprise::PointIndex point, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << 100 + point.value;
}

void advance(reprise::ReadWrite<long> level) {
  usleep(5000);
  ++level[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const int tile_count = std::stoi(arguments[1]);
  runtime.launch_index<write_tile>(tile_count, reprise::point_index, "tile-{}.txt");
  std::vector<int> descriptors;
  for (int tile = 0; tile < tile_count; ++tile)
    descriptors.push_back(open(("tile-" + std::to_string(tile) + ".txt").c_str(), O_RDWR));
  long total = 0;
  for (const int descriptor : descriptors) {
    char text[16] = {};
    if (read(descriptor, text, sizeof text - 1) != 3) return 3;
    total += std::atol(text);
    close(descriptor);
  }
  std::ofstream("total.txt") << total;

  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 600; ++step) {
    runtime.launch<advance>(level[tiles[0]]);
    runtime.read(level[tiles[0]]);
  }
  std::printf("total %ld\n", total);
}
