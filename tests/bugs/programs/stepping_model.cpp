// Each step runs 8 tasks of 1 ms and prints LINE_COUNT lines. Step 99 requests the checkpoint "spin-up".
// Usage: model STEP_COUNT LINE_COUNT
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void advance(reprise::ReadWrite<long> tile, int step, int tile_index) {
  for (long& value : tile) value = (value * 31 + step + tile_index) % 1000003;
  usleep(1000);
}

long get_first_value(reprise::Read<long> tile) { return tile[0]; }

int main(int, char** arguments) {
  const int step_count = std::atoi(arguments[1]), line_count = std::atoi(arguments[2]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(8000, 8);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < step_count; ++step) {
    for (int tile = 0; tile < 8; ++tile) runtime.launch<advance>(level[tiles[tile]], step, tile);
    const long value = runtime.wait(runtime.launch<get_first_value>(level[tiles[step % 8]]));
    for (int line = 0; line < line_count; ++line)
      std::printf("step %d station %d level %ld\n", step, line, value + line);
    if (step == 99) runtime.wait(runtime.request_checkpoint("spin-up"));
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
