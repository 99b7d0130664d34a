// The two hand-written orders of the dunmere tasks and their communication.
#include <chrono>
#include <iostream>

#include "baselines/baselines.hpp"
#include "baselines/local_model.hpp"
#include "common/summary.hpp"
#include "dunmere/bound.hpp"

namespace bench::dunmere {
namespace {

class Schedule {
 public:
  explicit Schedule(const Options& options) : options_(options) {}
  virtual ~Schedule() = default;

  void run() {
    communicator_->wait_for_barrier();
    start_ = std::chrono::steady_clock::now();
    for (std::uint64_t step = 0; step < options_.step_count; ++step) {
      salt_ = mix_bits(salt_, step);
      model_.begin_step(step, storm_.get_states(step));
      run_step(step);
      if (step >= budget_lag) mix_salt(pop_value(budgets_));
    }
    finish_steps();
    collect_marks();
    const std::uint64_t checksum = model_.compute_checksum();
    communicator_->finish();
    if (communicator_->get_node_index() != 0) return;

    const double rate = histogram_.get_steps_per_second();
    const double iteration_count = iterations_.get_mean();
    auto members = compute_bounds(options_, grid_, storm_, {communicator_->get_node_count(), 1}, iteration_count, rate);
    if (!options_.has_storm) {
      add_task_figures(members, options_, rate,
                       options_.tile_count * (phases::forcing + 3 * (iteration_count - substep_count)));
    }
    std::cout << histogram_.format_json(checksum, format_members(members)) << std::endl;
  }

 protected:
  /// Must append the sum of its budget to `budgets_` within `budget_lag` steps.
  virtual void run_step(std::uint64_t step) = 0;
  virtual void finish_steps() {}

  static double pop_value(std::deque<double>& values) {
    const double value = values.front();
    values.pop_front();
    return value;
  }
  void mix_salt(double value) { salt_ = mix_bits(salt_, std::bit_cast<std::uint64_t>(value)); }
  /// Records that this node has finished one more step.
  void mark_step() {
    marks_.push_back(std::chrono::duration<double>(std::chrono::steady_clock::now() - start_).count());
    if (marks_.size() == examples::StepTimer::batch_step_count) collect_marks();
  }

  const Options& options_;
  Grid grid_{options_.tile_count, options_.cell_count, options_.get_numbering_seed()};
  Storm storm_{options_, grid_};
  std::unique_ptr<Communicator> communicator_ = create_communicator(options_.tree_fanout);
  Homes homes_ = place_grid(options_, storm_, communicator_->get_node_count());
  LocalModel model_{options_, grid_, homes_, *communicator_};
  IterationCounter iterations_{options_};
  std::uint64_t salt_ = options_.seed;
  std::deque<double> timesteps_{initial_timestep, initial_timestep};
  std::deque<double> budgets_;

 private:
  void collect_marks() {
    const auto get_later = [](double first, double second) { return std::max(first, second); };
    for (const double mark : communicator_->allreduce_elements(std::exchange(marks_, {}), get_later)) {
      histogram_.add_step(mark - std::exchange(previous_mark_, mark));
    }
  }

  std::chrono::steady_clock::time_point start_;
  Message marks_;
  double previous_mark_ = 0;
  examples::StepHistogram histogram_{options_.warmup_step_count};
};

/// Each library is well written, but completes its own communication before it returns: 6 halo exchanges and
/// 2 blocking reductions in an explicit step.
class PerLibrarySchedule final : public Schedule {
  using Schedule::Schedule;

  void run_step(std::uint64_t step) override {
    model_.run_io(step, salt_);
    model_.finish_output();

    model_.start_exchange({model_.get_initial_state_halos(step)});
    model_.run_with_halos([&](std::uint32_t tile) { model_.run_mesh(tile, salt_); });

    run_solver(step);
    run_tracers(step);

    budgets_.push_back(reduce(model_.run_diagnostics(step, salt_)));
    mark_step();
  }

  void run_solver(std::uint64_t step) {
    const double timestep = pop_value(timesteps_);
    model_.start_exchange({model_.get_state_halos()});
    std::uint32_t iteration = 0;
    for (bool is_done = false; !is_done; ++iteration) {
      model_.run_with_halos([&](std::uint32_t tile) { model_.run_solver(tile, iteration, timestep, salt_); });
      if (options_.is_implicit()) {
        const std::uint64_t request = model_.start_reduction({model_.get_residuals()});
        model_.start_exchange({model_.get_state_halos()});  // Speculative: it overlaps the convergence test.
        model_.run_subcycles(iteration, timestep, salt_);
        const double residual = communicator_->wait_for_allreduce(request)[0];
        mix_salt(residual);
        is_done = has_converged(iteration + 1, residual);
      } else {
        is_done = iteration + 1 == substep_count;
        if (!is_done || options_.has_storm) model_.start_exchange({model_.get_state_halos()});
        model_.run_subcycles(iteration, timestep, salt_);
      }
    }
    model_.finish_exchange();
    model_.publish_fluxes();
    iterations_.add_step(step, iteration);
    timesteps_.push_back(reduce(model_.run_timestep_limit(salt_)));
  }

  void run_tracers(std::uint64_t step) {
    std::vector<Gather> halos;
    for (std::uint32_t tracer = 0; tracer < tracer_count; ++tracer) {
      halos.push_back(model_.get_tracer_halos(tracer, step));
    }
    model_.start_exchange(halos);
    model_.start_dump(step, salt_);
    model_.run_with_halos([&](std::uint32_t tile) {
      for (std::uint32_t tracer = 0; tracer < tracer_count; ++tracer) model_.run_tracer(tile, tracer, step, salt_);
    });
    model_.finish_output();
  }

  double reduce(const Column& column) { return communicator_->wait_for_allreduce(model_.start_reduction({column}))[0]; }
};

/// One exchange for each solver iteration, and nothing else waits. The mesh shares the solver's halo. The tracers lag
/// one step behind, fill the solver's waits, and add their halos to its messages. The timestep and the budget share
/// one non-blocking reduction, or join the implicit solver's first one.
class HandTunedSchedule final : public Schedule {
  using Schedule::Schedule;

  /// The tracers in [tracer_groups[i], tracer_groups[i + 1]) fill the wait after solver iteration `i` of the next step.
  static constexpr std::array<std::uint32_t, 4> tracer_groups{1, 3, 5, tracer_count};

  void run_step(std::uint64_t step) override {
    model_.finish_output();
    model_.run_io(step, salt_);
    run_solver(step);

    // These fill the wait for the next step's first halo.
    lagging_step_ = step;
    lagging_salt_ = salt_;
    columns_.insert(columns_.begin(), model_.run_timestep_limit(salt_));
    if (!options_.is_implicit()) requests_.push_back(model_.start_reduction(std::exchange(columns_, {})));
    run_tracer(0);
    budget_ = model_.run_diagnostics(step, salt_);
    model_.start_dump(step, salt_);
  }

  void run_solver(std::uint64_t step) {
    if (timesteps_.empty()) {
      store_results(communicator_->wait_for_allreduce(requests_.front()));
      requests_.pop_front();
    }
    const double timestep = pop_value(timesteps_);
    std::uint32_t iteration = 0;
    for (bool is_done = false; !is_done; ++iteration) {
      model_.run_with_halos([&](std::uint32_t tile) {
        if (iteration == 0) model_.run_mesh(tile, salt_);
        model_.run_solver(tile, iteration, timestep, salt_);
      });
      std::uint64_t request = 0;
      if (options_.is_implicit()) {
        columns_.insert(columns_.begin(), model_.get_residuals());
        request = model_.start_reduction(std::exchange(columns_, {}));
      }
      unsent_halos_.push_back(model_.get_state_halos());
      model_.start_exchange(std::exchange(unsent_halos_, {}));
      // A node without hot tiles only receives during the subcycles, so it runs its tracers first.
      const bool has_hot_tiles = model_.has_hot_tiles();
      if (has_hot_tiles) model_.run_subcycles(iteration, timestep, salt_);
      if (step != 0 && iteration + 1 < tracer_groups.size()) run_tracer_group(iteration);
      if (!has_hot_tiles) model_.run_subcycles(iteration, timestep, salt_);
      if (options_.is_implicit()) {
        const Message results = communicator_->wait_for_allreduce(request);
        store_results(std::span(results).subspan(1));
        mix_salt(results[0]);
        is_done = has_converged(iteration + 1, results[0]);
      } else {
        is_done = iteration + 1 == substep_count;
      }
    }
    model_.publish_fluxes();
    iterations_.add_step(step, iteration);
    if (step != 0) columns_.push_back(std::move(budget_));
  }

  void run_tracer_group(std::uint32_t group) {
    for (std::uint32_t tracer = tracer_groups[group]; tracer < tracer_groups[group + 1]; ++tracer) run_tracer(tracer);
    if (tracer_groups[group + 1] == tracer_count) mark_step();
  }

  void run_tracer(std::uint32_t tracer) {
    model_.run_on_tiles([&](std::uint32_t tile) { model_.run_tracer(tile, tracer, lagging_step_, lagging_salt_); });
    unsent_halos_.push_back(model_.get_tracer_halos(tracer, lagging_step_ + 1));
  }

  /// `results` is empty, or a timestep, or a timestep and the budget of the step before it.
  void store_results(std::span<const double> results) {
    if (!results.empty()) timesteps_.push_back(results[0]);
    if (results.size() > 1) budgets_.push_back(results[1]);
  }

  void finish_steps() override {
    if (options_.step_count == 0) return;
    model_.start_exchange(std::exchange(unsent_halos_, {}));
    model_.finish_exchange();
    model_.finish_output();
    for (std::uint32_t group = 0; group + 1 < tracer_groups.size(); ++group) run_tracer_group(group);
  }

  std::uint64_t lagging_step_ = 0;
  std::uint64_t lagging_salt_ = 0;
  std::vector<Gather> unsent_halos_;
  Column budget_{};
  std::vector<Column> columns_;  ///< For the next reduction.
  std::deque<std::uint64_t> requests_;
};

}  // namespace
}  // namespace bench::dunmere

void bench::run_baseline(const dunmere::Options& options) {
  configure_task_model(options);
  if (options.baseline == "per-library") return dunmere::PerLibrarySchedule(options).run();
  dunmere::HandTunedSchedule(options).run();
}
