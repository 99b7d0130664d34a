#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "baselines/communicator.hpp"
#include "baselines/gather_plan.hpp"
#include "dunmere/model.hpp"

namespace bench::dunmere {

/// One value for each local tile, and how the values of all tiles are folded.
struct Column {
  reprise::Reduction reduction;
  std::vector<double> values;
};

/// One node's share of the model: its tiles, its halos, and each library's tasks on one tile. The baselines differ
/// only in the order in which they call these.
class LocalModel {
 public:
  LocalModel(const Options& options, const Grid& grid, const Homes& homes, Communicator& communicator);

  /// Sets the states of the tiles in `step`. Those of the step before it stay available to the tracers.
  void begin_step(std::uint64_t step, TileStates states) {
    states_ = tracer_states_[step % 2] = std::make_shared<TileStates>(std::move(states));
  }

  // Communication

  Gather get_state_halos() { return {fields_.state, &state_halos_, states_}; }
  /// The same before the solver of `step` has run.
  Gather get_initial_state_halos(std::uint64_t step) {
    return {fields_.state, &state_halos_, tracer_states_[1 - step % 2]};
  }
  /// The halos that `tracer` reads in `step`.
  Gather get_tracer_halos(std::uint32_t tracer, std::uint64_t step) {
    return {fields_.tracers[step % 2][tracer], &tracer_halos_[step % 2][tracer], tracer_states_[1 - step % 2]};
  }
  void start_exchange(std::vector<Gather> gathers) { halo_plan_.start_gathers(std::move(gathers)); }
  void finish_exchange() { halo_plan_.finish_gathers(); }
  /// One all-reduce for all `columns`, whose result has one value for each. Each is folded in tile order.
  std::uint64_t start_reduction(const std::vector<Column>& columns);

  // Loops over the local tiles

  /// Runs the interior tiles while the current exchange is in flight, finishes it, and runs the boundary tiles.
  template <class Body>
  void run_with_halos(Body body) {
    for (const std::uint32_t tile : interior_tiles_) body(tile);
    finish_exchange();
    for (const std::uint32_t tile : boundary_tiles_) body(tile);
  }
  template <class Body>
  void run_on_tiles(Body body) {
    for (const std::uint32_t tile : tiles_) body(tile);
  }
  [[nodiscard]] bool has_hot_tiles() const;
  /// Repeats solver iteration `iteration` on the hot tiles. The exchange of the state must have started, and another
  /// is in flight on return.
  void run_subcycles(std::uint32_t iteration, double timestep, std::uint64_t salt);
  /// Also starts the writers' gather in an output step.
  void run_io(std::uint64_t step, std::uint64_t salt);
  Column run_timestep_limit(std::uint64_t salt);
  Column run_diagnostics(std::uint64_t step, std::uint64_t salt);
  /// Starts the transect's gather in a dump step.
  void start_dump(std::uint64_t step, std::uint64_t salt);
  /// Runs the dump task and the writer tasks whose gathers have started.
  void finish_output();

  // Tasks of one tile

  void run_mesh(std::uint32_t tile, std::uint64_t salt);
  void run_solver(std::uint32_t tile, std::uint32_t iteration, double timestep, std::uint64_t salt);
  void run_tracer(std::uint32_t tile, std::uint32_t tracer, std::uint64_t step, std::uint64_t salt);

  [[nodiscard]] const Column& get_residuals() const { return residuals_; }
  /// Hands the last fluxes to the tracers, which may then run during the solver's next step.
  void publish_fluxes();
  /// Blocks. Equals Runtime::compute_checksum().
  std::uint64_t compute_checksum();

 private:
  [[nodiscard]] Homes get_homes(std::size_t tile_count) const;
  [[nodiscard]] bool is_wet(std::uint32_t tile) const { return (*states_)[tile] >= TileState::wet; }
  /// Returns the residual.
  double run_solver_tasks(std::uint32_t tile, std::uint32_t iteration, double timestep, std::uint64_t salt);
  LocalField* create_field(std::size_t tile_count, std::size_t tile_size);
  template <auto Task, class... Arguments>
  auto run_task(TaskKey key, Arguments... arguments);

  const Options& options_;
  Communicator& communicator_;
  const Homes& homes_;
  std::vector<std::uint32_t> tiles_;
  std::vector<int> tile_counts_;            ///< By node.
  std::vector<std::uint32_t> row_indices_;  ///< Of each tile, among all tiles sorted by home.
  std::shared_ptr<const TileStates> states_;
  std::array<std::shared_ptr<const TileStates>, 2> tracer_states_;  ///< By the parity of the step.
  std::deque<LocalField> storage_;
  Fields<LocalField*> fields_;
  LocalField solver_flux_;
  std::vector<double> forcing_ = std::vector<double>(record_size);  ///< Computing it is cheaper than a broadcast.
  std::vector<std::uint32_t> interior_tiles_, boundary_tiles_;
  Column residuals_;

  GatherPlan halo_plan_, dump_plan_, output_plan_;
  std::vector<double> state_halos_, transect_, stripes_;
  std::array<std::array<std::vector<double>, tracer_count>, 2> tracer_halos_;
  std::optional<std::uint64_t> dump_salt_, output_salt_;  ///< Set while the gather is in progress.
};

}  // namespace bench::dunmere
