// Usage: model DIRECTORY   Each of 100 steps replaces DIRECTORY/latest.txt. A checkpoint follows the last step.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  usleep(80000);
  std::FILE* stream = std::fopen(file.staging_path, "w");
  std::fprintf(stream, "%ld\n", ++tile[0]);
  std::fclose(stream);
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 100; ++step)
    runtime.launch<advance_tile>(field[tiles[0]], std::string(arguments[1]) + "/latest.txt");
  runtime.wait(runtime.request_checkpoint());
  std::printf("counter %ld\n", runtime.read(field[tiles[0]])[0]);
}
