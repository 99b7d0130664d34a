// Adds the numbers in rivers/* and in tide/amplitude.txt in each of 10 steps. The first task also adds the number in
// depth.txt. Step 6 waits until the file REPRISE_DIRECT_PATHS exists.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

long read_number(const std::filesystem::path& path) {
  long number = 0;
  std::ifstream(path) >> number;
  return number;
}

long add_inflow(reprise::ReadWrite<long> level, long inflow, int step) {
  while (step == 6 && access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(10000);
  if (step == 1) level[0] += read_number("depth.txt");
  return level[0] += inflow;
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  long inflow = read_number("tide/amplitude.txt");
  for (const auto& entry : std::filesystem::directory_iterator("rivers")) inflow += read_number(entry.path());
  for (int step = 1; step <= 10; ++step)
    std::printf("step %d %ld\n", step, runtime.wait(runtime.launch<add_inflow>(level[tiles[2]], inflow, step)));
}
