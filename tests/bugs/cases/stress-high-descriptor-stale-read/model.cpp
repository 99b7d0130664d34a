// Keeps argv[1] descriptors open. Then it opens levels.txt for reading, appends a row through a second stream, and
// reads all rows.
#include <fcntl.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

void add_level(reprise::ReadWrite<long> level, long value) { level[0] += value; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int station = 0; station < std::stoi(arguments[1]); ++station) {
    if (open("stations.txt", O_RDONLY) < 0) return 2;
  }
  std::ifstream reader("levels.txt");
  std::ofstream("levels.txt", std::ios::app) << "40\n";
  for (long value = 0; reader >> value;) runtime.launch<add_level>(level[tiles[0]], value);
  std::printf("level %ld\n", runtime.read(level[tiles[0]])[0]);
}
