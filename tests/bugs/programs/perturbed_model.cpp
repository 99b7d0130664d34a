// Usage: model STEP_COUNT PERTURBATION [END_NAME]   Saves `spin-up` after step 10, and adds PERTURBATION in step 11.
// It requests a checkpoint after the steps 15, 25 and so on, and one called END_NAME after it has read the result.
// It waits for a signal after step PAUSE_STEP, or in its set-up if that variable is negative.
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<std::int64_t> tile, std::int64_t increment) {
  for (std::int64_t& value : tile) value = (value * 31 + increment) % 1000003;
}

[[noreturn]] void wait_for_signal() {
  std::fputs("paused\n", stderr);
  while (true) pause();
}

int main(int argument_count, char** arguments) {
  const long step_count = std::atol(arguments[1]);
  const std::int64_t perturbation = std::atol(arguments[2]);
  const long pause_step = std::getenv("PAUSE_STEP") != nullptr ? std::atol(std::getenv("PAUSE_STEP")) : 0;
  if (pause_step < 0) wait_for_signal();
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto state = runtime.create_field<std::int64_t>("state", tiles);
  for (long step = 1; step <= step_count; ++step) {
    runtime.register_loop_state(step);
    if (step == 11) runtime.launch_index<advance_tile>(4, state[tiles], perturbation);
    runtime.launch_index<advance_tile>(4, state[tiles], std::int64_t{step});
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step > 10 && step % 10 == 5) runtime.wait(runtime.request_checkpoint());
    if (step == pause_step) {
      runtime.read(state[tiles[0]]);
      wait_for_signal();
    }
  }
  std::printf("result %ld\n", runtime.read(state[tiles[0]])[0]);
  if (argument_count > 3) runtime.wait(runtime.request_checkpoint(arguments[3]));
}
