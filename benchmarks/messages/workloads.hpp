// Workloads whose time is that of their messages. reprise-bench runs them on Reprise, and reprise-bench-mpi on MPI.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/task_model.hpp"
#include "workloads/step_loop.hpp"

namespace bench {

/// A step has `phase_count` rounds, and a round has one task for each tile.
struct MessageOptions : WorkloadOptions {
  std::string pattern = "ring";
  std::string exchange = "aggregated";
  std::uint32_t cell_count = 32;
};

void add_message_workloads(CLI::App& application);

// Each runs one workload and prints its summary line.

void run_pattern(const MessageOptions& options);
void run_halo(const MessageOptions& options);
void run_allreduce(const MessageOptions& options);

/// The tiles whose outputs of the previous round the task of `tile` reads.
std::vector<std::uint32_t> list_source_tiles(const MessageOptions& options, std::uint32_t phase, std::uint32_t tile);

nlohmann::ordered_json create_round_figures(const MessageOptions& options, double steps_per_second,
                                            std::uint32_t core_count);

/// The output of a task of `pattern`. It has the 16 bytes of Task Bench.
struct PatternTile {
  std::uint64_t first = 0;
  std::uint64_t second = 0;
};

/// `get_input(index)` returns a PatternTile. The result depends on the order of the inputs.
template <class GetInput>
PatternTile compute_pattern_tile(std::size_t input_count, const GetInput& get_input, const TaskKey& key,
                                 std::uint64_t point) {
  perform_work(key, point);
  PatternTile sums{key.get_seed(point), 0};
  for (std::size_t index = 0; index < input_count; ++index) {
    const PatternTile input = get_input(index);
    sums.first += input.first;
    sums.second += input.second ^ sums.first;
  }
  return {mix_bits(sums.first, sums.second), sums.second};
}

inline void compute_halo_tile(const double* left, const double* right, std::span<double> output, const TaskKey& key,
                              std::uint64_t point) {
  perform_work(key, point);
  const auto source = static_cast<double>(mix_bits(0, key.get_seed(point)) >> 56);
  for (std::size_t index = 0; index < output.size(); ++index) {
    output[index] = 0.75 * left[index] + 0.25 * right[index] + source;
  }
}

/// An integer that is small enough for a sum in any order to be exact.
inline double compute_contribution(double previous_sum, const TaskKey& key, std::uint64_t point) {
  perform_work(key, point);
  return static_cast<double>(mix_bits(static_cast<std::uint64_t>(previous_sum), key.get_seed(point)) >> 36);
}

}  // namespace bench
