#include "common/task_model.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <ctime>
#include <thread>
#include <vector>

namespace bench {
namespace {

struct TaskModel {
  CommonOptions options;
  std::vector<bool> hot_tiles;
  double iterations_per_us = 0;
  std::atomic<std::int64_t> overshoot_ns = 0;
  std::atomic<std::int64_t> sleep_count = 0;
} model;

/// Fixed CPU work, so a descheduled task makes no progress. The loop's exit depends on the chain of multiplications,
/// which keeps the processor from overlapping the chain with the code that follows the task.
[[gnu::noinline]] void spin(std::uint64_t iteration_count) {
  std::uint64_t factor = 1;
  asm volatile("" : "+r"(factor));
  while (iteration_count != 0) {
    iteration_count = iteration_count * factor - 1;
    asm volatile("" : "+r"(iteration_count));
  }
}

double get_thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
}

/// Uses the fastest trial, so that a task is never shorter than its nominal duration at this clock frequency.
double calibrate_spin() {
  constexpr std::uint64_t iteration_count = 500'000;
  double fastest_rate = 0;
  for (int trial = 0; trial < 10; ++trial) {
    const double start_us = get_thread_cpu_us();
    spin(iteration_count);
    const double elapsed_us = get_thread_cpu_us() - start_us;
    fastest_rate = std::max(fastest_rate, iteration_count / elapsed_us);
  }
  return fastest_rate;
}

std::vector<bool> choose_hot_tiles(const CommonOptions& options) {
  std::vector<bool> hot_tiles(options.tile_count);
  auto remaining_count = static_cast<std::uint64_t>(std::ceil(options.tile_count * options.hot_tile_percent / 100));
  for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) {
    hot_tiles[tile] = mix_bits(~options.seed, tile) % (options.tile_count - tile) < remaining_count;
    remaining_count -= hot_tiles[tile] ? 1 : 0;
  }
  return hot_tiles;
}

}  // namespace

void configure_task_model(const CommonOptions& options) {
  model.options = options;
  model.hot_tiles = choose_hot_tiles(options);
  detail::is_task_empty = options.task_us.second == 0;
  if (options.is_sleeping) {
    prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us is as long as a task. New threads inherit it.
  } else if (!detail::is_task_empty) {
    model.iterations_per_us = calibrate_spin();
  }
}

bool is_hot_tile(std::uint64_t tile) { return tile < model.hot_tiles.size() && model.hot_tiles[tile]; }

double get_task_us(std::uint32_t phase, std::uint64_t tile) {
  const auto [minimum, maximum] = model.options.task_us;
  if (minimum == maximum || is_hot_tile(tile)) return maximum;
  const std::uint64_t bits = mix_bits(mix_bits(model.options.seed, phase), tile);
  return minimum + (maximum - minimum) * 0x1p-53 * static_cast<double>(bits >> 11);
}

double get_sleep_overshoot_us() {
  return 1e-3 * static_cast<double>(model.overshoot_ns) / std::max(1.0, static_cast<double>(model.sleep_count));
}

void detail::consume_time(double duration_us) {
  if (!model.options.is_sleeping) return spin(static_cast<std::int64_t>(duration_us * model.iterations_per_us));
  const std::chrono::nanoseconds duration(static_cast<std::int64_t>(1e3 * duration_us));
  const auto start = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(duration);
  model.overshoot_ns += (std::chrono::steady_clock::now() - start - duration).count();
  ++model.sleep_count;
}

}  // namespace bench
