// Writes one row in each step to TARGET, which is a path, or "|COMMAND".
// Usage: table_writer TARGET
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(8000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main(int, char** arguments) {
  const bool is_command = arguments[1][0] == '|';
  std::FILE* table = is_command ? popen(&arguments[1][1], "w") : std::fopen(arguments[1], "w");
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 400; ++step) {
    std::fprintf(table, "%d %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)));
    std::fflush(table);
  }
  return is_command ? pclose(table) : std::fclose(table);
}
