#pragma once

#include <random>

#include "runtime/tasks.hpp"
#include "stream/node_context.hpp"

namespace reprise::testing {

/// Makes the small programs of ChainProgram::run_phases use wavefronts and both schedulers, and fill the limits.
inline void choose_combination_options(std::uint64_t seed, RuntimeOptions& options) {
  std::mt19937_64 random(seed);
  options.strip_bytes = std::array{8, 8, 32, 100}[random() % 4];
  options.mean_fragment_length = std::array{1, 1, 2, 4}[random() % 4];
  options.mean_trace_weight = std::array{2048, 64, 8}[random() % 3];
  options.peer_credit_bytes = std::array{64, 4096, 1 << 20}[random() % 3];
  options.are_launches_synchronous |= random() % 16 == 0;
  options.is_compilation_forced = true;
  random.seed(mix_words(seed, options.node_index));
  options.schedule_seed = random() % 3 == 0 ? 0 : random();
  options.window_size = std::array{64, 256, 8192, 8192}[random() % 4];
}

}  // namespace reprise::testing
