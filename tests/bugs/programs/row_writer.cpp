// Usage: model STEP_COUNT [TABLE_PATH [ROW_WIDTH]]
// Prints one line in each step of 20 ms, and writes one row to TABLE_PATH.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main(int argument_count, char** arguments) {
  std::FILE* table = argument_count > 2 ? std::fopen(arguments[2], "w") : nullptr;
  const int row_width = argument_count > 3 ? std::atoi(arguments[3]) : 1;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    runtime.register_loop_state(step);
    const long value = runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step));
    std::printf("step %d level %ld\n", step, value);
    if (table == nullptr) continue;
    std::fprintf(table, "row %d %*ld\n", step, row_width, value);
    std::fflush(table);
  }
}
