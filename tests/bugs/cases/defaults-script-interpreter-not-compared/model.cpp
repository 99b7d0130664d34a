// Usage: model COMMAND STEP_COUNT. The task of each step adds the number that COMMAND prints.
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

const char* command = nullptr;

long add_factor(reprise::ReadWrite<long> level) {
  long factor = 0;
  std::FILE* output = popen(command, "r");
  if (std::fscanf(output, "%ld", &factor) != 1 || pclose(output) != 0) std::exit(3);
  return level[0] += factor;
}

int main(int, char** arguments) {
  command = arguments[1];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  long value = 0;
  for (int step = 0; step < std::atoi(arguments[2]); ++step)
    value = runtime.wait(runtime.launch<add_factor>(level[tiles[0]]));
  runtime.request_checkpoint();
  std::printf("%ld\n", value);
}
