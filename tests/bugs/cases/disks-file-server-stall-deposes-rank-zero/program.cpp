// Appends one row for each of 1000 steps to log.txt.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(10000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(9, 9);
  const auto level = runtime.create_field<long>("level", tiles);
  std::ofstream log("log.txt", std::ios::app);
  for (int step = 0; step < 1000; ++step)
    log << step << ' ' << runtime.wait(runtime.launch<advance_level>(level[tiles[step % 9]], step)) << std::endl;
}
