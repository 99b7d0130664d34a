#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "diagnostics/diagnostics.hpp"
#include "io/forcing.hpp"
#include "io/snapshots.hpp"
#include "io/wind_field.hpp"
#include "mesh/mesh.hpp"
#include "solver/solver.hpp"
#include "state/state.hpp"
#include "tracers/tracers.hpp"

namespace coastal {

struct ModelOptions {
  mesh::Options mesh{};
  solver::Options solver{};
  io::ForcingOptions forcing{};
  std::filesystem::path output_directory{};  ///< If empty, no file is written.
  std::string history_path{};                ///< If not empty, each snapshot is appended to this store.
  std::uint64_t snapshot_interval = 1000;
  io::SnapshotFormat snapshot_format = io::SnapshotFormat::automatic;
  std::optional<double> start_date{};  ///< Of model time 0, in seconds since 1970.
  std::string initial_state{};         ///< A Zarr store or a run directory. If empty, the water starts at rest.
  bool should_mask_dry_stations = true;
};

/// Composes the five libraries. It is the only code that knows more than one of them.
class Model {
 public:
  Model(reprise::Runtime& runtime, const mesh::MeshInput& input, const ModelOptions& options);

  void advance_step();
  /// Writes the outputs that the last step did not.
  void write_final_outputs();
  /// Blocks.
  void save_state(const std::string& path);

  [[nodiscard]] std::uint64_t get_step() const { return step_; }
  [[nodiscard]] double get_time() const { return get_flow().time; }
  /// Of model time 0, in seconds since 1970, or NaN.
  [[nodiscard]] double get_start_date() const { return start_date_; }
  /// Blocks.
  diagnostics::Totals read_totals();
  [[nodiscard]] const mesh::Mesh& get_mesh() const { return mesh_; }
  [[nodiscard]] const FlowFields& get_flow() const { return solver_.get_fields(); }
  [[nodiscard]] reprise::Field<TracerMasses> get_masses() const { return tracers_.get_masses(); }

 private:
  /// Returns the start date, or NaN.
  double initialize_state();
  void record_progress();
  void write_snapshot();

  reprise::Runtime& runtime_;
  ModelOptions options_;
  mesh::Mesh mesh_;
  solver::Solver solver_;
  tracers::Tracers tracers_;
  std::uint64_t step_ = 0;
  std::uint64_t first_step_ = 0;
  reprise::Handle first_flow_level_ = get_flow().flow.handle;
  reprise::Handle first_mass_level_ = get_masses().handle;
  std::optional<state::LoadedRun> loaded_run_;  ///< During construction.
  double start_date_;
  io::SnapshotWriter snapshot_writer_;  ///< Empty without an output directory.
  std::optional<io::HistoryWriter> history_writer_;
  std::optional<io::WindField> wind_field_;
  diagnostics::Diagnostics diagnostics_;
  reprise::Access<state::ProgressRecord> progress_;
};

}  // namespace coastal
