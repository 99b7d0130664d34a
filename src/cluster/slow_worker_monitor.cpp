#include "cluster/slow_worker_monitor.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace reprise::cluster {
namespace {

/// An election in which every node answers, and the first steps, which are not replayed.
constexpr Duration fixed_restart_cost = std::chrono::seconds(1);

std::string describe_replacement(const Node& node, const Replacement& replacement) {
  std::vector<std::string> entries;
  for (const ReplacedWorker& worker : replacement.workers) {
    entries.push_back(fmt::format("{} at {:.1f}", node.describe(worker.node), worker.busy_ratio / 100.0));
  }
  return fmt::format("{}: {} times the median busy time",
                     entries.size() == 1 ? "a spare replaces a slow worker" : "spares replace slow workers",
                     fmt::join(entries, ", "));
}

}  // namespace

SlowWorkerMonitor::SlowWorkerMonitor(Node& node, const EpochStart& start, const EpochState& state,
                                     ProgramMonitor& program)
    : node_(node), state_(state), program_(program), policy_(state.history.replacements), start_time_(node.get_time()) {
  observation_.workers = get_node_ids(start.workers);
}

void SlowWorkerMonitor::handle_program_event(const ProgramEvent& event) {
  const auto* message = std::get_if<ProgramMessage>(&event);
  if (message == nullptr) return;
  if (!startup_duration_) startup_duration_ = node_.get_time() - start_time_;
  if (std::holds_alternative<SnapshotEnd>(*message)) snapshot_end_time_ = node_.get_time();
}

void SlowWorkerMonitor::handle_load(LoadSummary load) {
  observation_.load = std::move(load);
  update_policy();
  if (policy_.take_checkpoint_request()) program_.request_checkpoint();
}

std::optional<std::string> SlowWorkerMonitor::handle_acknowledgement(RunHistory& history) {
  save_duration_ = node_.get_time() - snapshot_end_time_;
  update_policy();
  const bool is_replacing = policy_.begin_replacement(state_.epoch);
  history.replacements = policy_.get_history();
  if (!is_replacing) return std::nullopt;
  return describe_replacement(node_, history.replacements.pending.value());
}

void SlowWorkerMonitor::update_policy() {
  observation_.epoch_time = node_.get_time() - start_time_;
  observation_.tasks_per_hour = program_.get_load_meter().get_tasks_per_hour();
  observation_.restart_cost = estimate_restart_cost();
  const RunHistory& history = state_.history;
  if (!history.recoveries.empty()) {
    const Recovery& recovery = history.recoveries.back();
    observation_.recovery_time = recovery.election_time + recovery.fast_forward_time + recovery.restore_time;
  }
  const bool is_ending = state_.is_stopping || program_.get_node_report().is_final;
  observation_.spares = get_node_ids(state_.spares);
  std::erase_if(observation_.spares,
                [&](NodeId spare) { return is_ending || std::ranges::count(history.excluded_nodes, spare) != 0; });
  policy_.observe(observation_);
}

Duration SlowWorkerMonitor::estimate_restart_cost() const {
  const NodeReport& report = program_.get_node_report();
  // A fast-forward repeats the program and the issuing, except for the loop that registered state lets it skip.
  const double skipped_share = static_cast<double>(report.loop_task_count) /
                               static_cast<double>(std::max<std::uint64_t>(report.task_position, 1));
  const Duration issue_time = std::min(observation_.load.min_issue_time, report.issue_time);
  // The work while a snapshot is saved is redone, and loading the snapshot takes about as long.
  return fixed_restart_cost + startup_duration_.value_or(Duration(0)) + 2 * save_duration_ +
         std::chrono::duration_cast<Duration>(issue_time * (1 - skipped_share));
}

}  // namespace reprise::cluster
