// Saves restart.txt durably at step 10: it writes a temporary file, fsyncs and renames it, and fsyncs the directory.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

bool save_restart_file(long value) {
  std::FILE* file = std::fopen("restart.tmp", "w");
  if (file == nullptr || std::fprintf(file, "level %ld\n", value) < 0 || std::fflush(file) != 0 ||
      fsync(fileno(file)) != 0 || std::fclose(file) != 0 || std::rename("restart.tmp", "restart.txt") != 0)
    return false;
  const int directory = open(".", O_RDONLY | O_DIRECTORY);
  return fsync(directory) == 0 && close(directory) == 0;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 200; ++step) {
    const long value = runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step));
    if (step == 10 && !save_restart_file(value)) return std::perror("restart.txt"), 3;
  }
}
