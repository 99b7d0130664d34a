// Saves a field, clears it, and loads it again. The first argument is the value, and the second the duration of its
// task.
#include <reprise/reprise.hpp>

#include <chrono>
#include <cstdio>
#include <thread>

static void assign_value(reprise::Write<double> values, double value, int milliseconds) {
  std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
  for (double& element : values) element = value;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3000, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  const auto copy = runtime.create_field<double>("copy", tiles);
  runtime.wait(runtime.request_checkpoint());
  runtime.launch_index<assign_value>(3, level[tiles], std::atof(arguments[1]), std::atoi(arguments[2]));
  runtime.save_fields("state.zarr", {{"level", level}});
  std::printf("saving\n");
  std::fflush(stdout);
  runtime.load_fields("state.zarr", {{"level", copy}});
  std::printf("loaded %g\n", runtime.read(copy[tiles.get_whole()]).back());
}
