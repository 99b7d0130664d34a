// Writes latest.txt twice, renames it to final.txt, links latest.txt to that, and requests a checkpoint.
// Usage: model STEP_COUNT other|alone   With `other`, another output is launched between the two versions.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

void write_state(reprise::ReadWrite<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << ++level[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<write_state>(level[tiles[0]], std::string("latest.txt"));
  if (std::string(arguments[2]) == "other") runtime.launch<write_state>(level[tiles[0]], std::string("other.txt"));
  runtime.launch<write_state>(level[tiles[0]], std::string("latest.txt"));
  if (std::rename("latest.txt", "final.txt") != 0 || symlink("final.txt", "latest.txt") != 0) return 2;
  runtime.wait(runtime.request_checkpoint());
  for (int step = 0; step < std::atoi(arguments[1]); ++step) runtime.launch<advance_level>(level[tiles[0]]);
}
