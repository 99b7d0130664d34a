// Usage: model STEP_COUNT DATUM   Computes a level in steps of 20 ms, and prints it relative to DATUM.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long raise_level(reprise::ReadWrite<long> level) {
  usleep(20000);
  return ++level[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto field = runtime.create_field<long>("level", tiles);
  long level = 0;
  for (int step = 0; step < std::atoi(arguments[1]); ++step)
    level = runtime.wait(runtime.launch<raise_level>(field[tiles[0]]));
  std::printf("level %ld\n", level - std::atol(arguments[2]));
}
