// Updates one data file in each step: a task reads the number in it, and main writes the task's result to the same
// path.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long load_level(reprise::ReadWrite<long> level, std::string_view path) {
  usleep(30000);
  std::ifstream(std::string(path)) >> level[0];
  return level[0] += 1000;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 150; ++step) {
    const std::string path = "level-" + std::to_string(step) + ".txt";
    const long value = runtime.wait(runtime.launch<load_level>(level[tiles[2]], path));
    std::ofstream(path) << value << '\n';
  }
}
