// The set-up renames its input to best.txt. A task replaces that file whenever the misfit improves.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(40000);
  return level[0] += 1;
}

void write_misfit(double misfit, reprise::OutputFile file) { std::ofstream(file.staging_path) << misfit << '\n'; }

int main(int, char** arguments) {
  std::filesystem::rename("first_guess.txt", "best.txt");
  double first_misfit = 0;
  std::ifstream("best.txt") >> first_misfit;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int trial = 1; trial <= 100; ++trial) {
    if (std::string(arguments[1]) == "loop-state") runtime.register_loop_state(trial);
    const double total =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(3, level[tiles])));
    if (trial <= 10) runtime.launch<write_misfit>(first_misfit - total, "best.txt");
  }
}
