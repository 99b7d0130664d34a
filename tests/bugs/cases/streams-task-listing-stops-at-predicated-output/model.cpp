// Usage: model predicated|plain. Each step writes a dump, and the task of each tile counts the forcing files.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

double advance_level(reprise::ReadWrite<double> level) {
  for (const auto& entry : std::filesystem::directory_iterator("."))
    level[0] += entry.path().filename().string().starts_with("forcing_");
  return level[0];
}

void write_dump(reprise::ReadWrite<double> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < 4; ++step) {
    const auto peak = runtime.reduce(reprise::Reduction::max, runtime.launch_index<advance_level>(3, level[tiles]));
    const std::string path = "dump_" + std::to_string(step) + ".txt";
    if (std::string(arguments[1]) == "predicated")
      runtime.launch_if<write_dump>(reprise::Predicate(peak, 0.5), level[tiles[0]], path);
    else
      runtime.launch<write_dump>(level[tiles[0]], path);
    std::printf("step %d peak %g\n", step, runtime.wait(peak));
  }
}
