// A periodic stencil with 8 tiles in each row. Each task sleeps for a fixed time, and every 10th step prints a hash of
// all tiles. Usage: model STEP_COUNT ROW_COUNT TILE_SIZE HALO_SIZE ROW_DISTANCE... A tile reads HALO_SIZE elements of
// the tiles that are ROW_DISTANCE rows before and after it. /dev/shm/task-microseconds has the duration of a task for
// each MACHINE_INDEX. It affects no result. The set-up reads the input file SEED_PATH, if that variable is set.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <vector>

#include "direct_calls.h"

using Value = std::uint64_t;
const volatile std::uint32_t* task_microseconds = nullptr;

void advance(reprise::Read<Value> tile, reprise::Read<Value> halo, reprise::Write<Value> output) {
  Value state = 1;
  for (const Value value : halo) state = state * 3 + value;
  for (std::size_t index = 0; index < tile.size(); ++index)
    output[index] = (tile[index] >> 7) ^ (tile[index] + state + index * 0x9e3779b97f4a7c15);
  if (task_microseconds != nullptr && *task_microseconds != 0) usleep(*task_microseconds);
}

void initialize(reprise::Write<Value> tile, Value seed) {
  for (Value& value : tile) value = seed = seed * 6364136223846793005 + 1442695040888963407;
}

Value hash_tile(reprise::Read<Value> tile) {
  Value hash = 0;
  for (const Value value : tile) hash = hash * 31 + value;
  return hash;
}

int main(int argument_count, char** arguments) {
  if (const char* machine_index = std::getenv("MACHINE_INDEX")) {
    const int descriptor = open_directly("/dev/shm/task-microseconds", O_RDONLY);  // Not an input file.
    task_microseconds = static_cast<std::uint32_t*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, descriptor, 0)) +
                        std::atoi(machine_index);
    close(descriptor);
  }
  const int step_count = std::atoi(arguments[1]);
  const std::size_t tile_count = 8 * std::atoi(arguments[2]), tile_size = std::atoi(arguments[3]),
                    halo_size = std::atoi(arguments[4]);
  Value first_seed = 0;
  if (const char* path = std::getenv("SEED_PATH")) std::ifstream(path) >> first_seed;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count * tile_size, tile_count);
  std::vector<reprise::Subset> halos;
  for (std::size_t tile = 0; tile < tile_count; ++tile) {
    std::vector<std::size_t> indices;
    for (int argument = 5; argument < argument_count; ++argument) {
      const std::size_t distance = 8 * std::atoi(arguments[argument]);
      for (const std::size_t neighbour :
           {(tile + distance) % tile_count, (tile + tile_count - distance) % tile_count}) {
        for (std::size_t offset = 0; offset < halo_size; ++offset) indices.push_back(neighbour * tile_size + offset);
      }
    }
    std::sort(indices.begin(), indices.end());
    indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
    halos.push_back(runtime.create_subset(indices));
  }
  const auto even = runtime.create_field<Value>("even", tiles), odd = runtime.create_field<Value>("odd", tiles);
  for (std::size_t tile = 0; tile < tile_count; ++tile)
    runtime.launch<initialize>(even[tiles[tile]], first_seed + tile);
  for (int step = 1; step <= step_count; ++step) {
    runtime.register_loop_state(step);
    const auto &current = step % 2 == 1 ? even : odd, &next = step % 2 == 1 ? odd : even;
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      runtime.launch<advance>(current[tiles[tile]], current[halos[tile]], next[tiles[tile]]);
    if (step % 10 != 0) continue;
    const auto hashes = runtime.launch_index<hash_tile>(tile_count, next[tiles]);
    std::printf("step %d hash %lu\n", step, runtime.wait(runtime.reduce(reprise::Reduction::sum, hashes)));
    std::fflush(stdout);
  }
}
