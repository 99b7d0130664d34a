// Usage: program STEP_COUNT. Reads a parameter from ../parameter.txt, and prints the result.
#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, long increment) { return level[0] += increment; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  long increment = 0, result = 0;
  std::ifstream("../parameter.txt") >> increment;
  for (int step = 0; step < std::atoi(arguments[1]); ++step)
    result = runtime.wait(runtime.launch<advance_level>(level[tiles[0]], increment));
  std::printf("%ld\n", result);
}
