// Prints one line in each of 200 steps. The task of the first step prints a warning.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level) {
  usleep(20000);
  if (level[0] == 0) std::fputs("warning: the cell is dry\n", stderr);
  return ++level[0];
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 200; ++step)
    std::printf("step %d level %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[0]])));
}
