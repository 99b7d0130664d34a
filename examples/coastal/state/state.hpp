// Hot starts: the state of the model between two steps, in a Zarr store or in the checkpoint of a run directory.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "common/fields.hpp"
#include "solver/step_control.hpp"

namespace coastal::state {

/// The part of the state that the program holds.
struct Progress {
  std::uint64_t step = 0;
  double time = 0;
  double start_date = std::numeric_limits<double>::quiet_NaN();  ///< NaN if the run has none.
  solver::StepControlState step_control{};
};

/// The element of the field "progress", which the model writes after each step. The time levels that it names stay
/// intact until the next one is written, so a checkpoint at any position holds a state.
struct ProgressRecord {
  Progress progress;
  std::uint64_t flow_level = 0;
  std::uint64_t mass_level = 0;
};

struct StateFields {
  FlowFields flow;
  reprise::Field<TracerMasses> masses;
};

/// Writes one array for each variable, in the mesh's own order. `progress` has no pending estimate. Blocks.
void save_store(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields, const Progress& progress,
                const std::string& path);
/// Blocks. A state of another mesh is an error.
Progress load_store(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields,
                    const std::string& path);

struct LoadedRun {
  Progress progress;
  /// The masses are those before the last step, and the transports are loaded too.
  bool needs_tracer_step = false;
  /// The rows of the time series from `first_series_step` to before `progress.step`, which the run may not have
  /// written.
  reprise::Future<std::vector<double>> series{};
  std::uint64_t series_column_count = 0;  ///< 0 if there is no such row.
  std::uint64_t first_series_step = 0;
};
/// As load_store(), for the newest checkpoint of a run directory. Returns nothing if `path` is a Zarr store.
std::optional<LoadedRun> load_run(reprise::Runtime& runtime, const MeshFields& mesh, const StateFields& fields,
                                  const std::string& path);

}  // namespace coastal::state
