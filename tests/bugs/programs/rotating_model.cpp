// Usage: rotating_model STEP_COUNT   Every 50 steps, it renames its restart file to restart.old and writes a new one.
// After the step in the environment variable PAUSE_STEP, it requests a checkpoint and waits for a signal.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

void advance_level(reprise::ReadWrite<long> level, int step) { level[0] = (level[0] * 31 + step) % 1000003; }

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main(int, char** arguments) {
  const int pause_step = std::getenv("PAUSE_STEP") ? std::atoi(std::getenv("PAUSE_STEP")) : 0;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= std::atoi(arguments[1]); ++step) {
    runtime.launch_index<advance_level>(4, level[tiles], step);
    if (step % 50 == 0) {
      if (step > 50) std::filesystem::rename("out/restart", "out/restart.old");
      runtime.launch<write_level>(level[tiles[3]], std::string("out/restart"));
    }
    if (step % 10 == 0) runtime.wait(runtime.request_checkpoint());
    if (step == pause_step) {
      std::fprintf(stderr, "paused\n");
      for (;;) pause();
    }
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
