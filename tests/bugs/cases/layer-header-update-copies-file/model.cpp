// Keeps the record count in the header of a history file. Prints the level.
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
  const std::vector<char> record(256 << 10, 'x');
  std::FILE* history = std::fopen("history.dat", "w");
  for (int step = 0; step < 200; ++step) {
    runtime.launch_index<advance_level>(2, level[tiles]);
    std::rewind(history);
    if (is_control) {
      char header[32];
      std::snprintf(header, sizeof header, "records %8d\n", step);
      std::fputs(header, history);
    } else {
      std::fprintf(history, "records %8d\n", step);
    }
    std::fseek(history, 0, SEEK_END);
    std::fwrite(record.data(), 1, record.size(), history);
    if (step % 20 == 0) runtime.read(level[tiles.get_whole()]);
  }
  std::fclose(history);
  std::printf("%ld\n", runtime.read(level[tiles[0]])[0]);
}
