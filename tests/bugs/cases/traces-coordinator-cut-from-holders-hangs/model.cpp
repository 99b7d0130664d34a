// Each step advances 14 tiles, and waits for a reduction. Usage: model STEP_COUNT
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(5000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(14, 14);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    const auto sum =
        runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance_level>(14, level[tiles], step));
    std::printf("step %d sum %ld\n", step, runtime.wait(sum));
  }
}
