// Prints a progress line for each step, which ends with a carriage return, or a newline if argv[1] is "newline".
#include <cstdio>
#include <reprise/reprise.hpp>

void advance(reprise::ReadWrite<long> level) { ++level[0]; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 20000; ++step) {
    runtime.launch_index<advance>(3, level[tiles]);
    std::printf("step %6d of 20000, %5.1f%% done%c", step, step / 200.0,
                std::string(arguments[1]) == "newline" ? '\n' : '\r');
    if (step % 100 == 0) runtime.request_checkpoint("step-" + std::to_string(step));
  }
  std::printf("\nlevel %ld\n", runtime.read(level[tiles[0]])[0]);
}
