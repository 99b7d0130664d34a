// Usage: sized_model TILE_COUNT TILE_MEGABYTES [NAMED_COUNT]
// Changes all bytes of an incompressible field in every 50th of 1500 steps, and prints a line there. A step takes 100
// ms until the file $REPRISE_DIRECT_PATHS exists, which changes no result. The first NAMED_COUNT steps save named
// checkpoints.
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

using Value = std::uint64_t;

void scramble_tile(reprise::ReadWrite<Value> tile, Value state) {
  for (Value& value : tile) {
    state = state * 6364136223846793005 + 1442695040888963407;
    value = value * 31 + (state ^ (state >> 29));
  }
}

Value read_first_value(reprise::Read<Value> tile) {
  if (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(100000);
  return tile[0];
}

int main(int argument_count, char** arguments) {
  const std::size_t tile_count = std::atoi(arguments[1]), tile_size = std::atof(arguments[2]) * 1e6 / sizeof(Value);
  const int named_count = argument_count > 3 ? std::atoi(arguments[3]) : 0;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count * tile_size, tile_count);
  const auto state = runtime.create_field<Value>("state", tiles);
  for (int step = 0; step < 1500; ++step) {
    const bool is_changing = step % 50 == 0 || step < named_count;
    for (std::size_t tile = 0; is_changing && tile < tile_count; ++tile)
      runtime.launch<scramble_tile>(state[tiles[tile]], Value(step * tile_count + tile));
    const Value value = runtime.wait(runtime.launch<read_first_value>(state[tiles[step % tile_count]]));
    if (step < named_count) runtime.wait(runtime.request_checkpoint("step-" + std::to_string(step)));
    if (step % 50 == 0) std::printf("step %d value %lu\n", step, value);
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
