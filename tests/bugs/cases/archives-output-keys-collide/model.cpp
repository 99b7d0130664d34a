// Arguments: the step count and a name prefix. Writes ten outputs, and prints their total size in each later step.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_output(int index, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << std::string(1 << index, '.');
}

int get_step(int step) { return step; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  std::size_t total_bytes = 0;
  for (int index = 0; index < 10; ++index) {
    const std::string path = arguments[2] + std::to_string(index);
    runtime.launch<write_output>(index, path);
    if (index == 4) runtime.launch<get_step>(0);  // Covers both parities of the position.
  }
  for (int index = 0; index < 10; ++index)
    total_bytes += std::filesystem::file_size(arguments[2] + std::to_string(index));
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    std::printf("step %d: %zu bytes\n", runtime.wait(runtime.launch<get_step>(step)), total_bytes);
    runtime.wait(runtime.launch<get_step>(int(total_bytes)));
    runtime.wait(runtime.request_checkpoint());
  }
}
