// Usage: model STEP_COUNT   Prints one line in each step of 20 ms.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_tile(reprise::ReadWrite<long> tile) {
  usleep(20000);
  return ++tile[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step)
    std::printf("step %ld\n", runtime.wait(runtime.launch<advance_tile>(field[tiles[0]])));
}
