// Writes one output file in each of 150 steps of 20 ms.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long advance_level(reprise::ReadWrite<long> level, reprise::OutputFile file) {
  usleep(20000);
  std::ofstream(file.staging_path) << ++level[0] << '\n';
  return level[0];
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 150; ++step)
    runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], "out/" + std::to_string(step) + ".txt"));
}
