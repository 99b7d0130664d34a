// Usage: sized_outputs STEP_COUNT FILE_BYTES. Each step writes one output file for each of 12 tiles, and prints a line.
// A step sleeps for the microseconds in /dev/shm/task-microseconds, which affect no result.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

#include "../../programs/direct_calls.h"

std::int64_t advance_tile(reprise::ReadWrite<std::int64_t> tile) {
  static const long table = open_directly("/dev/shm/task-microseconds", O_RDONLY | O_CLOEXEC);
  std::uint32_t microseconds = 0;
  if (syscall(SYS_pread64, table, &microseconds, 4, 0) == 4) usleep(microseconds);
  return tile[0] = (tile[0] * 31 + 7) % 1000003;
}

void write_tile(reprise::Read<std::int64_t> tile, std::int64_t byte_count, reprise::OutputFile file) {
  std::ofstream stream(file.staging_path);
  stream << tile[0] << std::string(byte_count, '.');
}

int main(int, char** arguments) {
  constexpr std::size_t tile_count = 12;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto state = runtime.create_field<std::int64_t>("state", tiles);
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    const auto values = runtime.launch_index<advance_tile>(tile_count, state[tiles]);
    runtime.launch_index<write_tile>(tile_count, state[tiles], std::int64_t{std::stol(arguments[2])},
                                     "out/step-" + std::to_string(step) + "-{}.txt");
    std::printf("step %d: %ld\n", step, runtime.wait(runtime.reduce(reprise::Reduction::sum, values)));
    std::fflush(stdout);
  }
}
