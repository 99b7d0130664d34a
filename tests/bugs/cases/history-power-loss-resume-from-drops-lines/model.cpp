// Prints one line in each step, and saves the checkpoint "spin-up" at step 20.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 400; ++step) {
    std::printf("step %d level %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)));
    std::fflush(stdout);
    if (step == 20) runtime.wait(runtime.request_checkpoint("spin-up"));
  }
}
