// Overwrites one restart file of 20 MiB in each of 150 steps, while one earlier task of 9 s runs on another tile.
// With an argument, the program waits for each step.
#include <chrono>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

double advance_tile(reprise::ReadWrite<double> tile) { return tile[0] += 1; }

void run_slow_diagnostic(reprise::Read<double>) { std::this_thread::sleep_for(std::chrono::seconds(9)); }

void write_restart_file(reprise::Read<double> tile, reprise::OutputFile output) {
  std::ofstream file(output.staging_path);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const std::string block(std::size_t{1} << 20, static_cast<char>(static_cast<int>(tile[0])));
  for (int index = 0; index < 20; ++index) file << block;
  file.close();
}

int main(int argument_count, char**) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(8, 8);
  const auto level = runtime.create_field<double>("level", tiles);
  runtime.launch<run_slow_diagnostic>(level[tiles[0]]);
  for (int step = 0; step < 150; ++step) {
    const auto results = runtime.launch_index<advance_tile>(8, level[tiles]);
    if (argument_count > 1) runtime.wait(runtime.reduce(reprise::Reduction::sum, results));
    runtime.launch<write_restart_file>(level[tiles[7]], std::string("restart.bin"));
  }
}
