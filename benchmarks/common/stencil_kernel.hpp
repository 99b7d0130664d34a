// The task of the stencil stream, shared by Reprise and the peers.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/task_model.hpp"

namespace bench {

inline constexpr std::size_t stencil_tile_size = 8;  ///< 64-bit words.

/// `output` must not overlap an input. A change in any one input changes it.
inline void compute_stencil(const std::uint64_t* left, const std::uint64_t* center, const std::uint64_t* right,
                            std::uint64_t* __restrict output, const TaskKey& key, std::uint64_t point = 0) {
  const std::uint64_t seed = key.get_seed(point);
  for (std::size_t index = 0; index < stencil_tile_size; ++index) {
    output[index] = ((left[index] + seed + index) ^ center[index] ^ (center[index] >> 29)) + 3 * right[index];
  }
  perform_work(key, point);
}

inline std::uint64_t get_step_salt(const CommonOptions& options, std::uint64_t step) {
  return mix_bits(options.seed, step);
}

/// Sum of the task durations of one stencil step.
inline double get_stencil_work_us(const CommonOptions& options) {
  double work_us = 0;
  for (std::uint32_t phase = 0; phase < options.phase_count; ++phase) {
    for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) work_us += get_task_us(phase, tile);
  }
  return work_us;
}

}  // namespace bench
