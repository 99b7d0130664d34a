#include "dunmere/bound.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

#include "baselines/static_placement.hpp"
#include "common/summary.hpp"

namespace bench::dunmere {
namespace {

/// Time of each tile, in microseconds.
using Times = std::vector<double>;

double get_latest(const Times& times) { return *std::max_element(times.begin(), times.end()); }

/// Schedules the cycle state -> mesh -> solver -> state on unlimited cores. A reduction costs two messages.
class CriticalPath {
 public:
  CriticalPath(const Options& options, const Grid& grid, const Homes& homes)
      : options_(options), grid_(grid), homes_(homes), state_(options.tile_count) {}

  /// Time per step in the steady state.
  double compute_step_us(std::uint32_t iteration_count) {
    constexpr int step_count = 16;
    for (int step = 0; step < step_count; ++step) schedule_step(iteration_count);
    const double start_us = get_latest(state_);
    for (int step = 0; step < step_count; ++step) schedule_step(iteration_count);
    return (get_latest(state_) - start_us) / step_count;
  }

 private:
  void schedule_step(std::uint32_t iteration_count) {
    Times mask = receive_halos();
    run_phase(mask, phases::mesh);
    Times metrics = mask;
    run_phase(metrics, phases::mesh + 1);
    run_phase(metrics, phases::mesh + 2);
    for (std::uint32_t iteration = 0; iteration < iteration_count; ++iteration) {
      const std::uint32_t phase = get_solver_phase(options_, iteration);
      state_ = receive_halos();
      for (std::uint32_t tile = 0; tile < options_.tile_count; ++tile) {
        const double flux_us =
            std::max({state_[tile], mask[tile], timesteps_[0], issue_us_}) + get_task_us(phase, tile);
        state_[tile] = std::max(flux_us, metrics[tile]);
      }
      run_phase(state_, phase + 1);
      run_phase(state_, phase + 2);
      if (options_.is_implicit()) issue_us_ = reduce(state_);
    }
    Times timestep = state_;
    for (double& time : timestep) time = std::max(time, issue_us_);
    run_phase(timestep, phases::timestep);
    timesteps_ = {timesteps_[1], reduce(timestep)};
  }

  static void run_phase(Times& times, std::uint32_t phase) {
    for (std::uint32_t tile = 0; tile < times.size(); ++tile) times[tile] += get_task_us(phase, tile);
  }
  [[nodiscard]] double reduce(const Times& times) const {
    return get_latest(times) + (homes_.back() != 0 ? 2 * options_.latency_us : 0);
  }
  [[nodiscard]] Times receive_halos() const {
    Times times = state_;
    for (std::uint32_t tile = 0; tile < options_.tile_count; ++tile) {
      times[tile] = std::max(times[tile], issue_us_);
      for (const Segment& segment : grid_.get_halo(tile)) {
        const double latency_us = homes_[segment.tile] == homes_[tile] ? 0 : options_.latency_us;
        times[tile] = std::max(times[tile], state_[segment.tile] + latency_us);
      }
    }
    return times;
  }

  const Options& options_;
  const Grid& grid_;
  const Homes& homes_;
  Times state_;
  std::array<double, 2> timesteps_{};  ///< Arrival of the timesteps of this step and the next one.
  double issue_us_ = 0;                ///< End of the program's last blocking wait.
};

}  // namespace

nlohmann::ordered_json compute_bounds(const Options& options, const Grid& grid, const Storm& storm, Machine machine,
                                      double mean_iteration_count, double steps_per_second) {
  nlohmann::ordered_json members;
  if (options.is_implicit()) members["iterations_per_step"] = mean_iteration_count;
  const std::uint64_t first_step = options.step_count > options.warmup_step_count ? options.warmup_step_count : 0;
  const Times work_us = storm.compute_tile_work_us(first_step, mean_iteration_count);
  add_work_figures(members, steps_per_second, std::accumulate(work_us.begin(), work_us.end(), 0.0),
                   machine.node_count * machine.worker_count);
  if (options.has_storm || options.has_random_numbering) return members;

  const Homes homes = place_in_blocks(options.tile_count, machine.node_count);
  std::vector<double> node_work_us(machine.node_count);
  for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) node_work_us[homes[tile]] += work_us[tile];
  double path_us = CriticalPath(options, grid, homes).compute_step_us(substep_count);
  if (options.is_implicit()) {  // Each iteration ends in a blocking wait, so the path is linear in their number.
    const double iteration_us = CriticalPath(options, grid, homes).compute_step_us(substep_count + 1) - path_us;
    path_us += (mean_iteration_count - substep_count) * iteration_us;
  }
  const double busiest_node_us = get_latest(node_work_us) / machine.worker_count;
  if (const double bound_us = std::max(busiest_node_us, path_us); bound_us > 0) {
    members["busiest_node_ms"] = 1e-3 * busiest_node_us;
    members["critical_path_ms"] = 1e-3 * path_us;
    members["bound_steps_per_second"] = 1e6 / bound_us;
    members["bound_fraction"] = 1e-6 * bound_us * steps_per_second;
  }
  return members;
}

}  // namespace bench::dunmere
