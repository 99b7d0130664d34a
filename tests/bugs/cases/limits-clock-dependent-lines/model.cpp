// Usage: model STEP_COUNT END_TIME
// Prints one line in each step of 20 ms, and a progress message too while the clock is before END_TIME.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level) {
  usleep(20000);
  return ++level[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    std::printf("step %d level %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[0]])));
    if (std::time(nullptr) < std::atol(arguments[2])) std::puts("still running");
    if (step == 0) runtime.wait(runtime.request_checkpoint());
  }
}
