// Usage: storm_model STEP_COUNT AMPLITUDE
// A model with loop state. It names the checkpoint `spin-up` after step 10, and a storm of AMPLITUDE acts in the steps
// 16 to 20. It requests a checkpoint after every 10th step. After the step in the environment variable PAUSE_STEP, it
// waits for a signal.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

long advance_tile(reprise::ReadWrite<long> tile, long forcing) {
  for (long& value : tile) value = (value * 31 + forcing + 1) % 1000003;
  return tile[0];
}

int main(int, char** arguments) {
  const long step_count = std::atol(arguments[1]);
  const long amplitude = std::atol(arguments[2]);
  const long pause_step = std::getenv("PAUSE_STEP") ? std::atol(std::getenv("PAUSE_STEP")) : 0;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(64, 4);
  const auto level = runtime.create_field<long>("level", tiles);
  for (long step = 1; step <= step_count; ++step) {
    runtime.register_loop_state(step);
    runtime.launch_index<advance_tile>(4, level[tiles], step > 15 && step <= 20 ? amplitude : 0L);
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step > 10 && step % 10 == 0) runtime.wait(runtime.request_checkpoint());
    if (step != pause_step) continue;
    std::fprintf(stderr, "paused\n");
    for (;;) pause();
  }
  std::printf("result %ld\n", runtime.read(level[tiles[0]])[0]);
}
