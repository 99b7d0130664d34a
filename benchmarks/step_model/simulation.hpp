#pragma once

#include <optional>

#include "step_model/machines.hpp"

namespace step_model {

/// A slow node gives tiles to its neighbours, and takes them back afterwards, with no global agreement.
struct Lending {
  double reaction_seconds = 0;  ///< The age of the speeds on which it decides.
  double tile_seconds = 0;      ///< What moving one tile costs each of the two machines.
  double threshold = 2;         ///< A node lends while its step takes this many times the mean node's.
};

/// The defaults describe `coastal` with 5.1 tiles of 8,192 triangles on each machine. Times are a typical machine's.
struct Parameters {
  std::uint32_t tile_count = 4096;
  std::uint32_t step_count = 6000;
  double wet_tile_seconds = 0.54e-3;
  double peer_seconds = 0.3e-3;  ///< One frame in each direction.
  double fixed_seconds = 0.4e-3;
  double latency_seconds = 1.5e-3;
  double send_share = 0.75;  ///< The share of a node's step that precedes its sends.
  /// The halos of step n are needed in step n + halo_lag. `coastal` has 1.
  std::uint32_t halo_lag = 1;
  std::uint32_t reduction_interval = 20;  ///< Each reduction's result is needed when the next one starts.

  bool has_balancer = true;
  double window_seconds = 0.15;
  std::uint32_t migration_lag = 14;  ///< Steps from a plan to its migration.
  double migration_tile_seconds = 10e-3;
  double analysis_seconds = 3e-3;  ///< For each node that discards its recordings.

  std::optional<Lending> lending;
  bool has_duplicates = false;  ///< Two machines execute each node, and the earlier result counts.
};

struct Result {
  double steps_per_second = 0;
  double moved_tile_count = 0;
};

/// A max-plus model of a stencil on a hexagonal grid of tiles. It feeds the runtime's own balancer.
Result simulate_run(const Machines& machines, const Parameters& parameters);

}  // namespace step_model
