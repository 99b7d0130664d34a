// Prints one line in each step of 60 ms. Usage: model STEP_COUNT
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(60000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    std::printf("step %d level %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)));
  }
}
