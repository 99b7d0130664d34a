// Usage: year STEP_COUNT SCENARIO. Writes an output in every tenth step, and results after the last one. The steps
// after the checkpoint "spin-up" depend on SCENARIO. The sleeps in /dev/shm/microseconds affect no result.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

#include "../../programs/direct_calls.h"

void sleep_by_table(int index) {
  static const long table = open_directly("/dev/shm/microseconds", O_RDONLY | O_CLOEXEC);
  std::uint32_t microseconds = 0;
  if (syscall(SYS_pread64, table, &microseconds, 4, 4 * index) == 4) usleep(microseconds);
}

std::int64_t advance_tile(reprise::ReadWrite<std::int64_t> tile, std::int64_t seed) {
  sleep_by_table(0);
  for (std::size_t index = 0; index < tile.size(); ++index) tile[index] = (tile[index] * 31 + seed + index) % 1000003;
  return tile[0];
}

void write_tile(reprise::Read<std::int64_t> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << tile[0];
}

int main(int, char** arguments) {
  constexpr std::size_t tile_count = 8;
  const std::string step_count = arguments[1], scenario = arguments[2];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count * 1000, tile_count);
  const auto state = runtime.create_field<std::int64_t>("state", tiles);
  std::int64_t sum = 0;
  for (int step = 1; step <= std::stoi(step_count); ++step) {
    const std::string directory = step <= 20 ? "spin-up" : scenario;
    const auto values = runtime.launch_index<advance_tile>(tile_count, state[tiles], std::int64_t{directory[0]});
    sum = runtime.wait(runtime.reduce(reprise::Reduction::sum, values));
    if (step % 10 == 0) runtime.launch<write_tile>(state[tiles[0]], directory + "/step-" + std::to_string(step));
    if (step == 20) runtime.request_checkpoint("spin-up");
    sleep_by_table(1);
  }
  runtime.request_checkpoint();
  runtime.save_fields(scenario + "/restart-" + step_count + ".zarr", {{"state", state}});
  std::ofstream("summary-" + scenario + "-" + step_count) << sum;
}
