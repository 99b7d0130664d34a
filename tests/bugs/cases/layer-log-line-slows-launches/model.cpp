// Logs each step. Prints the level and the duration in seconds.
#include <fcntl.h>
#include <unistd.h>

#include <chrono>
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
  const auto start_time = std::chrono::steady_clock::now();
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
  const long result = runtime.read(level[tiles[0]])[0];
  std::printf("%ld %.2f\n", result,
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
}
