// Usage: program STEP_COUNT   Each step continues from the store of the previous one.
#include <cstdio>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<long> tile, int step) {
  for (long& value : tile) value = (value * 31 + step) % 1000003;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(300, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    if (step > 1) runtime.load_fields("state.zarr", {{"level", level}});
    runtime.launch_index<advance_tile>(3, level[tiles], step);
    runtime.save_fields("state.zarr", {{"level", level}});
    runtime.wait(runtime.request_checkpoint());
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
