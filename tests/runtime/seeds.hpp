#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <random>
#include <string>

#include "runtime/harness.hpp"

namespace reprise::testing {

/// Calls `check(seed)` until the test fails. REPRISE_FIRST_SEED and REPRISE_SEED_COUNT override the default range.
inline void check_seeds(std::uint64_t default_count, const std::function<void(std::uint64_t)>& check) {
  const auto get_setting = [](const char* name, std::uint64_t default_value) {
    const char* value = std::getenv(name);
    return value == nullptr ? default_value : std::stoull(value);
  };
  const std::uint64_t first_seed = get_setting("REPRISE_FIRST_SEED", 0);
  const std::uint64_t end_seed = first_seed + get_setting("REPRISE_SEED_COUNT", default_count);
  for (std::uint64_t seed = first_seed; seed < end_seed && !::testing::Test::HasFailure(); ++seed) check(seed);
}

/// Any 8 consecutive seeds cover 1 to 8 nodes. The worker count (1 to 4), the message delay and the lengths of
/// fragments and traces vary too.
inline ClusterConfig create_random_config(std::uint64_t seed) {
  using std::chrono::microseconds;
  std::mt19937_64 random(seed);
  ClusterConfig config = create_config(1 + seed % 8, random() % 2 == 0 ? 1 : 2 + random() % 3);
  config.seed = seed;
  config.description = "REPRISE_FIRST_SEED=" + std::to_string(seed);
  config.max_message_delay = std::array{microseconds(0), microseconds(20), microseconds(200)}[random() % 3];
  config.options.mean_fragment_length = std::array{4U, 8U, 32U, 32U}[random() % 4];
  config.options.mean_trace_weight = std::array{2048U, 2048U, 64U, 8U}[random() % 4];
  config.options.stall_report_interval = config.timeout;  // A probe would hide a deadlock of held frames.
  return config;
}

}  // namespace reprise::testing
