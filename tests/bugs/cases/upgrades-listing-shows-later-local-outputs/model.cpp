// Usage: model STEP_COUNT. Writes three outputs in each step, and prints the entry counts of their directory at the
// end.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_output(reprise::ReadWrite<double>, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "tile\n";
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  std::string counts;
  const auto count_entries = [&] {
    counts += ' ' + std::to_string(std::distance(std::filesystem::directory_iterator("out"), {}));
  };
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    const std::string name = "step-" + std::to_string(step);
    runtime.launch_index<write_output>(3, level[tiles], "out/" + name + "-{}");
    count_entries();
    runtime.wait(runtime.request_checkpoint(name));
  }
  count_entries();
  std::printf("counts%s\n", counts.c_str());
}
