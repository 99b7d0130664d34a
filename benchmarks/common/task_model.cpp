#include "common/task_model.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <limits>
#include <thread>
#include <vector>

namespace bench {
namespace {

struct TaskModel {
  CommonOptions options;
  std::vector<bool> hot_tiles;
  double clock_read_ns = 0;
  std::atomic<std::int64_t> overshoot_ns = 0;
  std::atomic<std::int64_t> sleep_count = 0;
} model;

std::int64_t read_clock_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

/// Cost of one clock read: the lowest mean of several trials.
double measure_clock_read_ns() {
  constexpr int read_count = 200;
  double lowest_ns = std::numeric_limits<double>::max();
  for (int trial = 0; trial < 20; ++trial) {
    const std::int64_t start_ns = read_clock_ns();
    for (int read = 1; read < read_count; ++read) read_clock_ns();
    lowest_ns = std::min(lowest_ns, static_cast<double>(read_clock_ns() - start_ns) / read_count);
  }
  return lowest_ns;
}

/// Consumes time on the CPU. A long gap between two clock reads means that the thread was descheduled or interrupted,
/// and does not count, so tasks that share a core do not overlap. See journal/stand-in-task-duration.md.
void spin(double duration_ns) {
  const auto maximum_gap_ns = static_cast<std::int64_t>(8 * model.clock_read_ns);
  // One read lies outside the measured intervals, and the last interval overshoots by half a read on average.
  auto remaining_ns = static_cast<std::int64_t>(duration_ns - 1.5 * model.clock_read_ns);
  for (std::int64_t previous_ns = read_clock_ns(); remaining_ns > 0;) {
    const std::int64_t now_ns = read_clock_ns();
    remaining_ns -= std::min(now_ns - std::exchange(previous_ns, now_ns), maximum_gap_ns);
  }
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
    model.clock_read_ns = measure_clock_read_ns();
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
  if (!model.options.is_sleeping) return spin(1e3 * duration_us);
  const std::chrono::nanoseconds duration(static_cast<std::int64_t>(1e3 * duration_us));
  const auto start = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(duration);
  model.overshoot_ns += (std::chrono::steady_clock::now() - start - duration).count();
  ++model.sleep_count;
}

}  // namespace bench
