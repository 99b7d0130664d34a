// Writes restart.txt every 8 steps, and requests the checkpoint "spin-up" after step 20.
// Usage: model STEP_COUNT READ_STEP POLICY
//   After READ_STEP, `main` prints restart.txt. POLICY for the previous file: overwrite, rename or remove.
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

void write_restart(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "step " << level[0] << '\n';
}

int main(int, char** arguments) {
  const std::string policy = arguments[3];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= std::atoi(arguments[1]); ++step) {
    runtime.launch<advance_level>(level[tiles[0]]);
    if (step % 8 == 0) {
      if (policy == "rename") std::rename("restart.txt", "restart.old");
      if (policy == "remove") std::remove("restart.txt");
      runtime.launch<write_restart>(level[tiles[0]], std::string("restart.txt"));
    }
    if (step == 20) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step == std::atoi(arguments[2])) {
      std::string line;
      std::getline(std::ifstream("restart.txt"), line);
      std::printf("read '%s'\n", line.c_str());
    }
  }
}
