// The set-up uses a temporary field with 72-byte elements. Each step then follows a moving region with a new subset.
// Usage: moving_probe STEP_COUNT wide|narrow
#include <reprise/reprise.hpp>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>

using Tensor = std::array<double, 9>;

template <class T>
void use_set_up_field(reprise::Runtime& runtime, const reprise::Partition& tiles) {
  runtime.destroy(runtime.create_field<T>("set_up", tiles));
}

void advance_tile(reprise::ReadWrite<std::uint64_t> values) {
  values[0] += 1;
  std::this_thread::sleep_for(std::chrono::microseconds(200));
}

void sample_region(reprise::Read<std::uint64_t> region, reprise::ReadWrite<std::uint64_t> total) {
  total[0] += region.size();
}

int main(int, char** arguments) {
  const std::size_t step_count = std::stoul(arguments[1]), tile_count = 12, region_size = 20000;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(120000, tile_count);
  const reprise::Partition single = runtime.create_partition(1, 1);
  const auto values = runtime.create_field<std::uint64_t>("values", tiles);
  const auto total = runtime.create_field<std::uint64_t>("total", single);
  std::strcmp(arguments[2], "wide") == 0 ? use_set_up_field<Tensor>(runtime, tiles)
                                         : use_set_up_field<double>(runtime, tiles);
  for (std::size_t step = 0; step < step_count; ++step) {
    const reprise::Subset region = runtime.create_range(step, step + region_size);
    for (std::size_t tile = 0; tile < tile_count; ++tile) runtime.launch<advance_tile>(values[tiles[tile]]);
    runtime.launch<sample_region>(values[region], total[single[0]]);
    runtime.destroy(region);
  }
  std::printf("total %lu, steps %lu\n", runtime.read(total[single[0]])[0], runtime.read(values[tiles[0]])[0]);
}
