// Each of 150 steps writes step-N.txt.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  usleep(100000);
  std::ofstream(file.staging_path) << ++tile[0] << '\n';
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 150; ++step)
    runtime.launch<advance_tile>(field[tiles[0]], "step-" + std::to_string(step) + ".txt");
}
