#include "cluster/culprits.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/replica_placement.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_required_comparison_count = 3;

using HostNames = std::set<std::string_view>;

HostNames list_host_names(const AgentConfig& config, const std::vector<NodeId>& nodes) {
  HostNames hosts;
  for (const NodeId node : nodes) hosts.insert(config.get_node(node).host);
  return hosts;
}

/// Whether the machines with a symptom of `kind` are the exception, and the run gains without them.
bool is_blame_justified(const AgentConfig& config, const HealthEvidence& evidence, Degradation kind) {
  // A spare runs no tasks, so it is no comparison for the faults of programs.
  std::vector<NodeId> nodes = evidence.active_nodes;
  const std::size_t active_machine_count = list_host_names(config, nodes).size();
  nodes.insert(nodes.end(), evidence.spares.begin(), evidence.spares.end());
  const std::size_t machine_count = list_host_names(config, nodes).size();
  const bool is_of_program = kind == Degradation::blocked_thread || kind == Degradation::failing_program;
  HostNames affected_hosts;
  for (const Symptom& symptom : evidence.report.symptoms) {
    if (symptom.kind == kind && std::ranges::count(is_of_program ? evidence.active_nodes : nodes, symptom.node) != 0)
      affected_hosts.insert(config.get_node(symptom.node).host);
  }
  const std::size_t affected_count = affected_hosts.size();
  if (is_of_program) return affected_count == 1 ? machine_count > 1 : 2 * affected_count < active_machine_count;
  if (2 * affected_count >= machine_count) return false;
  // A disk that holds one of the required copies delays the checkpoints even without a rank.
  if (kind == Degradation::slow_disk)
    return evidence.is_checkpoint_overdue && machine_count - affected_count >= storage::replication_factor;
  const std::size_t fast_count = list_host_names(config, evidence.report.fast_link_nodes).size();
  return fast_count > std::min(affected_count, max_required_comparison_count) &&
         (evidence.available_spare_count >= affected_count || !evidence.are_workers_busy ||
          evidence.is_checkpoint_overdue);
}

}  // namespace

std::vector<Symptom> choose_culprits(const AgentConfig& config, const HealthEvidence& evidence) {
  std::map<Degradation, bool> verdicts;
  std::map<std::string_view, Symptom> symptoms_by_host;
  for (const Symptom& symptom : evidence.report.symptoms) {
    if (!symptom.is_confirmed() || std::ranges::count(evidence.active_nodes, symptom.node) == 0) continue;
    if (!verdicts.contains(symptom.kind)) verdicts[symptom.kind] = is_blame_justified(config, evidence, symptom.kind);
    if (verdicts.at(symptom.kind)) symptoms_by_host.emplace(config.get_node(symptom.node).host, symptom);
  }
  // Disks that are one write away from a verdict would delay the next epoch, and then cost another.
  const auto slow_disk =
      std::ranges::find(symptoms_by_host, Degradation::slow_disk, [](const auto& entry) { return entry.second.kind; });
  for (const Symptom& symptom : evidence.report.symptoms) {
    if (slow_disk != symptoms_by_host.end() && symptom.kind == Degradation::slow_disk &&
        symptom.duration >= slow_write_duration)
      symptoms_by_host.emplace(config.get_node(symptom.node).host, slow_disk->second);
  }
  std::vector<Symptom> culprits;
  for (const NodeId node : evidence.active_nodes) {
    const auto entry = symptoms_by_host.find(config.get_node(node).host);
    if (entry != symptoms_by_host.end()) culprits.emplace_back(entry->second).node = node;
  }
  // A fault that follows the program from node to node is not theirs.
  const std::size_t member_count = evidence.active_nodes.size() + evidence.spares.size() + evidence.degraded_count;
  if (2 * (culprits.size() + evidence.degraded_count) > member_count) culprits.clear();
  return culprits;
}

std::map<NodeId, std::string> list_degraded_spares(const AgentConfig& config, const HealthEvidence& evidence) {
  std::map<NodeId, std::string> spares;
  // A spare delays no checkpoint until it has a rank.
  HealthEvidence overdue_evidence = evidence;
  overdue_evidence.is_checkpoint_overdue = true;
  for (const Symptom& symptom : evidence.report.symptoms) {
    if (std::ranges::count(evidence.spares, symptom.node) == 0) continue;
    // One such write would already make it miss the promise of a succession.
    const bool is_slow_write = symptom.kind == Degradation::slow_disk && symptom.duration >= slow_write_duration;
    if (!symptom.is_confirmed() && !is_slow_write && symptom.kind != Degradation::slow_link) continue;
    if (symptom.kind != Degradation::blocked_thread && !is_blame_justified(config, overdue_evidence, symptom.kind))
      continue;
    const char* suspicion =
        is_slow_write ? "its disk takes seconds to save a commit record" : "its link is being tested";
    spares.emplace(symptom.node, symptom.is_confirmed() ? symptom.description : suspicion);
  }
  return spares;
}

std::vector<NodeId> choose_slow_disks(const AgentConfig& config, const HealthEvidence& evidence) {
  if (evidence.report.slow_disk_nodes.empty() || !config.shared_directory.empty()) return {};
  const HostNames slow_hosts = list_host_names(config, evidence.report.slow_disk_nodes);
  std::vector<NodeId> nodes = evidence.active_nodes;
  std::erase_if(nodes, [&](NodeId node) { return !slow_hosts.contains(config.get_node(node).host); });
  if (2 * list_host_names(config, nodes).size() >= list_host_names(config, evidence.active_nodes).size()) return {};
  return nodes;
}

std::map<NodeId, Exclusion> choose_cut_group(const AgentConfig& config, const ProbeResponses& promises) {
  std::map<NodeId, std::vector<NodeId>> groups_by_end;
  for (const auto& [node, promise] : promises) {
    // A node that reaches neither end is on no side.
    if (promise.unreachable_nodes.size() == 1) groups_by_end[promise.unreachable_nodes.front()].push_back(node);
  }
  if (groups_by_end.size() != 2) return {};
  const auto& [end, group] =
      *std::ranges::min_element(groups_by_end, {}, [](const auto& entry) { return entry.second.size(); });
  if (list_host_names(config, group).size() < 2) return {};
  std::map<NodeId, Exclusion> exclusions;
  for (const NodeId node : group) {
    exclusions[node] = {Degradation::cut,
                        fmt::format("it is one of {} nodes that cannot reach node {}", group.size(), end),
                        promises.at(node).incarnation, std::nullopt, end};
  }
  return exclusions;
}

}  // namespace reprise::cluster
