#include "checkpoint/run_identity.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace reprise {
namespace {

constexpr std::size_t max_listed_holder_count = 8;
/// A state without a node count is taken to come from a run of at least this many nodes.
constexpr std::uint32_t min_assumed_node_count = 3;

/// The id of the command that ran `epoch`, or an empty string if `commands` begin later.
std::string find_command_id(const RunCommands& commands, std::uint64_t epoch) {
  const auto next = std::ranges::upper_bound(commands, epoch, {}, &RunCommand::first_epoch);
  return next == commands.begin() ? "" : std::prev(next)->id;
}

/// One lineage of one run, and the nodes whose state belongs to no other.
struct Candidate {
  StateIdentity state;
  std::set<std::uint32_t> holders{};
  bool is_current = false;
  bool has_node_count = false;  ///< Its last command had as many nodes as the present one.

  /// A quorum saves each epoch before its first checkpoint, so fewer holders are left over from an earlier run.
  [[nodiscard]] bool has_quorum() const {
    const std::uint32_t node_count =
        state.run->node_count != 0 ? state.run->node_count : std::max(*holders.rbegin() + 1, min_assumed_node_count);
    return 2 * holders.size() + holders.count(0) > node_count;
  }

  [[nodiscard]] std::string describe() const {
    std::vector<std::string> names;
    for (const std::uint32_t node : holders) {
      if (names.size() > max_listed_holder_count) break;
      names.push_back(names.size() < max_listed_holder_count ? fmt::format("node-{}", node) : "...");
    }
    return fmt::format("run {} in epoch {} ({})", state.run->run_id, state.last_epoch, fmt::join(names, ", "));
  }
};

std::vector<Candidate> list_candidates(std::span<const StateIdentity> states, std::uint32_t node_count) {
  std::vector<StateIdentity> sorted_states;
  std::ranges::copy_if(states, std::back_inserter(sorted_states),
                       [](const StateIdentity& state) { return !state.run->run_id.empty(); });
  std::ranges::stable_sort(sorted_states, std::greater(), [](const StateIdentity& state) {
    return std::pair(state.lineage != nullptr ? state.lineage->epoch + 1 : 0, state.last_epoch);
  });
  std::vector<Candidate> candidates;
  for (const StateIdentity& state : sorted_states) {
    const auto is_match = [&](const Candidate& candidate) { return is_same_run(candidate.state, state); };
    auto candidate = std::ranges::find_if(candidates, is_match);
    if (candidate == candidates.end()) candidate = candidates.insert(candidate, Candidate{state});
    // A state from before a fork belongs to both lineages.
    if (std::ranges::count_if(candidates, is_match) > 1) continue;
    candidate->holders.insert(state.node);
    candidate->has_node_count = node_count != 0 && candidate->state.run->node_count == node_count;
    candidate->is_current |= state.is_current;
  }
  return candidates;
}

/// Whether the disks show that `other` is not the run that is meant.
bool has_evidence_against(const Candidate& candidate, const Candidate& other) {
  const RunIdentity& run = *candidate.state.run;
  const RunIdentity& other_run = *other.state.run;
  // A backup of the overwritten run may have been restored on most nodes.
  if (run.has_overwritten(other_run.run_id))
    return candidate.has_quorum() || !other.has_quorum() || other.state.lineage == nullptr ||
           candidate.holders.size() >= other.holders.size();
  if (other_run.has_overwritten(run.run_id)) return false;
  // One disk is a quorum of a small run, but any one disk may be an old one.
  if (candidate.state.lineage != nullptr && other.state.lineage != nullptr && run.run_id != other_run.run_id &&
      (candidate.holders.size() == 1 || other.holders.size() == 1)) {
    // Version 0.4.0 leaves such disks too if it overwrites a larger run with one node.
    const auto has_only_node_zero = [](const Candidate& side) { return side.holders == std::set<std::uint32_t>{0}; };
    if (run.node_count == 0 && other_run.node_count == 0 && candidate.holders.size() != other.holders.size() &&
        (has_only_node_zero(candidate) || has_only_node_zero(other)))
      return false;
    const auto get_key = [](const Candidate& side) { return std::pair(side.holders.size() > 1, side.has_node_count); };
    if (get_key(candidate) != get_key(other)) return get_key(candidate) > get_key(other);
  }
  if (candidate.has_quorum() != other.has_quorum()) return candidate.has_quorum();
  if (other.state.lineage == nullptr) {
    return candidate.state.lineage != nullptr ||
           std::tie(candidate.state.last_epoch, run.run_id) > std::tie(other.state.last_epoch, other_run.run_id);
  }
  // Version 0.4.0 recorded no overwritten run, and cleared only the directories of the new run's nodes.
  return run.node_count == 0 && other_run.node_count == 0 && run.run_id != other_run.run_id &&
         candidate.state.lineage != nullptr && candidate.has_quorum() && candidate.holders.contains(0);
}

bool is_preferred(const Candidate& first, const Candidate& second) {
  return has_evidence_against(first, second) ||
         (!has_evidence_against(second, first) && first.is_current && !second.is_current);
}

}  // namespace

void append_command(RunCommands& commands, RunCommand command) {
  if (commands.size() == max_command_count) commands.erase(commands.begin());
  commands.push_back(std::move(command));
}

bool has_command(const RunCommands& commands, const std::string& id) {
  return std::ranges::count(commands, id, &RunCommand::id) != 0;
}

bool is_same_lineage(const Lineage& lineage, const Lineage& other) {
  const Lineage& older = lineage.epoch < other.epoch ? lineage : other;
  const Lineage& newer = lineage.epoch < other.epoch ? other : lineage;
  const bool is_forgotten = newer.commands.size() == max_command_count && older.epoch < newer.commands[0].first_epoch;
  return is_forgotten || find_command_id(older.commands, older.epoch) == find_command_id(newer.commands, older.epoch);
}

bool RunIdentity::has_overwritten(const std::string& other_run_id) const {
  return std::ranges::count(overwritten_run_ids, other_run_id) != 0;
}

bool is_same_run(const StateIdentity& state, const StateIdentity& other) {
  return state.run->run_id == other.run->run_id &&
         (state.lineage == nullptr || other.lineage == nullptr || is_same_lineage(*state.lineage, *other.lineage));
}

RunSelection select_run(std::span<const StateIdentity> states, std::uint32_t node_count) {
  const std::vector<Candidate> candidates = list_candidates(states, node_count);
  if (candidates.empty()) return {};
  const Candidate* best = candidates.data();
  for (const Candidate& candidate : candidates) {
    if (is_preferred(candidate, *best)) best = &candidate;
  }
  for (const Candidate& other : candidates) {
    if (&other == best || is_preferred(*best, other)) continue;
    return {std::nullopt, fmt::format("the node directories hold both {} and {}; move those of the run that is not "
                                      "meant out of the run directory",
                                      best->describe(), other.describe())};
  }
  return {best->state, ""};
}

}  // namespace reprise
