// Usage: marker_writer STEP_COUNT SIZE   Writes out/N.txt with SIZE bytes and out/level.txt in each step.
#include <fstream>
#include <reprise/reprise.hpp>

void write_text(reprise::Read<double>, int size, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << std::string(size, 'x');
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 1; step <= std::atoi(arguments[1]); ++step) {
    runtime.launch<write_text>(level[tiles[1]], std::atoi(arguments[2]), "out/" + std::to_string(step) + ".txt");
    runtime.launch<write_text>(level[tiles[1]], step, std::string("out/level.txt"));
  }
  runtime.wait(runtime.request_checkpoint());
}
