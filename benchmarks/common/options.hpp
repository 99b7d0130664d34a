#pragma once

#include <cstdint>
#include <utility>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace bench {

/// Options of every workload and every peer.
struct CommonOptions {
  std::uint32_t tile_count = 800;
  std::uint64_t step_count = 100;
  std::uint64_t warmup_step_count = 4;
  std::uint64_t seed = 1;
  std::uint32_t phase_count = 38;
  std::pair<double, double> task_us{0, 0};  ///< Minimum and maximum duration.
  bool is_sleeping = false;
  double hot_tile_percent = 0;
};

/// The current values of `options` are the defaults.
void add_common_options(CLI::App& command, CommonOptions& options);
void add_phase_option(CLI::App& command, CommonOptions& options);

/// Parses the command line, which runs the callbacks of `command`, and prints any error. Returns the exit status.
int run_command(CLI::App& command, int argc, char** argv);

}  // namespace bench
