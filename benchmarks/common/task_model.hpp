// The duration of stand-in tasks.
#pragma once

#include <cstdint>

#include "common/options.hpp"

namespace bench {

/// Order-sensitive combination of two values, with the SplitMix64 finalizer.
constexpr std::uint64_t mix_bits(std::uint64_t state, std::uint64_t value) {
  std::uint64_t bits = state * 0x9e3779b97f4a7c15 + value + 1;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

/// The by-value argument of every stand-in task.
struct TaskKey {
  std::uint32_t tile = 0;  ///< In an index launch, the tile of point 0.
  std::uint32_t phase = 0;
  std::uint64_t salt = 0;  ///< Changes in every step, so that a stale argument changes the checksum.

  [[nodiscard]] std::uint64_t get_seed(std::uint64_t point) const { return salt + ((tile + point) << 24) + phase; }
};

/// Fixes the task durations of this process and calibrates the spin loop. Call it before any thread starts.
void configure_task_model(const CommonOptions& options);
bool is_hot_tile(std::uint64_t tile);
/// Seeded, and uniform in the configured range.
double get_task_us(std::uint32_t phase, std::uint64_t tile);
/// Mean time by which this process's sleeping tasks exceeded their duration.
double get_sleep_overshoot_us();

namespace detail {
inline bool is_task_empty = true;
void consume_time(double duration_us);
}  // namespace detail

/// Computes or sleeps for the duration of the task at `point`.
inline void perform_work(const TaskKey& key, std::uint64_t point) {
  if (!detail::is_task_empty) detail::consume_time(get_task_us(key.phase, key.tile + point));
}

}  // namespace bench
