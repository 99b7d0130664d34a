// Each step is an index launch of 2 tasks. They take no time in the first SHORT_STEP_COUNT steps, and 10 ms afterwards.
// Usage: model SHORT_STEP_COUNT
#include <unistd.h>

#include <cstdlib>
#include <reprise/reprise.hpp>

void advance(reprise::ReadWrite<long> tile, int step, bool is_long) {
  if (is_long) usleep(10000);
  tile[0] += step;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(200, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  const int short_step_count = std::atoi(arguments[1]);
  for (int step = 0; step < 10000000; ++step) {
    runtime.launch_index<advance>(2, level[tiles], step, step >= short_step_count);
  }
}
