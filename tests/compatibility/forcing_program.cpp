// Wrote 0.4.0/loop.tar.xz, so its calls must not change. Its loop has loop state, and reads one record of an open file
// in each step, or else of one file for each 20 steps. Usage: forcing_program STEP_COUNT
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <string>

#include "reprise/reprise.hpp"

namespace tide {

std::int64_t add_wind(reprise::ReadWrite<std::int64_t> momentum, std::int64_t wind) { return momentum[0] += wind; }

}  // namespace tide

int main(int /*argument_count*/, char** arguments) {
  const int step_count = std::stoi(arguments[1]);
  std::ifstream forcing("wind.txt");
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto momentum = runtime.create_field<std::int64_t>("momentum", tiles);
  std::int64_t total = 0;
  for (int step = 1; step <= step_count; ++step) {
    runtime.register_loop_state(step);
    std::int64_t wind = 0;
    if (!(forcing >> wind)) std::ifstream("wind-" + std::to_string(step / 20) + ".txt") >> wind;
    total = runtime.wait(runtime.launch<tide::add_wind>(momentum[tiles[0]], wind));
    if (step % 20 == 0) runtime.wait(runtime.request_checkpoint());
  }
  std::printf("%ld\n", total);
}
