// Each step is an index launch of 8 tasks. They take no time in the first SHORT_STEP_COUNT steps, as on dry land before
// a flood, and 200 ms afterwards.
// Usage: model SHORT_STEP_COUNT
#include <unistd.h>

#include <cstdlib>
#include <reprise/reprise.hpp>

void advance(reprise::ReadWrite<long> tile, int step, bool is_long) {
  if (is_long) usleep(200000);
  tile[0] += step;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(800, 8);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 1000000; ++step)
    runtime.launch_index<advance>(8, level[tiles], step, step >= std::atoi(arguments[1]));
}
