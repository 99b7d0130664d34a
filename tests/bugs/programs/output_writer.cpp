// In each step, every tile is advanced and written to an output file.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 200; ++step) {
    runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance_level>(3, level[tiles], step)));
    runtime.launch_index<write_level>(3, level[tiles], std::string("level-{}.txt"));
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
