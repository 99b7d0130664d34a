// Usage: model STEP_COUNT   Prints one line in each step of 20 ms, and names a checkpoint after step 10.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long increment_counter(reprise::ReadWrite<long> counter) {
  usleep(20000);
  return ++counter[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto counter = runtime.create_field<long>("counter", tiles);
  for (int step = 1; step <= std::atoi(arguments[1]); ++step) {
    std::printf("step %ld\n", runtime.wait(runtime.launch<increment_counter>(counter[tiles[0]])));
    if (step == 10) runtime.request_checkpoint("spin-up");
  }
}
