// The dunmere workload as a sequential program: five libraries that issue tasks, with no knowledge of the nodes.
#include <deque>
#include <map>

#include "dunmere/bound.hpp"
#include "dunmere/grid.hpp"
#include "dunmere/model.hpp"
#include "workloads/tile_loop.hpp"

namespace bench::dunmere {
namespace {

using reprise::Future;
using reprise::Reduction;
using Field = reprise::Field<double>;

double get_initial_timestep() { return initial_timestep; }

/// The tiles in `min_state` or above.
std::vector<TileLoop::Range> list_ranges(const TileStates& states, TileState min_state) {
  std::vector<TileLoop::Range> ranges;
  for (std::uint32_t tile = 0; tile < states.size(); ++tile) {
    if (states[tile] < min_state) continue;
    if (ranges.empty() || ranges.back().end != tile) ranges.push_back({tile, tile});
    ++ranges.back().end;
  }
  return ranges;
}

class Program {
 public:
  explicit Program(const Options& options) : options_(options) {}

  void run() {
    const auto timestep = runtime_.reduce(Reduction::min, std::vector{runtime_.launch<get_initial_timestep>()});
    timesteps_ = {timestep, timestep};
    loop_.track_event("dump", options_.dump_interval);
    loop_.track_event("output", output_interval);
    loop_.run_steps([this](std::uint64_t step) { return issue_step(step); }, salt_, timesteps_, budgets_);
    loop_.print_summary(compute_bounds(options_, grid_, storm_, loop_.get_machine(), iterations_.get_mean(),
                                       loop_.get_steps_per_second()));
  }

 private:
  std::uint64_t issue_step(std::uint64_t step) {
    tile_loop_.reset(mix_bits(salt_, step));
    rare_task_count_ = 0;
    const TileStates states = storm_.get_states(step);
    wet_tiles_ = list_ranges(states, TileState::wet);
    hot_tiles_ = list_ranges(states, TileState::hot);
    tile_loop_.select_tiles({{0, options_.tile_count}});
    issue_io(step);
    issue_mesh();
    tile_loop_.select_tiles(wet_tiles_);
    issue_solver(step);
    issue_tracers(step);
    issue_diagnostics(step);
    salt_ = tile_loop_.get_salt();
    return tile_loop_.get_task_count() + rare_task_count_;
  }

  void issue_io(std::uint64_t step) {
    const reprise::Access<double> forcing = fields_.forcing[get_partition(1, record_size)[0]];
    if (step % forcing_interval == 0) {
      runtime_.launch<load_forcing>(forcing, TaskKey{0, phases::forcing, tile_loop_.get_salt()});
      ++rare_task_count_;
    }
    tile_loop_.launch<interpolate_forcing>(phases::io, forcing, get_tiles(fields_.stress));
    if (is_multiple(step, output_interval)) {
      TileLoop writer_loop(runtime_, writer_count, options_.is_index_launch);
      writer_loop.reset(tile_loop_.get_salt());
      writer_loop.launch<write_stripe>(phases::output, TileAccess(fields_.state, stripes_),
                                       TileAccess(fields_.output, records_));
      rare_task_count_ += writer_count;
    }
  }

  void issue_mesh() {
    const TileAccess mask = get_tiles(fields_.mask);
    const TileAccess depth = get_tiles(fields_.depth);
    tile_loop_.launch<update_mask>(phases::mesh, get_tiles(fields_.state), get_halos(fields_.state), mask);
    tile_loop_.launch<update_depth>(phases::mesh + 1, mask, depth);
    tile_loop_.launch<update_metrics>(phases::mesh + 2, depth, get_tiles(fields_.metrics));
  }

  void issue_tendency(std::uint32_t phase) {
    const TileAccess flux = get_tiles(fields_.flux);
    tile_loop_.launch<compute_flux>(phase, get_tiles(fields_.state), get_halos(fields_.state), get_tiles(fields_.mask),
                                    flux, timesteps_.front());
    tile_loop_.launch<compute_tendency>(phase + 1, flux, get_tiles(fields_.metrics), get_tiles(fields_.stress),
                                        get_tiles(fields_.tendency));
  }

  void issue_iteration(std::uint32_t phase) {
    issue_tendency(phase);
    tile_loop_.launch<advance_state>(phase + 2, get_tiles(fields_.tendency), get_tiles(fields_.state));
  }

  void issue_subcycles(std::uint32_t phase) {
    tile_loop_.select_tiles(hot_tiles_);
    for (std::uint32_t subcycle = 1; subcycle < options_.storm_subcycle_count; ++subcycle) issue_iteration(phase);
    tile_loop_.select_tiles(wet_tiles_);
  }

  void issue_solver(std::uint64_t step) {
    const TileAccess state = get_tiles(fields_.state);
    std::uint32_t iteration_count = 0;
    for (bool is_done = false; !is_done;) {
      const std::uint32_t phase = get_solver_phase(options_, iteration_count++);
      if (options_.is_implicit()) {
        issue_tendency(phase);
        const Future<double> sum =
            tile_loop_.launch_and_reduce<correct_state>(phase + 2, Reduction::sum, get_tiles(fields_.tendency), state);
        issue_subcycles(phase);
        const double residual = runtime_.wait(sum);
        tile_loop_.mix_salt(residual);
        is_done = has_converged(iteration_count, residual);
      } else {
        issue_iteration(phase);
        issue_subcycles(phase);
        is_done = iteration_count == substep_count;
      }
    }
    iterations_.add_step(step, iteration_count);
    timesteps_.pop_front();
    timesteps_.push_back(tile_loop_.launch_and_reduce<limit_timestep>(phases::timestep, Reduction::min, state));
  }

  void issue_tracers(std::uint64_t step) {
    for (std::uint32_t tracer = 0; tracer < tracer_count; ++tracer) {
      const std::uint32_t phase = phases::tracers + 3 * tracer;
      const Field current = fields_.tracers[step % 2][tracer];
      const TileAccess next = get_tiles(fields_.tracers[1 - step % 2][tracer]);
      const auto call_diagnostics = [&] {
        if (tracer == dumped_tracer && is_multiple(step, options_.dump_interval)) issue_dump(current);
      };
      tile_loop_.launch<advect_tracer>(phase, get_tiles(current), get_halos(current), get_tiles(fields_.flux), next);
      tile_loop_.launch_interrupted<diffuse_tracer>(phase + 1, call_diagnostics, get_tiles(current), next);
      tile_loop_.launch<limit_tracer>(phase + 2, next);
    }
  }

  void issue_dump(Field tracer) {
    runtime_.launch<dump_transect>(tracer[transect_], fields_.dump[get_partition(1, record_size)[0]],
                                   TaskKey{0, phases::dump, tile_loop_.get_salt()});
    ++rare_task_count_;
  }

  void issue_diagnostics(std::uint64_t step) {
    const TileAccess budget = get_tiles(fields_.budget);
    tile_loop_.launch<update_budget>(phases::diagnostics, get_tiles(fields_.state),
                                     get_tiles(fields_.tracers[1 - step % 2][0]), budget);
    budgets_.push_back(tile_loop_.launch_and_reduce<sum_budget>(phases::diagnostics + 1, Reduction::sum, budget));
    if (budgets_.size() > budget_lag) {
      tile_loop_.mix_salt(runtime_.wait(budgets_.front()));
      budgets_.pop_front();
    }
  }

  [[nodiscard]] TileAccess get_tiles(Field field) const { return {field, tiles_}; }
  [[nodiscard]] TileAccess get_halos(Field field) const { return {field, halos_}; }

  /// Creates the partition on first use.
  const reprise::Partition& get_partition(std::size_t tile_count, std::size_t tile_size) {
    const auto [entry, is_new] = partitions_.try_emplace({tile_count, tile_size});
    if (is_new) entry->second = runtime_.create_partition(tile_count * tile_size, tile_count);
    return entry->second;
  }
  TileSubsets create_halos() {
    std::vector<reprise::Subset> halos;
    for (std::uint32_t tile = 0; tile < options_.tile_count; ++tile) {
      halos.push_back(runtime_.create_subset(grid_.get_indices(grid_.get_halo(tile))));
    }
    return {runtime_, std::move(halos)};
  }
  TileSubsets create_stripes() {
    const std::size_t cell_count = std::size_t{options_.tile_count} * options_.cell_count;
    std::vector<reprise::Subset> stripes;
    for (std::size_t stripe = 0; stripe < writer_count; ++stripe) {
      stripes.push_back(
          runtime_.create_range(cell_count * stripe / writer_count, cell_count * (stripe + 1) / writer_count));
    }
    return {runtime_, std::move(stripes)};
  }

  const Options& options_;
  StepLoop loop_{options_};
  reprise::Runtime& runtime_ = loop_.get_runtime();
  TileLoop tile_loop_{runtime_, options_.tile_count, options_.is_index_launch};
  Grid grid_{options_.tile_count, options_.cell_count, options_.get_numbering_seed()};
  Storm storm_{options_, grid_};
  std::vector<TileLoop::Range> wet_tiles_, hot_tiles_;
  std::map<std::pair<std::size_t, std::size_t>, reprise::Partition> partitions_;
  Fields<Field> fields_{options_, [this](const char* name, std::size_t tile_count, std::size_t tile_size) {
                          return runtime_.create_field<double>(name, get_partition(tile_count, tile_size));
                        }};
  TileSubsets tiles_{get_partition(options_.tile_count, options_.cell_count)};
  TileSubsets records_{get_partition(writer_count, record_size)};
  TileSubsets halos_ = create_halos();
  TileSubsets stripes_ = create_stripes();
  reprise::Subset transect_ = runtime_.create_subset(grid_.get_indices(grid_.get_transect()));
  IterationCounter iterations_{options_};
  std::uint64_t rare_task_count_ = 0;

  // Loop state.
  std::uint64_t salt_ = options_.seed;    ///< Carries every value that the program has waited for into later tasks.
  std::deque<Future<double>> timesteps_;  ///< For this step and the next one.
  std::deque<Future<double>> budgets_;
};

}  // namespace

void run_program(const Options& options) { Program(options).run(); }

}  // namespace bench::dunmere
