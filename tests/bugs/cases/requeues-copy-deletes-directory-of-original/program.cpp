// Usage: program STEP_COUNT. Creates ../logs, and appends one row for each step to ../logs/log.txt.
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) { return level[0] = (level[0] * 31 + step) % 1000003; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  std::filesystem::create_directories("../logs");
  std::ofstream log("../logs/log.txt", std::ios::app);
  for (int step = 0; step < std::atoi(arguments[1]); ++step)
    log << step << ' ' << runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)) << std::endl;
}
