// A task writes a restart file every 100 steps. Code outside tasks appends a line to it and removes the previous one.
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile) {
  for (long& value : tile) value = (value * 31 + 7) % 1000003;
}

void write_tile(reprise::Read<long> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << tile[0] << '\n';
}

std::string format_path(int step) { return "out/restart-" + std::to_string(step) + ".txt"; }

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(600, 6);
  const auto state = runtime.create_field<long>("state", tiles);
  for (int step = 1; step <= 400; ++step) {
    runtime.launch_index<advance_tile>(6, state[tiles]);
    if (step % 100 != 0) continue;
    runtime.launch<write_tile>(state[tiles[0]], format_path(step));
    std::ofstream(format_path(step), std::ios::app) << "# step " << step << '\n';
    std::filesystem::remove(format_path(step - 100));
    runtime.wait(runtime.request_checkpoint());
  }
}
