// Advances 512 tiles until the run is stopped.
#include <unistd.h>
#include <reprise/reprise.hpp>

double advance_tile(reprise::ReadWrite<double> values) {
  usleep(1000);
  return values[0] += 1;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(512, 512);
  const auto values = runtime.create_field<double>("values", tiles);
  for (long step = 0;; ++step) {
    runtime.register_loop_state(step);
    runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance_tile>(512, values[tiles])));
    usleep(100000);
  }
}
