// The reprise-bench command.
#include <CLI/CLI.hpp>
#include <memory>

#include "baselines/baselines.hpp"
#include "dunmere/model.hpp"
#include "messages/workloads.hpp"
#include "workloads/shape_workload.hpp"
#include "workloads/workloads.hpp"

namespace bench {
namespace {

const CLI::Range positive_range(std::int64_t{1}, std::int64_t{1} << 31);

struct Workload {
  CLI::App& command;
  RingOptions& options;
};

Workload add_workload(CLI::App& application, const char* name, const char* description, void (*run)(const RingOptions&),
                      const RingOptions& defaults = RingOptions()) {
  CLI::App& command = *application.add_subcommand(name, description);
  const auto options = std::make_shared<RingOptions>(defaults);
  add_workload_options(command, *options);
  add_phase_option(command, *options);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

void add_sweep_workloads(CLI::App& application) {
  const Workload stencil = add_workload(application, "stencil", "Pure overhead on a ring of tiles", run_stencil);
  stencil.command.add_flag("--remote-only", stencil.options.is_remote_only,
                           "On 2 nodes, place every task on node 1, so that node 0 only verifies launches");

  const Workload intervals =
      add_workload(application, "intervals", "Libraries that run at co-prime intervals", run_intervals);
  intervals.command.add_option("--intervals", intervals.options.intervals, "Steps between the calls of each library")
      ->delimiter(',')
      ->check(positive_range);

  const Workload rotation = add_workload(application, "rotation", "Rotating time levels", run_rotation);
  rotation.command.add_option("--levels", rotation.options.level_count, "Time levels")->check(CLI::Range(2, 1000));

  RingOptions rare_change;
  rare_change.change_interval = 20;
  for (const Workload& workload :
       {add_workload(application, "wetting", "One tile dries or wets every few steps", run_wetting),
        add_workload(application, "changed-call", "One call changes in some steps", run_changed_call, rare_change)}) {
    workload.command.add_option("--change-every", workload.options.change_interval, "Steps between changes")
        ->check(positive_range);
  }

  RingOptions few_hot_tiles;
  few_hot_tiles.hot_tile_percent = 2;
  const Workload hot_tiles =
      add_workload(application, "hot-tiles", "A few tiles sub-cycle many times", run_hot_tiles, few_hot_tiles);
  hot_tiles.command.add_option("--subcycles", hot_tiles.options.subcycle_count, "Extra passes over the hot tiles")
      ->check(CLI::Range(0, 1 << 20));
}

void add_irregular_workloads(CLI::App& application) {
  const Workload period = add_workload(application, "period", "A sequence of tasks with an exact period", run_period);
  period.command.add_option("--period", period.options.period, "Period in tasks")->check(positive_range);
  for (const Workload& workload :
       {period, add_workload(application, "random", "A sequence of tasks that never repeats", run_random)}) {
    workload.command.get_option("--launch")->check(CLI::IsMember({"single"}));
  }
  add_workload(application, "temporaries", "Fields and subsets that live for part of a step", run_temporaries);
  add_workload(application, "scatter", "Scatter-adds from an unaligned partition", run_scatter);
  CLI::App& convergence =
      add_workload(application, "convergence", "A solver loop of data-dependent length", run_convergence).command;
  convergence.remove_option(convergence.get_option("--phases"));
}

void add_dunmere(CLI::App& application) {
  CLI::App& command = *application.add_subcommand("dunmere", "A coastal model of five libraries");
  const auto options = std::make_shared<dunmere::Options>();
  options->task_us = {50, 200};
  options->warmup_step_count = dunmere::budget_lag + 3 * 2;  // Until the first read, and 3 periods of the time levels.
  add_workload_options(command, *options);
  command.add_option("--cells", options->cell_count, "Doubles per tile")->check(CLI::Range(1, 1 << 24));
  command.add_option("--dump-every", options->dump_interval, "Steps between diagnostics dumps; 0: none")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--solver", options->solver, "Fixed substeps, or iterations with blocking waits")
      ->check(CLI::IsMember({"explicit", "implicit"}));
  command.add_option("--latency-us", options->latency_us, "One-way message latency, for the reported bound")
      ->check(CLI::Range(0.0, 1e9));
  CLI::Option* storm =
      command.add_flag("--storm", options->has_storm, "A flood and a moving centre make the load uneven");
  command
      .add_option("--storm-subcycles", options->storm_subcycle_count, "Runs of each solver iteration near the centre")
      ->check(CLI::Range(1, 1 << 20))
      ->needs(storm);
  command.add_flag("--random-numbering", options->has_random_numbering, "Number the tiles randomly");
  CLI::Option* baseline = command.add_option("--baseline", options->baseline, "Run hand-written code with no runtime")
                              ->check(CLI::IsMember({"per-library", "hand-tuned"}))
                              ->excludes("--loop-state", "--checkpoint-every");
  command.add_option("--static-placement", options->static_placement, "How a baseline assigns tiles to nodes")
      ->check(CLI::IsMember({"blocks", "cyclic", "weighted"}))
      ->needs(baseline);
  command.add_option("--fanout", options->tree_fanout, "Children per node in a baseline's reduction tree")
      ->check(CLI::Range(2, 1 << 20))
      ->needs(baseline);
  command.callback([options] { options->baseline.empty() ? run_program(*options) : run_baseline(*options); });
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App application("Benchmark workloads. Start them with `reprise run`.", "reprise-bench");
  application.require_subcommand(1);
  bench::add_dunmere(application);
  bench::add_sweep_workloads(application);
  bench::add_irregular_workloads(application);
  bench::add_shape_workload(application);
  bench::add_message_workloads(application);
  application.add_subcommand("latency", "One-way message latency between the first node and the last one")
      ->callback(bench::measure_latency);
  return bench::run_command(application, argc, argv);
}
