// "chain": each tile gets 16 successive tasks of 100 ms, in a loop over the tiles.
// "steps": the same tasks, in a loop over the steps.
// "diagnostic": each step has 64 short tasks, and one independent task of 1.5 s.
// Usage: model MODE
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string_view>

std::atomic<int> running_count = 0;

// Prints the number of long tasks that run halfway through this one.
void run_long_task(int microseconds) {
  ++running_count;
  usleep(microseconds / 2);
  std::fprintf(stderr, "running %d\n", running_count.load());
  usleep(microseconds / 2);
  --running_count;
}

void advance(reprise::ReadWrite<long> tile, int step, int microseconds) {
  if (microseconds != 0) run_long_task(microseconds);
  tile[0] = tile[0] * 31 % 1000003 + step;
}

void copy_tile(reprise::Read<long> source, reprise::Write<long> target) { target[0] = source[0]; }

void analyze(reprise::ReadWrite<long> snapshot) {
  run_long_task(1500000);
  snapshot[0] += 1;
}

int main(int, char** arguments) {
  const std::string_view mode = arguments[1];
  reprise::Runtime runtime;
  const int tile_count = mode == "diagnostic" ? 64 : 24;
  const auto tiles = runtime.create_partition(10 * tile_count, tile_count);
  const auto level = runtime.create_field<long>("level", tiles);
  const auto snapshots = runtime.create_field<long>("snapshots", tiles);
  if (mode == "diagnostic") {
    for (int step = 0; step < 16; ++step) {
      for (int tile = 0; tile < tile_count; ++tile) runtime.launch<advance>(level[tiles[tile]], step, 0);
      runtime.launch<copy_tile>(level[tiles[4 * step]], snapshots[tiles[4 * step]]);
      runtime.launch<analyze>(snapshots[tiles[4 * step]]);
    }
  } else {
    for (int index = 0; index < 16 * tile_count; ++index) {
      const int tile = mode == "chain" ? index / 16 : index % tile_count;
      runtime.launch<advance>(level[tiles[tile]], mode == "chain" ? index % 16 : index / tile_count, 100000);
    }
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
