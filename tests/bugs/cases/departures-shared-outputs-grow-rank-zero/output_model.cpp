// Usage: output_model STEP_COUNT NAME_COUNT. Each step writes 100 outputs, whose paths repeat after NAME_COUNT steps.
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

constexpr int tile_count = 100;

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    const std::string path = "out/" + std::to_string(step % std::atoi(arguments[2])) + "_{}.txt";
    runtime.launch_index<write_level>(tile_count, level[tiles], path);
  }
}
