// Appends the forcing of each step to one file. Prints the level.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

void add_forcing(reprise::ReadWrite<long> level, int file_index, long offset) {
  const int descriptor = open(("forcing-" + std::to_string(file_index)).c_str(), O_RDONLY);
  long value = 0;
  if (pread(descriptor, &value, sizeof value, offset) == sizeof value) level[0] += value;
  close(descriptor);
}

int main(int, char** arguments) {
  const bool is_control = std::string(arguments[1]) == "control";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  const std::vector<long> record(1 << 17, 1);
  for (int step = 0; step < 200; ++step) {
    const int file_index = is_control ? step : 0;
    std::FILE* forcing = std::fopen(("forcing-" + std::to_string(file_index)).c_str(), "a");
    std::fwrite(record.data(), sizeof(long), record.size(), forcing);
    std::fclose(forcing);
    runtime.launch_index<add_forcing>(2, level[tiles], file_index, is_control ? 0 : long{step} << 20);
    runtime.read(level[tiles.get_whole()]);
  }
  std::printf("%ld\n", runtime.read(level[tiles[0]])[0]);
}
