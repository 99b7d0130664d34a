// Replaces restart.txt and state.txt and removes queue.txt, after it has read them. Its tasks update cache.txt and pass
// on pid.txt without declaring them. Step 6 waits until the file REPRISE_DIRECT_PATHS exists.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>

long read_number(const char* path) {
  long number = 0;
  std::ifstream(path) >> number;
  return number;
}

long add_inflow(reprise::ReadWrite<long> level, long inflow, int step, reprise::OutputFile state) {
  while (step == 6 && access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(10000);
  const long use_count = read_number("cache.txt");
  std::ofstream("cache.txt") << use_count + 1;
  std::ofstream(state.staging_path) << (level[0] += inflow);
  return level[0];
}

int write_pid(reprise::Read<long> /*tile*/) { return (std::ofstream("pid.txt") << getpid()).good(); }
int read_pid(reprise::Read<long> /*tile*/) { return read_number("pid.txt") != 0; }

int main() {
  const long inflow = read_number("restart.txt") + read_number("state.txt") + read_number("queue.txt");
  std::remove("queue.txt");
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 10; ++step) {
    const long result = runtime.wait(runtime.launch<add_inflow>(level[tiles[1]], inflow, step, "state.txt"));
    std::ofstream("restart.txt") << result;
    if (access("state.txt", F_OK) != 0) return 1;  // It waits for the publication.
    runtime.wait(runtime.launch<write_pid>(level[tiles[0]]));
    for (int tile = 1; step == 3 && tile < 3; ++tile) runtime.wait(runtime.launch<read_pid>(level[tiles[tile]]));
    std::printf("step %d %ld\n", step, result);
  }
}
