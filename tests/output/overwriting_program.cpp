// Usage: overwriting_program DIRECTORY STEP_COUNT
//
// Overwrites a file of 1 MiB in every step, and writes a small new one. Requests a checkpoint in the tenth step.
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

namespace {

void write_step(reprise::Read<int> /*tile*/, reprise::OutputFile file, int step, std::size_t size) {
  std::ofstream(file.staging_path) << step << std::string(size, '.');
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string directory = arguments[1];
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<int>("field", tiles);
  for (int step = 0; step < std::stoi(arguments[2]); ++step) {
    const auto tile = field[tiles[step % 3]];
    runtime.launch<write_step>(tile, directory + "/latest", step, std::size_t{1} << 20);
    runtime.launch<write_step>(tile, directory + "/step-" + std::to_string(step), step, std::size_t{10});
    if (step == 9) runtime.request_checkpoint();
  }
}
