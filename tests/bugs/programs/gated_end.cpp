// Saves the checkpoint `first`, and ends after a task that waits for the file REPRISE_DIRECT_PATHS.
#include <unistd.h>

#include <cstdlib>
#include <reprise/reprise.hpp>

void increment_tile(reprise::ReadWrite<long> tile) { ++tile[0]; }

void wait_for_gate(reprise::ReadWrite<long> tile) {
  while (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(2000);
  ++tile[0];
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto field = runtime.create_field<long>("counter", tiles);
  runtime.launch_index<increment_tile>(2, field[tiles]);
  runtime.wait(runtime.request_checkpoint("first"));
  runtime.launch_index<wait_for_gate>(2, field[tiles]);
}
