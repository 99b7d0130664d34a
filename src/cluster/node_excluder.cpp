#include "cluster/node_excluder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/protocol.hpp"
#include "checkpoint/replica_placement.hpp"
#include "cluster/member_tree.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// Without progress for this long, the nodes look for the cause.
constexpr Duration measurement_delay = 4s;
/// A checkpoint is overdue after this time, plus that for a node's copies at `min_disk_bytes_per_second`.
constexpr Duration checkpoint_allowance = 8s;
constexpr double min_disk_bytes_per_second = 20e6;
constexpr Duration min_handover_timeout = 3s;
constexpr Duration link_test_period = 30s;
constexpr Duration first_back_off = 1min;
constexpr std::uint32_t max_back_off_exponent = 6;

/// If `culprit` is an end of the last silent link, the machine at its other end was not at fault.
void readmit_cut_suspect(const AgentConfig& config, NodeId culprit, RunHistory& history) {
  if (!history.last_cut || history.last_cut->first != culprit) return;
  const std::string& host = config.get_node(history.last_cut->second).host;
  std::erase_if(history.excluded_nodes, [&](NodeId node) { return config.get_node(node).host == host; });
  history.last_cut.reset();
}

}  // namespace

void NodeExcluder::handle_acknowledgement() {
  acknowledgement_time_ = node_.get_time();
  checkpoint_start_time_.reset();
}

Duration NodeExcluder::get_checkpoint_age() const {
  if (!checkpoint_start_time_ && state_.is_acknowledged && !state_.is_provisional()) return {};
  return node_.get_time() - checkpoint_start_time_.value_or(acknowledgement_time_);
}

std::string NodeExcluder::describe_symptom(NodeId node, const std::string& description) const {
  return fmt::format("{} is degraded: {}", node_.describe(node), description);
}

// A late program may be a new process among standbys, so no deadline would be safe.
std::string NodeExcluder::describe_late_start(const SubtreeState& total) {
  const bool is_majority_running = total.starting_count <= member_.get_active_nodes().size() / 2;
  majority_start_time_ =
      is_majority_running ? std::optional(majority_start_time_.value_or(node_.get_time())) : std::nullopt;
  if (total.starting_count == 0 || !majority_start_time_ ||
      node_.get_time() - *majority_start_time_ < measurement_delay)
    return "";
  return fmt::format("waiting for the set-up or the fast-forward of the program on {}{}",
                     node_.describe(total.starting_node), total.starting_count > 1 ? " and on other nodes" : "");
}

HealthEvidence NodeExcluder::collect_evidence(const SubtreeState& total) const {
  const auto& degraded_nodes = state_.history.degraded_nodes;
  HealthEvidence evidence{total.health, {}, {}, list_available_spares(state_).size()};
  for (const Member& member : member_.get_active_nodes()) {
    degraded_nodes.contains(member.node) ? void(++evidence.degraded_count)
                                         : evidence.active_nodes.push_back(member.node);
  }
  for (const auto& [id, child] : member_.get_children()) {
    if (!child.is_spare) continue;
    degraded_nodes.contains(id) ? void(++evidence.degraded_count) : evidence.spares.push_back(id);
    merge_health_reports(evidence.report, child.subtree.health);
  }
  const double copy_bytes =
      static_cast<double>(storage::replication_factor * member_.get_program().get_node_report().field_bytes) /
      static_cast<double>(member_.get_active_nodes().size());
  evidence.is_checkpoint_overdue =
      to_seconds(get_checkpoint_age() - checkpoint_allowance) >= copy_bytes / min_disk_bytes_per_second;
  std::int64_t load_percent_sum = 0;
  for (const auto& entry : total.load_percents) load_percent_sum += entry.second;
  evidence.are_workers_busy = load_percent_sum > 50 * std::ssize(total.load_percents);
  return evidence;
}

void NodeExcluder::request_measurements(const HealthEvidence& evidence, const SubtreeProgress& progress) {
  const Duration now = node_.get_time();
  const std::uint64_t position = member_.get_program().get_node_report().task_position;
  if (std::exchange(task_position_, position) != position) progress_time_ = now;
  HealthRequest request;
  request.is_checkpoint_late = get_checkpoint_age() >= measurement_delay;
  request.is_run_stalled = request.is_checkpoint_late || now - progress_time_ >= measurement_delay;
  // A link that drops large packets passes all heartbeats.
  request.should_test_links =
      now >= next_link_test_time_ &&
      (evidence.is_checkpoint_overdue || storage::is_missing_copy_message(progress.storage_status));
  if (request.should_test_links) next_link_test_time_ = now + link_test_period;
  const auto needs_comparison = [&](const Symptom& symptom) {
    return symptom.kind == Degradation::slow_link && !state_.history.degraded_nodes.contains(symptom.node);
  };
  if (std::ranges::any_of(evidence.report.symptoms, needs_comparison)) {
    node_.health.request_link_tests();
    request.link_test_nodes = member_.get_child_ids();
    request.link_test_nodes.resize(std::min<std::size_t>(request.link_test_nodes.size(), 2 * tree_fan_out));
  }
  member_.set_health_request(std::move(request));
}

void NodeExcluder::update_slow_disks(const HealthEvidence& evidence) {
  std::vector<NodeId> nodes = choose_slow_disks(node_.config, evidence);
  if (nodes == state_.slow_disk_nodes) return;
  if (state_.slow_disk_nodes.empty())
    node_.log(fmt::format("copies now avoid the slow disks, such as that of {}", node_.describe(nodes.front())));
  EpochState state = state_;
  state.slow_disk_nodes = std::move(nodes);
  member_.apply_state(std::move(state));
}

void NodeExcluder::exclude_culprits(const HealthEvidence& evidence, bool is_running, RunHistory& history) {
  const NodeReport& report = member_.get_program().get_node_report();
  if (state_.is_stopping || report.is_final) return;
  for (const Symptom& culprit : choose_culprits(node_.config, evidence)) {
    // Only rank 0 can give copies to the outputs on its disk.
    if (culprit.node == node_.config.id && node_.has_unreplicated_outputs(state_)) continue;
    if (report.is_finishing && culprit.kind != Degradation::blocked_thread) continue;
    const Member& member = *std::ranges::find(member_.get_active_nodes(), culprit.node, &Member::node);
    history.degraded_nodes[culprit.node] = {culprit.kind, culprit.description, member.incarnation};
    node_.log(describe_symptom(culprit.node, culprit.description));
    if (culprit.kind == Degradation::slow_link) readmit_cut_suspect(node_.config, culprit.node, history);
    // The run waits for a handover as long as a recovery would take to repeat the work from before the fault.
    const Duration now = node_.get_time();
    const Duration timeout = std::max(min_handover_timeout, now - culprit.duration - acknowledgement_time_);
    handover_deadline_ = handover_deadline_.value_or(is_running ? now + timeout : now);
  }
}

void NodeExcluder::update_exclusions(const HealthEvidence& evidence, RunHistory& history) {
  const Duration run_time = node_.get_run_time().value();
  for (auto& [node, exclusion] : history.degraded_nodes) {
    if (exclusion.end_run_time) continue;
    const std::uint32_t exponent = std::min(history.exclusion_counts[node]++, max_back_off_exponent);
    exclusion.end_run_time = run_time + first_back_off * (1 << exponent);
  }
  std::erase_if(history.degraded_nodes, [&](const auto& entry) {
    const auto& [node, exclusion] = entry;
    // This epoch has begun with the node for lack of others.
    if (!handover_deadline_ && find_rank(member_.get_active_nodes(), node)) return true;
    const auto spare = std::ranges::find(state_.spares, node, &Member::node);
    if (spare == state_.spares.end()) return false;
    if (spare->incarnation != exclusion.incarnation) return true;
    const auto is_obstacle = [&entry](const Symptom& symptom) {
      return symptom.node == entry.first && (symptom.is_confirmed() || symptom.kind == entry.second.kind);
    };
    const bool has_passed = member_.get_children().at(node).subtree.progress.saved_sequence != 0 &&
                            run_time >= exclusion.end_run_time &&
                            std::ranges::none_of(evidence.report.symptoms, is_obstacle);
    if (has_passed) node_.log(node_.describe(node) + " shows no degradation any longer, and may get a rank again");
    return has_passed;
  });
}

std::optional<std::string> NodeExcluder::find_handover_cause() const {
  for (const auto& [node, exclusion] : state_.history.degraded_nodes) {
    if (handover_deadline_ && find_rank(member_.get_active_nodes(), node))
      return describe_symptom(node, exclusion.cause);
  }
  return std::nullopt;
}

void NodeExcluder::handle_tick(const SubtreeState& total) {
  const HealthEvidence evidence = collect_evidence(total);
  request_measurements(evidence, total.progress);
  update_slow_disks(evidence);
  degraded_spares_ = list_degraded_spares(node_.config, evidence);
  stop_obstacle_.clear();
  const std::string late_start = describe_late_start(total);
  if (late_start.empty() && evidence.report.symptoms.empty() && state_.history.degraded_nodes.empty() &&
      state_.degradation_message.empty())
    return;
  EpochState state = state_;
  exclude_culprits(evidence, total.progress.is_all_running, state.history);
  update_exclusions(evidence, state.history);
  state.degradation_message = late_start;
  for (const Symptom& symptom : total.health.symptoms) {
    if (!symptom.is_confirmed() || !stop_obstacle_.empty()) continue;
    if (symptom.kind == Degradation::slow_disk && !evidence.is_checkpoint_overdue) continue;
    state.degradation_message = describe_symptom(symptom.node, symptom.description);
    if (symptom.kind == Degradation::blocked_thread) stop_obstacle_ = state.degradation_message;
  }
  if (state.degradation_message.empty() && !state.history.degraded_nodes.empty()) {
    const auto& [node, exclusion] = *state.history.degraded_nodes.begin();
    state.degradation_message = describe_symptom(node, exclusion.cause);
  }
  if (state.degradation_message.empty() && !degraded_spares_.empty())
    state.degradation_message = describe_symptom(degraded_spares_.begin()->first, degraded_spares_.begin()->second);
  if (state.history.degraded_nodes != state_.history.degraded_nodes ||
      state.degradation_message != state_.degradation_message)
    member_.apply_state(std::move(state));
  const std::optional<std::string> cause = find_handover_cause();
  if (cause && !state_.is_stopping && !member_.get_program().get_node_report().is_final &&
      node_.get_time() >= handover_deadline_)
    member_.fail(Failure::Kind::evacuation, node_.config.id, *cause);
}

}  // namespace reprise::cluster
