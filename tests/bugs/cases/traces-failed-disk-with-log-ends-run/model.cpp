// Each step advances 6 tiles, and `main` appends their sum to log.txt.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(10000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(6, 6);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 400; ++step) {
    const auto sum =
        runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance_level>(6, level[tiles], step));
    const long value = runtime.wait(sum);
    std::ofstream("log.txt", std::ios::app) << step << ' ' << value << '\n';
  }
}
