// Waits for a requested checkpoint before and after 15 steps of 1 s.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

long advance(reprise::ReadWrite<long> level) {
  sleep(1);
  return ++level[0];
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(800, 8);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.wait(runtime.request_checkpoint("start"));
  for (int step = 0; step < 15; ++step) {
    std::printf("step %ld\n", runtime.wait(runtime.launch<advance>(level[tiles[0]])));
    std::fflush(stdout);
  }
  runtime.wait(runtime.request_checkpoint("spin-up"));
  std::puts("saved");
}
