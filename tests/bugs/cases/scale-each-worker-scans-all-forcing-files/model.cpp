// Usage: model PATTERN ELEMENT_COUNT FIRST_STEP END_STEP SECONDS_PER_STEP SLEEP_MICROSECONDS
// Sums the forcing variable "wind" on 16 tiles. Requests a checkpoint after the last step.
#include <unistd.h>
#include <reprise/reprise.hpp>

#include <cstdio>
#include <cstdlib>

void add_wind(reprise::ReadWrite<double> sum, reprise::Read<double> wind, long sleep_microseconds) {
  for (std::size_t index = 0; index < sum.size(); ++index) sum[index] += wind[index] + 1;
  if (sleep_microseconds != 0) usleep(sleep_microseconds);
}

int main(int, char** arguments) {
  const long end_step = std::atol(arguments[4]);
  const double seconds_per_step = std::atof(arguments[5]);
  const long sleep_microseconds = std::atol(arguments[6]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(std::atol(arguments[2]), 16);
  const auto wind = runtime.create_field<double>("wind", tiles);
  const auto sum = runtime.create_field<double>("sum", tiles);
  for (long step = std::atol(arguments[3]); step < end_step; ++step) {
    runtime.register_loop_state(step);
    runtime.load_forcing(arguments[1], {{"wind", wind}}, tiles, step * seconds_per_step);
    runtime.launch_index<add_wind>(16, sum[tiles], wind[tiles], sleep_microseconds);
  }
  runtime.request_checkpoint();
  std::printf("checksum %016lx\n", runtime.compute_checksum());
}
