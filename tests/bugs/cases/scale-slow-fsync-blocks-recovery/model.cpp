// Advances 12 tiles until the run is stopped.
#include <unistd.h>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<double> values) {
  values[0] += 1;
  usleep(2000);
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(12, 12);
  const auto values = runtime.create_field<double>("values", tiles);
  for (long step = 0;; ++step) {
    runtime.register_loop_state(step);
    runtime.launch_index<advance_tile>(12, values[tiles]);
  }
}
