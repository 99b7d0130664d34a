#include "simulation/cluster/scenario.hpp"

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "simulation/cluster/fault_injector.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

constexpr Duration fault_free_duration = 20s;
/// After the last fault has healed. A run on one node takes up to 12 times fault_free_duration.
constexpr Duration completion_timeout = 15min;

cluster::AgentConfig generate_config(Scheduler& scheduler) {
  constexpr std::array node_counts{1, 2, 3, 3, 4, 4, 5, 5, 5, 6, 7, 12};
  cluster::AgentConfig config;
  const int node_count = node_counts[scheduler.draw_integer(node_counts.size())];
  for (int node = 0; node < node_count; ++node) config.nodes.push_back({fmt::format("host{}", node), 7000});
  config.target_worker_count = node_count - scheduler.draw_integer(std::min(3, (node_count + 1) / 2));
  config.secret = "secret";
  config.directory = node_directory;
  config.has_launcher = scheduler.draw_chance(0.5);
  config.checkpoint_interval = scheduler.draw_duration(300ms, 8s);
  config.options.mean_fragment_length = 4 << scheduler.draw_integer(4);
  config.options.window_size = 64 << scheduler.draw_integer(4);
  return config;
}

/// Plays the user: starts the run, lets faults strike, and resumes the run when it ends for a valid reason.
class Scenario {
 public:
  Scenario(std::uint64_t seed, bool is_verbose)
      : simulation_(seed),
        scheduler_(simulation_.get_scheduler()),
        config_(generate_config(scheduler_)),
        cluster_(simulation_, config_, generate_workload(scheduler_, config_.target_worker_count, fault_free_duration),
                 is_verbose),
        injector_(simulation_, cluster_) {}

  ScenarioStatistics run() {
    cluster_.log(fmt::format("{} nodes, {} workers, {} launcher", config_.nodes.size(), config_.target_worker_count,
                             config_.has_launcher ? "with" : "no"));
    start_run(false);
    ScenarioStatistics statistics;
    for (std::uint64_t remaining_count = 1 + scheduler_.draw_integer(12); remaining_count > 0; --remaining_count) {
      wait_for_fault_time();
      if (handle_outcome()) break;
      ++statistics.fault_count;
      if (!injector_.inject_fault()) continue;
      simulation_.run_for(scheduler_.draw_duration(10ms, 10s));
      if (scheduler_.draw_chance(0.5))
        cluster_.get_config().target_worker_count = 1 + scheduler_.draw_integer(config_.nodes.size());
      start_run(true);
    }
    if (!handle_outcome()) {
      wait_for_outcome(scheduler_.draw_duration(100ms, 60s));
      injector_.heal_all_faults();
    }
    for (int attempt = 0; !handle_outcome(); ++attempt) {
      if (attempt > 3 || !wait_for_outcome(completion_timeout)) {
        throw std::runtime_error("liveness: the run did not finish after all faults had healed");
      }
    }
    statistics.epoch_count = cluster_.get_checker().get_newest_epoch();
    statistics.acknowledgement_count = cluster_.get_stage_count(Stage::acknowledgement);
    statistics.replayed_task_count = cluster_.get_outcome()->report.tasks_replayed;
    statistics.simulated_seconds = scheduler_.get_time() / 1s;
    statistics.digest = scheduler_.get_digest();
    return statistics;
  }

 private:
  void start_run(bool is_resume) {
    injector_.heal_all_faults();
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (Process* agent = cluster_.get_node(node).agent) agent->kill();
    }
    cluster_.get_outcome().reset();
    cluster_.get_config().is_resume = is_resume;
    injector_.start_agents();
  }

  bool wait_for_outcome(Duration timeout) {
    return simulation_.run_until([this] { return cluster_.get_outcome().has_value(); }, timeout);
  }

  /// Most faults strike shortly after a stage of a checkpoint or of a recovery, or after the previous fault.
  void wait_for_fault_time() {
    if (scheduler_.draw_chance(0.4)) {
      wait_for_outcome(scheduler_.draw_duration(1ms, 30s));
      return;
    }
    const auto stage = static_cast<Stage>(scheduler_.draw_integer(static_cast<int>(Stage::store_member_start) + 1));
    const std::uint64_t count = cluster_.get_stage_count(stage);
    simulation_.run_until([&] { return cluster_.get_outcome() || cluster_.get_stage_count(stage) != count; }, 20s);
    wait_for_outcome(scheduler_.draw_duration(10us, 500ms));
  }

  /// Returns whether the run has succeeded.
  bool handle_outcome() {
    if (!cluster_.get_outcome()) return false;
    const cluster::Outcome outcome = *cluster_.get_outcome();
    if (outcome.exit_status == 0) return true;
    const auto has_text = [&](const char* text) { return outcome.message.find(text) != std::string::npos; };
    const bool is_resume = !has_text("cannot resume");
    if (!is_resume) {
      cluster_.get_checker().observe_fresh_start();
    } else if (!outcome.is_stopped && !has_text("pass --resume") && !has_text("No space left on device")) {
      throw std::runtime_error("the run failed: " + outcome.message);
    }
    simulation_.run_for(scheduler_.draw_duration(10ms, 10s));
    start_run(is_resume);
    return false;
  }

  Simulation simulation_;
  Scheduler& scheduler_;
  const cluster::AgentConfig config_;
  SimulatedCluster cluster_;
  FaultInjector injector_;
};

}  // namespace

ScenarioStatistics run_scenario(std::uint64_t seed, bool is_verbose) { return Scenario(seed, is_verbose).run(); }

}  // namespace reprise::simulation
