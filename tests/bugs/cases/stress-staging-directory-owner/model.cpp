// Writes the output file level.txt with mode 0600 into the directory argv[1] in every 100th step.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

void advance(reprise::ReadWrite<long> level) {
  usleep(5000);
  ++level[0];
}

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  const int descriptor = open(file.staging_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  usleep(50000);
  if (dprintf(descriptor, "level %ld\n", level[0]) < 0 || close(descriptor) != 0)
    throw std::runtime_error("cannot write");
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 1000; ++step) {
    runtime.launch<advance>(level[tiles[0]]);
    if (step % 100 == 0) runtime.launch<write_level>(level[tiles[0]], std::string(arguments[1]) + "/level.txt");
    runtime.read(level[tiles[0]]);
  }
}
