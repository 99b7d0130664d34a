// Reads a level from restart.txt, raises it in 300 steps of 20 ms, and writes it back.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

long raise_level(reprise::ReadWrite<long> level, long initial_level) {
  usleep(20000);
  return initial_level + ++level[0];
}

int main() {
  long initial_level = 0;
  std::ifstream("restart.txt") >> initial_level;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto field = runtime.create_field<long>("level", tiles);
  long level = 0;
  for (int step = 0; step < 300; ++step)
    level = runtime.wait(runtime.launch<raise_level>(field[tiles[0]], initial_level));
  std::ofstream("restart.txt") << level << '\n';
  std::printf("level %ld\n", level);
}
