// Each of 20 steps writes step-N.txt. After a checkpoint, the last 10 wait for the file REPRISE_DIRECT_PATHS.
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  while (tile[0] >= 10 && access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(2000);
  std::ofstream(file.staging_path) << ++tile[0] << '\n';
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 20; ++step) {
    if (step == 10) runtime.wait(runtime.request_checkpoint());
    runtime.launch<advance_tile>(field[tiles[0]], "step-" + std::to_string(step) + ".txt");
  }
}
