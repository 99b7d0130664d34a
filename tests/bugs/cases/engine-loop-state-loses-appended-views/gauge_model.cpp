// Accumulates the level in the gauges that are active, and in a total.
// Usage: gauge_model trigger|control
#include <chrono>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int step_count = 150, activation_step = 5, checkpoint_step = 20;

double raise_level(reprise::ReadWrite<double> level) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return level[0] += 1;
}

}  // namespace

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  std::vector<double> gauge(1);
  std::vector<std::span<double>> active_gauges;
  if (std::string(arguments[1]) == "control") active_gauges.emplace_back(gauge);
  double total = 0;
  for (int step = 0; step < step_count; ++step) {
    runtime.register_loop_state(step, active_gauges, total);
    if (step == activation_step && active_gauges.empty()) active_gauges.emplace_back(gauge);
    const double value = runtime.wait(runtime.launch<raise_level>(level[tiles[step % 2]]));
    total += value;
    for (const std::span<double> sums : active_gauges) {
      for (double& sum : sums) sum += value;
    }
    if (step == checkpoint_step) runtime.request_checkpoint("spin-up");
  }
  std::printf("gauge %g, total %g\n", gauge[0], total);
}
