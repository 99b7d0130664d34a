// Loads a store after the first checkpoint, and saves another version before the second. The argument is the path of a
// gate file.
#include <reprise/reprise.hpp>

#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <thread>

static void assign_value(reprise::Write<double> values, double value) {
  for (double& element : values) element = value;
}
static int wait_for_gate(std::string_view path) {
  while (access(std::string(path).c_str(), F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return 0;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(10, 1);
  const auto level = runtime.create_field<double>("level", tiles);
  runtime.launch<assign_value>(level[tiles[0]], 1.0);
  runtime.save_fields("state.zarr", {{"level", level}});
  runtime.wait(runtime.request_checkpoint());
  runtime.launch<assign_value>(level[tiles[0]], 0.0);
  runtime.load_fields("state.zarr", {{"level", level}});
  const double loaded_value = runtime.read(level[tiles[0]])[0];
  runtime.launch<assign_value>(level[tiles[0]], 2.0);
  runtime.save_fields("state.zarr", {{"level", level}});
  runtime.wait(runtime.request_checkpoint());
  std::printf("saved\n");
  std::fflush(stdout);
  runtime.wait(runtime.launch<wait_for_gate>(arguments[1]));
  std::printf("loaded %g\n", loaded_value);
}
