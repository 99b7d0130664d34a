// With an argument, saves the store of that path with a seed that is its length. Otherwise prints the seed of
// input.zarr before and after a task that waits for the file REPRISE_DIRECT_PATHS.
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <reprise/reprise.hpp>

int wait_for_marker() {
  while (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(10000);
  return 0;
}

int main(int argument_count, char** arguments) {
  reprise::Runtime runtime;
  const auto level = runtime.create_field<double>("level", runtime.create_partition(4, 2));
  if (argument_count > 1) {
    runtime.save_fields(arguments[1], {{"level", level}}, {{"seed", double(std::strlen(arguments[1]))}});
    return 0;
  }
  const double seed = std::get<double>(runtime.describe_store("input.zarr").attributes.at("seed"));
  std::printf("before %g\n", seed);
  std::fflush(stdout);
  runtime.wait(runtime.launch<wait_for_marker>());
  std::printf("after %g\n", seed);
}
