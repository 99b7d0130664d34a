// Usage: model MEMBER   Saves `spin-up` after step 10, where it ends if MEMBER is 0. Otherwise it adds the environment
// variable PERTURBATION in step 11, and then writes out/step-N.txt and requests a checkpoint after every fifth step.
// It waits for a signal after step PAUSE_STEP.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile, long increment) {
  for (long& value : tile) value = (value * 31 + increment) % 1000003;
}

void write_tile(reprise::Read<long> tile, reprise::OutputFile file) { std::ofstream(file.staging_path) << tile[0]; }

int main(int, char** arguments) {
  const long step_count = std::atol(arguments[1]) == 0 ? 10 : 40;
  const long perturbation = std::atol(std::getenv("PERTURBATION"));
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto state = runtime.create_field<long>("state", tiles);
  for (long step = 1; step <= step_count; ++step) {
    runtime.register_loop_state(step);
    runtime.launch_index<advance_tile>(4, state[tiles], step + (step == 11 ? perturbation : 0));
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step > 10 && step % 5 == 0) {
      runtime.launch<write_tile>(state[tiles[3]], "out/step-" + std::to_string(step) + ".txt");
      runtime.wait(runtime.request_checkpoint());
    }
    if (step != std::atol(std::getenv("PAUSE_STEP"))) continue;
    std::fputs("paused\n", stderr);
    while (true) pause();
  }
  std::printf("result %ld\n", runtime.read(state[tiles[0]])[0]);
}
