// Usage: renaming_model [STEP_COUNT]
// In every 20th step, writes out/STEP.txt through a temporary name, overwrites latest.txt, saves out/STEP.zarr and
// appends to history.zarr. A step takes 30 ms until the file $REPRISE_DIRECT_PATHS exists, which changes no result.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

constexpr int tile_count = 6, output_interval = 20;

void advance_tile(reprise::ReadWrite<double> tile, int step) {
  for (double& value : tile) value = value / 2 + step;
}

double read_level(reprise::Read<double> tile) {
  if (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(30000);
  return tile[0];
}

void write_level(reprise::Read<double> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << tile[0] << '\n';
}

int main(int argc, char** argv) {
  const int step_count = argc > 1 ? std::atoi(argv[1]) : 1200;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(100 * tile_count, tile_count);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < step_count; ++step) {
    runtime.launch_index<advance_tile>(tile_count, level[tiles], step);
    const double value = runtime.wait(runtime.launch<read_level>(level[tiles[step % tile_count]]));
    if (step % output_interval != 0) continue;
    const std::string stem = "out/" + std::to_string(step);
    const reprise::Subset tile = tiles[step / output_interval % tile_count];
    runtime.launch<write_level>(level[tile], "out/next.tmp");
    std::filesystem::rename("out/next.tmp", stem + ".txt");
    runtime.launch<write_level>(level[tile], "latest.txt");
    runtime.save_fields(stem + ".zarr", {{"level", level}});
    runtime.append_fields("history.zarr", {{"level", level}}, step);
    std::printf("step %d level %g\n", step, value);
  }
}
