// Logs each step. Prints the level.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

int main(int, char** arguments) {
  const bool is_control = std::string(arguments[1]) == "control";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  std::FILE* log = std::fopen("model.log", "w");
  for (int step = 0; step < 300000; ++step) {
    runtime.launch_index<advance_level>(2, level[tiles]);
    if (is_control) {
      char line[32];
      std::snprintf(line, sizeof line, "step %d\n", step);
      std::fputs(line, log);
    } else {
      std::fprintf(log, "step %d\n", step);
    }
  }
  std::fclose(log);
  std::printf("%ld\n", runtime.read(level[tiles[0]])[0]);
}
