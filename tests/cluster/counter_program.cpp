// counter_program STEP_COUNT CHECKPOINT_PERIOD [FAILURE]: prints a numbered line of about 1 KiB for each step. While
// the file named by the variable FAILURE_FILE exists, the run fails at step 90 in the way that FAILURE selects, or
// waits at step 300 with "pause".
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr int failing_step = 90;
constexpr int paused_step = 300;
constexpr std::size_t tile_count = 8;

bool has_failure_file() {
  const char* path = std::getenv("FAILURE_FILE");
  return path != nullptr && access(path, F_OK) == 0;
}

bool should_fail(int step) { return step == failing_step && has_failure_file(); }

void increment_tile(reprise::ReadWrite<std::int64_t> tile, int step, char failure) {
  ++tile[0];
  while (step == paused_step && failure == 'p' && has_failure_file()) usleep(10'000);
  if (failure == 'm' || failure == 'p' || !should_fail(step)) return;
  std::puts("the depth is negative");
  if (failure == 't') throw std::runtime_error("invalid state");
  if (failure == 'a') std::abort();
  std::_Exit(3);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const int step_count = std::stoi(arguments[1]);
  const int checkpoint_period = std::stoi(arguments[2]);
  const char failure = argument_count > 3 ? arguments[3][0] : 't';  // "throw", "abort", "exit", "main" or "pause".
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto last_tile = runtime.create_field<std::int64_t>("counts", tiles)[tiles[tile_count - 1]];
  for (int step = 0; step < step_count; ++step) {
    runtime.launch<increment_tile>(last_tile, step, failure);
    std::printf("%d %01000d\n", step, static_cast<int>(runtime.read(last_tile)[0]));
    if (step % checkpoint_period == 0) runtime.wait(runtime.request_checkpoint());
    if (failure == 'm' && should_fail(step)) {
      std::puts("unstable");
      std::_Exit(3);
    }
  }
}
