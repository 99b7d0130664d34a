// Usage: calibrate   After a spin-up, reads friction.txt, replaces it with the next value, and runs with the value
// read.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<long> tile, long friction) {
  for (long& value : tile) value = (value * 31 + friction) % 1000003;
  usleep(2000);
}

int main() {
  reprise::Runtime runtime;
  std::ofstream("log.txt") << "started\n";
  const reprise::Partition tiles = runtime.create_partition(600, 6);
  const auto state = runtime.create_field<long>("state", tiles);
  const auto run_steps = [&](int step_count, long friction) {
    for (int step = 0; step < step_count; ++step) runtime.launch_index<advance_tile>(6, state[tiles], friction);
    return runtime.read(state[runtime.create_range(0, 1)])[0];
  };
  run_steps(10, 1);
  runtime.wait(runtime.request_checkpoint("spin-up"));
  run_steps(500, 1);
  long friction = 0;
  std::ifstream("friction.txt") >> friction;
  std::ofstream("friction.txt") << friction + 1 << '\n';
  std::printf("friction %ld result %ld\n", friction, run_steps(500, friction));
}
