// Writes one row of log.txt in each of 400 steps of 20 ms.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>

long raise_level(reprise::ReadWrite<long> level) {
  usleep(20000);
  return ++level[0];
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto field = runtime.create_field<long>("level", tiles);
  std::ofstream log("log.txt");
  for (int step = 0; step < 400; ++step) log << runtime.wait(runtime.launch<raise_level>(field[tiles[0]])) << std::endl;
}
