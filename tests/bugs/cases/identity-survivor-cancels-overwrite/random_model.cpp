// Usage: model SEED   The state of the random number generator is a loop variable.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<long> tile, long forcing) {
  for (long& value : tile) value = (value * 31 + forcing) % 1000003;
  usleep(600);
}

int main(int, char** arguments) {
  long random_state = std::atol(arguments[1]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1600, 16);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 800; ++step) {
    runtime.register_loop_state(step, random_state);
    random_state = random_state * 48271 % 2147483647;
    for (int tile = 0; tile < 16; ++tile) runtime.launch<advance_tile>(level[tiles[tile]], random_state);
    if (step % 200 == 0) runtime.wait(runtime.request_checkpoint());
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
