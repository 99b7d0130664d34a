#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

extern "C" long advance_level(long level);

long advance(reprise::ReadWrite<long> level) {
  usleep(4000);
  return level[0] = advance_level(level[0]);
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 3000; ++step) {
    const long total =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(2, level[tiles])));
    std::printf("step %d total %ld\n", step, total);
    std::fflush(stdout);
  }
}
