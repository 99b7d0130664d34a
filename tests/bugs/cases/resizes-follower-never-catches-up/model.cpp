// Usage: model IS_TIME_IN_TASKS   Each step of three tasks takes 10 ms, in `main` or in those.
#include <unistd.h>

#include <cstdlib>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<long> tile, int microseconds) {
  usleep(microseconds);
  ++tile[0];
}

int main(int, char** arguments) {
  const bool is_time_in_tasks = std::atoi(arguments[1]) != 0;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 100000; ++step) {
    runtime.launch_index<advance_tile>(3, field[tiles], is_time_in_tasks ? 5000 : 0);
    if (!is_time_in_tasks) usleep(10000);
  }
}
