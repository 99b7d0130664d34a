// Arguments: the step count and the increment. Each step saves a store, and step 3 first loads the previous one.
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

double add_increment(reprise::ReadWrite<double> level, double increment) { return level[0] += increment; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    if (step == 3) runtime.load_fields("state.zarr", {{"level", level}});
    const auto results = runtime.launch_index<add_increment>(4, level[tiles], std::stod(arguments[2]));
    std::printf("level %g\n", runtime.wait(runtime.reduce(reprise::Reduction::max, results)));
    runtime.save_fields("state.zarr", {{"level", level}});
    runtime.wait(runtime.request_checkpoint());
  }
}
