// The tasks and intervals of the dunmere workload, shared by the Reprise program and the hand-written baselines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/digest_task.hpp"
#include "workloads/step_loop.hpp"

namespace bench::dunmere {

struct Options : WorkloadOptions {
  std::uint32_t cell_count = 1024;
  std::uint64_t dump_interval = 500;  ///< 0 disables dumps.
  std::string solver = "explicit";
  std::string baseline;  ///< Empty to run on Reprise.
  std::string static_placement = "blocks";
  std::uint32_t tree_fanout = 10;
  bool has_storm = false;
  std::uint32_t storm_subcycle_count = 4;
  bool has_random_numbering = false;
  double latency_us = 0;

  [[nodiscard]] bool is_implicit() const { return solver == "implicit"; }
  [[nodiscard]] std::optional<std::uint64_t> get_numbering_seed() const {
    return has_random_numbering ? std::optional(seed) : std::nullopt;
  }
};

inline constexpr std::uint32_t substep_count = 4;
inline constexpr std::uint32_t tracer_count = 6;
inline constexpr std::uint32_t dumped_tracer = 3;
inline constexpr std::uint32_t writer_count = 16;
inline constexpr std::uint32_t record_size = 8;  ///< Doubles in the forcing, the dump and each writer's output.
inline constexpr std::uint64_t forcing_interval = 100;
inline constexpr std::uint64_t output_interval = 1000;
inline constexpr std::uint64_t budget_lag = 10;  ///< Steps between the sum of the budget and its read.
inline constexpr double initial_timestep = 1;

/// The first phase of each group of tasks.
namespace phases {
inline constexpr std::uint32_t io = 0;
inline constexpr std::uint32_t mesh = 1;
inline constexpr std::uint32_t solver = mesh + 3;
inline constexpr std::uint32_t timestep = solver + 3 * substep_count;
inline constexpr std::uint32_t tracers = timestep + 1;
inline constexpr std::uint32_t diagnostics = tracers + 3 * tracer_count;
inline constexpr std::uint32_t forcing = diagnostics + 2;
inline constexpr std::uint32_t dump = forcing + 1;
inline constexpr std::uint32_t output = dump + 1;
static_assert(forcing == 37, "each tile has 37 tasks per step");
}  // namespace phases

/// `iteration` counts from 0. All implicit iterations run the same loop body, so they share their durations.
inline std::uint32_t get_solver_phase(const Options& options, std::uint32_t iteration) {
  return phases::solver + (options.is_implicit() ? 0 : 3 * iteration);
}
inline bool is_multiple(std::uint64_t step, std::uint64_t interval) {
  return interval != 0 && step != 0 && step % interval == 0;
}

using reprise::PointIndex;
using Read = reprise::Read<double>;
using Write = reprise::Write<double>;
using ReadWrite = reprise::ReadWrite<double>;

// io

inline void load_forcing(ReadWrite forcing, TaskKey key) { DigestTask({}, key).update_output(forcing); }
inline void interpolate_forcing(Read forcing, Write stress, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(forcing).write_output(stress);
}
inline void write_stripe(Read stripe, ReadWrite output, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(stripe).update_output(output);
}

// mesh

inline void update_mask(Read state, Read halo, Write mask, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(state).add_input(halo).write_output(mask);
}
inline void update_depth(Read mask, ReadWrite depth, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(mask).update_output(depth);
}
inline void update_metrics(Read depth, Write metrics, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(depth).write_output(metrics);
}

// solver

inline void compute_flux(Read state, Read halo, Read mask, Write flux, double timestep, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(state).add_input(halo).add_input(mask).add_input(timestep).write_output(flux);
}
inline void compute_tendency(Read flux, Read metrics, Read stress, Write tendency, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(flux).add_input(metrics).add_input(stress).write_output(tendency);
}
/// Returns the residual.
inline double correct_state(Read tendency, ReadWrite state, PointIndex point, TaskKey key) {
  return DigestTask(point, key).add_input(tendency).update_output(state).get_result();
}
inline void advance_state(Read tendency, ReadWrite state, PointIndex point, TaskKey key) {
  correct_state(tendency, state, point, key);
}
inline double limit_timestep(Read state, PointIndex point, TaskKey key) {
  return DigestTask(point, key).add_input(state).get_result();
}

// tracers

inline void advect_tracer(Read current, Read halo, Read flux, Write next, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(current).add_input(halo).add_input(flux).write_output(next);
}
inline void diffuse_tracer(Read current, ReadWrite next, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(current).update_output(next);
}
inline void limit_tracer(ReadWrite next, PointIndex point, TaskKey key) { DigestTask(point, key).update_output(next); }

// diagnostics

inline void update_budget(Read state, Read tracer, ReadWrite budget, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(state).add_input(tracer).update_output(budget);
}
inline double sum_budget(Read budget, PointIndex point, TaskKey key) {
  return DigestTask(point, key).add_input(budget).get_result();
}
inline void dump_transect(Read transect, ReadWrite dump, TaskKey key) {
  DigestTask({}, key).add_input(transect).update_output(dump);
}

/// The fields in creation order. `Field` is a handle or a node's storage.
template <class Field>
struct Fields {
  /// `create(name, tile_count, tile_size)` returns a zeroed field.
  template <class Create>
  Fields(const Options& options, Create create) {
    const auto create_tiled = [&](const char* name) { return create(name, options.tile_count, options.cell_count); };
    forcing = create("forcing", 1, record_size);
    output = create("output", writer_count, record_size);
    dump = create("dump", 1, record_size);
    stress = create_tiled("stress");
    mask = create_tiled("mask");
    depth = create_tiled("depth");
    metrics = create_tiled("metrics");
    state = create_tiled("state");
    flux = create_tiled("flux");
    tendency = create_tiled("tendency");
    budget = create_tiled("budget");
    for (auto& level : tracers) {
      for (Field& tracer : level) tracer = create_tiled("tracer");
    }
  }

  Field forcing, output, dump, stress, mask, depth, metrics, state, flux, tendency, budget;
  std::array<std::array<Field, tracer_count>, 2> tracers;  ///< Step `s` reads level `s % 2` and writes the other.
};

/// Runs the workload on Reprise and prints its summary line.
void run_program(const Options& options);

}  // namespace bench::dunmere
