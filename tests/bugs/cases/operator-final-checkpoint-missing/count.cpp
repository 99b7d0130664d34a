// Usage: count STEP_COUNT SWEEP_COUNT   Adds 1 to every element in each step, analyzes the last state, and prints one
// element.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void add_one(reprise::ReadWrite<long> tile) {
  for (long& value : tile) ++value;
}

/// Stands for one sweep of an analysis.
void analyze_tile(reprise::Read<long> tile, reprise::ReadWrite<long> analysis) {
  usleep(200000);
  analysis[0] = tile[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(600, 6);
  const auto state = runtime.create_field<long>("state", tiles);
  const auto analysis = runtime.create_field<long>("analysis", tiles);
  const reprise::Subset first_element = runtime.create_range(0, 1);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) runtime.launch_index<add_one>(6, state[tiles]);
  runtime.wait(runtime.request_checkpoint());
  for (int sweep = 0; sweep < std::atoi(arguments[2]); ++sweep)
    runtime.launch_index<analyze_tile>(6, state[tiles], analysis[tiles]);
  std::printf("%ld\n", runtime.read(analysis[first_element])[0]);
}
