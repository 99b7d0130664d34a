// Keeps log.txt open, and treats a failed write as an error, as Python does by default.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main() {
  reprise::Runtime runtime;
  std::FILE* log = std::fopen("log.txt", "w");
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 400; ++step) {
    std::fprintf(log, "%d %ld\n", step, runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)));
    if (std::fflush(log) == 0) continue;
    std::perror("cannot write log.txt");
    std::exit(1);
  }
  return std::fclose(log);
}
