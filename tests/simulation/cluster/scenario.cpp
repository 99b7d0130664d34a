#include "simulation/cluster/scenario.hpp"

#include <fmt/format.h>

#include <array>
#include <map>
#include <stdexcept>

#include "simulation/cluster/absent_nodes.hpp"
#include "simulation/cluster/degradations.hpp"
#include "simulation/cluster/fault_injector.hpp"
#include "simulation/cluster/membership_faults.hpp"
#include "simulation/cluster/staged_faults.hpp"
#include "simulation/cluster/tree_faults.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

constexpr int max_restart_count = 4;
constexpr Duration fault_free_duration = 20s;
/// After the last fault has healed. A run on one node takes up to 12 times fault_free_duration.
constexpr Duration completion_timeout = 15min;
/// A candidate repeats its status every 20 s. An older one is left over from an earlier wait.
constexpr Duration max_status_age = 1min;

bool has_degradations(Schedule schedule) {
  return schedule == Schedule::degraded || schedule == Schedule::any_degraded || schedule == Schedule::coordinator_link;
}

bool has_random_changes(Schedule schedule) { return schedule == Schedule::membership || schedule == Schedule::churn; }

cluster::AgentConfig generate_config(Random& random, Schedule schedule) {
  constexpr std::array node_counts{1, 2, 3, 3, 4, 4, 5, 5, 5, 6, 7, 12};
  cluster::AgentConfig config;
  const int node_count =
      std::max(node_counts[random.draw_integer(node_counts.size())], schedule == Schedule::mixed ? 1 : 3);
  for (int node = 0; node < node_count; ++node) config.nodes.push_back({fmt::format("host{}", node), 7000});
  config.target_active_count = node_count - random.draw_integer(std::min(3, (node_count + 1) / 2));
  config.secret = "secret";
  config.directory = node_directory;
  if (random.draw_chance(0.2)) config.shared_directory = shared_directory;
  config.is_metadata_store_external = random.draw_chance(0.15);
  config.has_launcher = random.draw_chance(0.5);
  config.checkpoint_interval = random.draw_duration(300ms, 8s);
  config.options.mean_fragment_length = 4 << random.draw_integer(4);
  config.options.window_size = 64 << random.draw_integer(4);
  if (schedule == Schedule::shutdown) config.rejoin_timeout = 10s;
  if (schedule == Schedule::spare) {
    for (int node = node_count; node < node_count + 2; ++node)
      config.nodes.push_back({fmt::format("host{}", node), 7000});
    config.checkpoint_interval = 1s;
  }
  if (schedule == Schedule::attrition || has_random_changes(schedule)) {
    config.nodes.resize(schedule == Schedule::attrition ? 12 : 3 + random.draw_integer(7));
    for (std::size_t node = 0; node < config.nodes.size(); ++node)
      config.nodes[node] = {fmt::format("host{}", node), 7000};
    config.target_active_count = config.nodes.size() - random.draw_integer(config.nodes.size() / 2);
    config.checkpoint_interval = random.draw_duration(1s, 4s);
  }
  if (schedule == Schedule::reclamation) {
    config.nodes.resize(1 + random.draw_integer(8));
    for (std::size_t node = 0; node < config.nodes.size(); ++node)
      config.nodes[node] = {fmt::format("host{}", node), 7000};
    config.target_active_count = 1 + random.draw_integer(config.nodes.size());
    config.checkpoint_interval = random.draw_duration(1s, 4s);
  }
  if (schedule == Schedule::handover) {
    config.target_active_count = config.nodes.size();
    config.shared_directory.clear();
    config.checkpoint_interval = random.draw_duration(1s, 4s);
  }
  if (has_degradations(schedule)) {
    config.nodes.resize(7 + random.draw_integer(4));
    for (std::size_t node = 0; node < config.nodes.size(); ++node)
      config.nodes[node] = {fmt::format("host{}", node), 7000};
    config.target_active_count = config.nodes.size() - random.draw_integer(3);
    config.checkpoint_interval = random.draw_duration(1s, 4s);
    // A checkpoint waits for the issued tasks, which must fit the time limits of inject_degradation().
    config.options.mean_fragment_length = 4;
    config.options.window_size = 16;
  }
  if (schedule >= Schedule::startup) enlarge_cluster(random, config);
  if (schedule == Schedule::rack) {
    if (random.draw_chance(0.5)) config.target_active_count = 1 + random.draw_integer(config.target_active_count);
    config.checkpoint_interval = 1s;
  }
  return config;
}

/// Draws no random number, so that a seed keeps its faults.
cluster::AgentConfig vary_recovery(std::uint64_t seed, Schedule schedule, cluster::AgentConfig config) {
  // An adaptive timeout takes a stall of a second for a failure.
  config.is_failure_timeout_adaptive = seed % 2 == 0 && !has_degradations(schedule);
  config.is_checkpoint_interval_adaptive = seed % 5 == 0;
  if (seed % 3 != 0 || schedule == Schedule::standby) config.standby_mode = cluster::StandbyMode::follower;
  constexpr std::array locations{OutputLocation::automatic, OutputLocation::coordinator, OutputLocation::local};
  if (schedule == Schedule::output || schedule == Schedule::handover)
    config.output_location = locations[seed / 3 % locations.size()];
  if (schedule == Schedule::publisher) config.output_location = locations[seed / 3 % 2];
  return config;
}

Workload generate_workload(Random& random, const cluster::AgentConfig& config, Schedule schedule, bool has_migrations) {
  const bool has_changes = schedule == Schedule::attrition || schedule == Schedule::reclamation ||
                           schedule == Schedule::handover || has_degradations(schedule) || has_random_changes(schedule);
  Workload workload =
      generate_workload(random, config.target_active_count, (has_changes ? 5 : 1) * fault_free_duration);
  workload.has_stores = schedule == Schedule::output;
  if (schedule == Schedule::handover) workload.has_stores = random.draw_chance(0.5);
  workload.has_migrations = has_migrations;
  if (schedule == Schedule::reclamation) {
    workload.has_stores = workload.has_named_checkpoints = true;
    workload.checkpoint_interval = 10 + random.draw_integer(30);
    if (random.draw_chance(0.5)) workload.first_step_count = 5 + random.draw_integer(workload.step_count / 4);
    if (random.draw_chance(0.7)) workload.output_directory = "/output";
  }
  if (schedule == Schedule::publisher) workload.output_directory = "/shared/output";
  return workload;
}

/// Plays the user: starts the run, lets faults strike, and resumes the run when it ends for a valid reason.
class Scenario {
 public:
  Scenario(std::uint64_t seed, Schedule schedule, bool has_migrations, bool is_verbose)
      : schedule_(schedule),
        simulation_(seed),
        scheduler_(simulation_.get_scheduler()),
        random_(~seed),
        config_(vary_recovery(seed, schedule, generate_config(random_, schedule))),
        cluster_(simulation_, config_, generate_workload(random_, config_, schedule, has_migrations), is_verbose),
        injector_(simulation_, random_, cluster_) {}

  ScenarioStatistics run() {
    cluster_.log(fmt::format("{} nodes, {} active nodes, {} launcher, {} checkpoints, {} etcd", config_.nodes.size(),
                             config_.target_active_count, config_.has_launcher ? "with" : "no",
                             config_.shared_directory.empty() ? "replicated" : "shared",
                             config_.is_metadata_store_external ? "external" : "own"));
    if ((schedule_ == Schedule::rack || has_random_changes(schedule_)) && random_.draw_chance(0.5))
      assign_failure_domains(random_, cluster_);
    if (has_degradations(schedule_)) simulation_.get_network().use_fast_links();
    start_run(false);
    inject_faults();
    for (int attempt = 0; !handle_outcome(); ++attempt) {
      if (attempt <= max_restart_count && wait_for_outcome(completion_timeout)) continue;
      if (attempt > max_restart_count || !(free_required_disk() || resolve_destroyed_nodes())) {
        throw std::runtime_error("liveness: the run did not finish although a majority of its nodes was healthy");
      }
      ++statistics_.intervention_count;
    }
    // Nodes of older epochs that return now must not change the outputs.
    injector_.heal_all_faults();
    simulation_.run_for(15s);
    cluster_.get_checker().check_outputs(cluster_.get_outcome()->epoch);
    simulation_.run_for(0s);

    statistics_.promotion_count = cluster_.get_stage_count(Stage::promotion);
    statistics_.handover_count = cluster_.get_stage_count(Stage::handover);
    statistics_.provisional_epoch_count = cluster_.get_stage_count(Stage::provisional_start);
    statistics_.epoch_count = cluster_.get_checker().get_newest_epoch();
    statistics_.acknowledgement_count = cluster_.get_stage_count(Stage::acknowledgement);
    statistics_.migration_count = cluster_.get_stage_count(Stage::migration_proposal);
    statistics_.replayed_task_count = cluster_.get_outcome()->report.tasks_replayed;
    statistics_.repeated_line_count = config_.has_launcher ? 0 : cluster_.get_checker().get_repeated_line_count();
    statistics_.simulated_seconds = scheduler_.get_time() / 1s;
    statistics_.digest = scheduler_.get_digest();
    return statistics_;
  }

 private:
  void inject_faults() {
    const std::map<Schedule, decltype(&inject_outage_after_output)> staged_faults{
        {Schedule::rollback, &inject_rollback_after_partition},
        {Schedule::degraded, &inject_degradation},
        {Schedule::any_degraded, &inject_any_degradation},
        {Schedule::coordinator_link, &inject_coordinator_link_fault},
        {Schedule::rack, &inject_correlated_losses},
        {Schedule::attrition, &inject_attrition},
        {Schedule::spare, &inject_pause_of_spares},
        {Schedule::outage, &inject_outage_after_output},
        {Schedule::publisher, &inject_pause_during_publication}};
    if (staged_faults.contains(schedule_)) {
      injector_.heal_all_faults();
      if (staged_faults.at(schedule_)(simulation_, random_, cluster_)) ++statistics_.fault_count;
    } else if (has_random_changes(schedule_)) {
      injector_.heal_all_faults();
      statistics_.fault_count += change_membership(simulation_, random_, cluster_, injector_,
                                                   schedule_ == Schedule::churn, [this] { start_run(true); });
      injector_.heal_all_faults();
    } else if (schedule_ == Schedule::reclamation) {
      run_with_reclamations();
    } else if (schedule_ == Schedule::corruption) {
      run_with_bit_flips();
    } else if (schedule_ == Schedule::standby) {
      run_with_faults_of_standbys();
    } else if (schedule_ == Schedule::handover) {
      run_with_faults_in_handovers();
    } else if (schedule_ == Schedule::slow) {
      run_with_slow_machines();
    } else if (schedule_ == Schedule::startup) {
      run_with_faults_at_startup();
    } else if (schedule_ == Schedule::concurrent) {
      injector_.heal_all_faults();
      statistics_.fault_count += 2;
      if (inject_concurrent_failures(simulation_, random_, cluster_, injector_)) start_run(true);
      injector_.heal_all_faults();
    } else if (schedule_ == Schedule::shutdown) {
      injector_.heal_all_faults();
      ++statistics_.fault_count;
      inject_failure_at_shutdown(simulation_, random_, cluster_);
      expect_agent_exits(simulation_, cluster_, 30s);
    } else if (schedule_ == Schedule::permanent || (config_.nodes.size() >= 3 && random_.draw_chance(0.2))) {
      run_with_permanent_fault();
    } else {
      run_with_transient_faults();
    }
  }

  void run_with_reclamations() {
    injector_.heal_all_faults();
    if (cluster_.get_workload().first_step_count != 0) {
      if (!wait_for_outcome(completion_timeout) || !handle_outcome())
        throw std::runtime_error("liveness: the first invocation did not finish");
      expect_agent_exits(simulation_, cluster_, 30s);
      cluster_.extend_workload();
      start_run(true);
      injector_.heal_all_faults();
    }
    statistics_.fault_count += reclaim_machines(simulation_, random_, cluster_);
  }

  void run_with_bit_flips() {
    injector_.heal_all_faults();
    for (std::uint64_t count = 1 + random_.draw_integer(12); count > 0 && !cluster_.get_outcome(); --count) {
      ++statistics_.fault_count;
      injector_.flip_bit();
      wait_for_fault_time();
    }
  }

  /// The agents start within a second.
  void run_with_faults_at_startup() {
    for (std::uint64_t count = 1 + random_.draw_integer(3); count > 0; --count) {
      simulation_.run_for(random_.draw_duration(1ms, 1s));
      ++statistics_.fault_count;
      if (injector_.inject_fault()) start_run(true);
    }
    if (!wait_for_outcome(random_.draw_duration(100ms, 60s))) injector_.heal_all_faults();
  }

  void run_with_slow_machines() {
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (!random_.draw_chance(0.3)) continue;
      cluster_.log(fmt::format("FAULT: node {} is slow", node));
      cluster_.get_node(node).slowdown = 3;
    }
    run_with_transient_faults();
  }

  void run_with_faults_of_standbys() {
    injector_.heal_all_faults();
    if (!cluster_.wait_for_stage(Stage::acknowledgement, 1min) || wait_for_outcome(random_.draw_duration(1ms, 2s)))
      return;
    ++statistics_.fault_count;
    injector_.inject_false_suspicion();
    if (!cluster_.wait_for_stage(random_.draw_chance(0.5) ? Stage::promotion : Stage::handover, 1min) ||
        wait_for_outcome(random_.draw_duration(10us, 100ms)))
      return;
    ++statistics_.fault_count;
    if (random_.draw_chance(0.5)) injector_.signal_standby();
    if (injector_.inject_fault()) start_run(true);
    if (!wait_for_outcome(random_.draw_duration(100ms, 60s))) injector_.heal_all_faults();
  }

  void run_with_faults_in_handovers() {
    // A quick checkpoint is never provisional.
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      cluster_.get_machine(node).get_disk().set_sync_delay(60ms);
    for (int count = 0; count < 4; ++count) {
      injector_.heal_all_faults();
      if (!cluster_.wait_for_stage(Stage::acknowledgement, 2min)) return;
      const NodeId node = random_.draw_integer(cluster_.get_node_count());
      cluster_.log(fmt::format("FAULT: the agent of node {} is killed, and returns after the recovery", node));
      if (Process* agent = cluster_.get_node(node).agent) agent->kill();
      cluster_.wait_for_stage(Stage::recovery, 20s);
      cluster_.start_agent(node, config_.has_launcher);
      if (!cluster_.wait_for_stage(Stage::provisional_checkpoint, 1min)) continue;
      ++statistics_.fault_count;
      if (random_.draw_chance(0.2)) {
        injector_.remove_provisional_copies();
      } else {
        if (random_.draw_chance(0.6)) cluster_.wait_for_stage(Stage::provisional_start, 10s);
        if (wait_for_outcome(random_.draw_duration(100us, 2s))) return;
        if (random_.draw_chance(0.2)) injector_.signal_standby();
        if (injector_.inject_fault()) start_run(true);
      }
      if (wait_for_outcome(random_.draw_duration(100ms, 20s))) return;
    }
    injector_.heal_all_faults();
  }

  void run_with_transient_faults() {
    for (std::uint64_t remaining_count = 1 + random_.draw_integer(12); remaining_count > 0; --remaining_count) {
      wait_for_fault_time();
      if (handle_outcome()) return;
      ++statistics_.fault_count;
      if (!injector_.inject_fault()) continue;
      simulation_.run_for(random_.draw_duration(10ms, 10s));
      if (random_.draw_chance(0.5)) {
        cluster_.get_config().target_active_count = 1 + random_.draw_integer(config_.nodes.size());
      }
      start_run(true);
    }
    if (!wait_for_outcome(random_.draw_duration(100ms, 60s))) injector_.heal_all_faults();
  }

  void run_with_permanent_fault() {
    injector_.heal_all_faults();
    cluster_.wait_for_stage(Stage::first_task, completion_timeout);
    wait_for_fault_time();
    if (cluster_.get_outcome()) return;
    const Duration fault_time = scheduler_.get_time();
    ++statistics_.fault_count;
    injector_.inject_permanent_fault();
    const bool has_recovered = cluster_.wait_for_stage(Stage::first_task, completion_timeout);
    if (!has_recovered) return;
    statistics_.recovery_milliseconds = (scheduler_.get_time() - fault_time) / 1ms;
    cluster_.log(fmt::format("tasks run again after {} ms", statistics_.recovery_milliseconds));
  }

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
    if (random_.draw_chance(0.4)) {
      wait_for_outcome(random_.draw_duration(1ms, 30s));
      return;
    }
    auto stage = static_cast<Stage>(random_.draw_integer(static_cast<int>(Stage::metadata_store_member_start) + 1));
    if (cluster_.get_stage_count(Stage::migration_proposal) != 0 && random_.draw_chance(0.4))
      stage = Stage::migration_proposal;
    cluster_.wait_for_stage(stage, 20s);
    wait_for_outcome(random_.draw_duration(10us, 500ms));
  }

  /// Returns whether the run has succeeded.
  bool handle_outcome() {
    if (!cluster_.get_outcome()) return false;
    const cluster::Outcome outcome = *cluster_.get_outcome();
    if (outcome.exit_status == 0) return true;
    const auto has_text = [&](const char* text) { return outcome.message.find(text) != std::string::npos; };
    const bool is_resume = !has_text("cannot resume");
    // A task whose write fails ends the run by design.
    const bool is_task_error = has_text("write_snapshot") && has_text("No space left on device");
    if (is_resume && !outcome.is_stopped && !has_text("pass --resume") && !is_task_error) {
      throw std::runtime_error("the run failed: " + outcome.message);
    }
    simulation_.run_for(random_.draw_duration(10ms, 10s));
    start_run(is_resume);
    if (!is_resume) erase_run_directories();
    return false;
  }

  void erase_run_directories() {
    cluster_.get_checker().observe_fresh_start();
    injector_.forget_old_disks();
    simulation_.get_shared_disk().restore_snapshot({{"/shared", std::nullopt}});
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      cluster_.get_machine(node).get_disk().restore_snapshot({});
  }

  /// The run may wait for a full disk only if it needs that disk for the third copy or for the output files. It must
  /// then say so, and continue without a restart once there is space.
  bool free_required_disk() {
    const auto node = injector_.get_full_node();
    if (!node) return false;
    const bool needs_copy = config_.nodes.size() == 3 && config_.shared_directory.empty();
    const bool holds_outputs = node == cluster_.get_checker().get_coordinator() &&
                               !cluster_.get_workload().output_directory.starts_with("/shared");
    if (!needs_copy && !holds_outputs) return false;
    cluster_.expect_status({fmt::format("node {}", *node), "is waiting", "No space left on device"});
    cluster_.log(fmt::format("the user frees space on node {}", *node));
    cluster_.get_machine(*node).get_disk().set_full(false);
    return true;
  }

  /// The user sets a start-up timeout if a majority has its state, and otherwise replaces the destroyed nodes.
  bool resolve_destroyed_nodes() {
    const Survivors survivors = find_survivors(cluster_);
    if (!may_wait_for_destroyed_nodes(cluster_.get_config(), survivors)) return false;
    if (survivors.is_quorum(survivors.with_state)) {
      cluster_.expect_status({"waiting for nodes", "--startup-timeout"}, max_status_age);
      cluster_.log("the user sets --startup-timeout");
      cluster_.get_config().startup_timeout = 30s;
      start_run(true);
      return true;
    }
    cluster_.expect_status({"waiting for nodes"}, max_status_age);
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (!std::exchange(cluster_.get_node(node).is_destroyed, false)) continue;
      cluster_.log(fmt::format("node {} is replaced by a machine with an empty disk", node));
      cluster_.get_machine(node).get_disk().restore_snapshot({});
    }
    start_run(true);
    return true;
  }

  const Schedule schedule_;
  Simulation simulation_;
  Scheduler& scheduler_;
  Random random_;  ///< Apart from the scheduler's, so that a seed keeps its faults when the simulated code changes.
  const cluster::AgentConfig config_;
  SimulatedCluster cluster_;
  FaultInjector injector_;
  ScenarioStatistics statistics_;
};

}  // namespace

ScenarioStatistics run_scenario(std::uint64_t seed, Schedule schedule, bool has_migrations, bool is_verbose) {
  return Scenario(seed, schedule, has_migrations, is_verbose).run();
}

}  // namespace reprise::simulation
