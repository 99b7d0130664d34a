// Saves a snapshot every 10 steps, and requests a checkpoint directly after the last step, as docs/resuming.md
// recommends.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(35000);
  return level[0] += 1;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  double maximum = 0;
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    maximum = runtime.wait(runtime.reduce(reprise::Reduction::max, runtime.launch_index<advance>(3, level[tiles])));
    if (step % 10 == 0) runtime.save_fields("snapshot_" + std::to_string(step) + ".zarr", {{"level", level}});
  }
  runtime.request_checkpoint();
  std::printf("level %g\n", maximum);
}
