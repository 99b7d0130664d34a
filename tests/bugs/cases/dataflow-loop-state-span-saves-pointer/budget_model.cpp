// Accumulates a budget in an array of the program, which it registers as loop state.
// Usage: budget_model trigger|control
#include <chrono>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int step_count = 150, checkpoint_step = 20;

double raise_level(reprise::ReadWrite<double> level) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return level[0] += 1;
}

}  // namespace

int main(int, char** arguments) {
  const bool has_span = std::string(arguments[1]) == "trigger";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  std::vector<double> budget(2);
  std::span<double> budget_span(budget);
  for (int step = 0; step < step_count; ++step) {
    has_span ? runtime.register_loop_state(step, budget_span) : runtime.register_loop_state(step, budget);
    budget[step % 2] += runtime.wait(runtime.launch<raise_level>(level[tiles[step % 2]]));
    if (step == checkpoint_step) runtime.request_checkpoint("spin-up");
  }
  std::printf("budget %g %g\n", budget[0], budget[1]);
}
