// Adds 150 to the level in restart.txt, which each step of 40 ms rewrites. If EXIT_GATE is set, the process exits only
// once that file exists.
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>

long raise_level(reprise::ReadWrite<long> level, long initial_level) {
  usleep(40000);
  return initial_level + ++level[0];
}

int main() {
  long initial_level = 0;
  std::ifstream("restart.txt") >> initial_level;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto field = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 150; ++step) {
    const long level = runtime.wait(runtime.launch<raise_level>(field[tiles[0]], initial_level));
    std::ofstream("restart.txt") << level << '\n';
  }
  runtime.finish();
  const char* gate_path = std::getenv("EXIT_GATE");
  while (gate_path != nullptr && access(gate_path, F_OK) != 0) usleep(10000);
}
