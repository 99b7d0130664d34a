// Writes out/mesh.txt at the start and after REWRITE_STEP, and requests the checkpoint "spin-up" after step 10.
// Usage: model REWRITE_STEP READ_STEP mkdir|implicit
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

void write_mesh(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "step " << level[0] << '\n';
}

int main(int, char** arguments) {
  if (std::string(arguments[3]) == "mkdir") mkdir("out", 0777);
  const std::string path = "out/mesh.txt";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<write_mesh>(level[tiles[0]], path);
  for (int step = 1; step <= 20; ++step) {
    runtime.launch<advance_level>(level[tiles[0]]);
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step == std::atoi(arguments[1])) runtime.launch<write_mesh>(level[tiles[0]], path);
    if (step == std::atoi(arguments[2])) {
      std::string line;
      std::getline(std::ifstream(path), line);
      std::printf("read '%s'\n", line.c_str());
    }
  }
}
