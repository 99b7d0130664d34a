// Tasks read one value of each forcing file in each step. Prints the level.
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
  const int file_count = is_control ? 60 : 80;
  const std::vector<long> values(1 << 18, 1);
  for (int file_index = 0; file_index < file_count; ++file_index) {
    std::FILE* forcing = std::fopen(("forcing-" + std::to_string(file_index)).c_str(), "w");
    std::fwrite(values.data(), sizeof(long), values.size(), forcing);
    std::fclose(forcing);
  }
  for (int index = 0; index < 8000; ++index)
    runtime.launch<add_forcing>(level[tiles[0]], index % file_count, index / file_count * 8L);
  std::printf("%ld\n", runtime.read(level[tiles[0]])[0]);
}
