// Writes state.txt in steps 5 and 15, requests the checkpoint "spin-up" after step 10, and may remove the file at the
// end. Usage: model READ_STEP remove|keep
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

void write_state(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "step " << level[0] << '\n';
}

int main(int, char** arguments) {
  const std::string path = "state.txt";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 20; ++step) {
    runtime.launch<advance_level>(level[tiles[0]]);
    if (step % 10 == 5) runtime.launch<write_state>(level[tiles[0]], path);
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step == std::atoi(arguments[1])) {
      std::string line;
      std::getline(std::ifstream(path), line);
      std::printf("read '%s'\n", line.c_str());
    }
  }
  if (std::string(arguments[2]) == "remove") std::remove(path.c_str());
}
