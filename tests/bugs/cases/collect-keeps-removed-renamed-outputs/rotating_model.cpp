// In every 10th of 400 steps, writes out/STEP.txt through a temporary name, and removes the output of 100 steps
// earlier. A step takes 30 ms.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

double advance_tile(reprise::ReadWrite<double> tile) {
  usleep(30000);
  return ++tile[0];
}

void write_level(reprise::Read<double> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << tile[0] << '\n';
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < 400; ++step) {
    runtime.wait(runtime.launch<advance_tile>(level[tiles[step % 4]]));
    if (step % 10 != 0) continue;
    runtime.launch<write_level>(level[tiles[step / 10 % 4]], "out/next.tmp");
    std::filesystem::rename("out/next.tmp", "out/" + std::to_string(step) + ".txt");
    if (step >= 100) std::filesystem::remove("out/" + std::to_string(step - 100) + ".txt");
  }
}
