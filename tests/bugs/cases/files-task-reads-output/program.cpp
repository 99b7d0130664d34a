// A task writes boundary.txt as a declared output. The program waits for that task, and then launches its readers.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

int write_boundary(int step, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << step << '\n';
  return step;
}

double apply_boundary(reprise::ReadWrite<double> level) {
  double value = 0;
  std::ifstream("boundary.txt") >> value;
  return level[0] += value;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  double total = 0;
  for (int step = 1; step <= 20; ++step) {
    runtime.wait(runtime.launch<write_boundary>(step, "boundary.txt"));
    // A look-up outside tasks waits for the publication.
    if (std::string(arguments[1]) == "stat") std::ignore = std::filesystem::exists("boundary.txt");
    total =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<apply_boundary>(3, level[tiles])));
  }
  std::printf("total %g\n", total);
}
