// Usage: program STEP_COUNT [INITIAL_WEIGHT [SCALE]], in a directory with libplugin.so and input.txt.
//
// The total depends on the executable, its library, its plugin, the input file, a loop variable and sin(). The program
// requests a checkpoint before step 10, creates the file "paused", and waits for as long as the file "pause" exists.
#include <dlfcn.h>
#include <unistd.h>

#include <bit>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <string>

#include "reprise/reprise.hpp"

extern "C" long get_increment();

namespace identity {

long (*get_plugin_increment)() = nullptr;

void add_increments(reprise::ReadWrite<std::uint64_t> tile, long weight) {
  reprise::declare_input_file("input.txt");
  long input = 0;
  std::ifstream("input.txt") >> input;
  tile[0] += weight * (INCREMENT + 10 * get_increment() + 100 * get_plugin_increment() + 1000 * input);
}

void add_sines(reprise::ReadWrite<std::uint64_t> tile, double scale) {
  for (int index = 0; index < 20000; ++index)
    tile[0] = 3 * tile[0] + std::bit_cast<std::uint64_t>(std::sin(scale * index));
}

}  // namespace identity

int main(int argument_count, char** arguments) {
  using namespace identity;
  reprise::Runtime runtime;
  get_plugin_increment = reinterpret_cast<long (*)()>(dlsym(dlopen("./libplugin.so", RTLD_NOW), "get_increment"));
  const auto tiles = runtime.create_partition(4, 4);
  const auto totals = runtime.create_field<std::uint64_t>("totals", tiles);
  runtime.launch_index<add_sines>(4, totals[tiles], argument_count > 3 ? std::stod(arguments[3]) : 0.001);
  long weight = argument_count > 2 ? std::stol(arguments[2]) : 1;
  runtime.launch_index<add_increments>(4, totals[tiles], 1L);
  for (int step = 0; step < std::stoi(arguments[1]); ++step, ++weight) {
    runtime.register_loop_state(step, weight);
    if (step == 10) {
      runtime.wait(runtime.request_checkpoint());
      // A recovery accepts the removal of the file as the end of a wait, which takes three look-ups.
      for (int count = 0; count < 3; ++count) std::ignore = access("pause", F_OK);
      std::ofstream("paused") << getpid();
      while (access("pause", F_OK) == 0) usleep(10000);
    }
    runtime.launch_index<add_increments>(4, totals[tiles], weight);
    runtime.launch_index<add_sines>(4, totals[tiles], 0.001 * step);
  }
  std::printf("%lu\n", runtime.compute_checksum());
}
