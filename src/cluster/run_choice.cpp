#include "cluster/run_choice.hpp"

#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_overwritten_run_count = 64;

StateIdentity get_identity(const ProbeResponses::value_type& entry) {
  StateIdentity identity = entry.second.state.get_identity(entry.first);
  identity.is_current = entry.second.is_current;
  return identity;
}

bool should_overwrite(const AgentConfig& config, const ProbeResponses& responses) {
  if (has_any(responses, &ProbeResponse::is_current) ||
      !has_quorum(create_quorum(config, {}), responses, &ProbeResponse::is_overwrite))
    return false;
  if (!config.has_launcher) return !has_any(responses, &ProbeResponse::is_restart);
  // A launcher restarts an agent whether or not its command has formed an epoch.
  return !has_any(responses, [&](const ProbeResponse& response) {
    return has_command(response.state.history.commands, config.command_id);
  });
}

/// Agents that have been in an epoch cannot have an old disk, so a quorum of them decides alone.
std::vector<StateIdentity> list_deciding_states(const AgentConfig& config, const ProbeResponses& responses) {
  Membership membership;
  for (const auto& [node, response] : responses) {
    if (response.is_current) keep_newer(membership, response.state.history.membership);
  }
  if (has_other_host_list(config, membership)) membership = {};
  const bool has_current_quorum = has_quorum(create_quorum(config, membership), responses, &ProbeResponse::is_current);
  std::vector<StateIdentity> states;
  for (const auto& entry : responses) {
    if (entry.second.is_current || !has_current_quorum) states.push_back(get_identity(entry));
  }
  const auto is_meant = [&](const StateIdentity& state) { return state.run->run_id == config.resumed_run_id; };
  if (!config.resumed_run_id.empty()) std::erase_if(states, std::not_fn(is_meant));
  return states;
}

RunChoice choose_members(const AgentConfig& config, const ProbeResponses& responses) {
  RunChoice choice;
  choice.is_overwrite = should_overwrite(config, responses);
  if (choice.is_overwrite) return choice;
  const RunSelection selection = select_run(list_deciding_states(config, responses), config.nodes.size());
  choice.conflict = selection.conflict;
  const auto get_key = [&](const ProbeResponse& response) {
    const NodeState& state = response.state;
    return std::tuple(has_command(state.history.commands, config.command_id), state.last_epoch, response.is_current,
                      state.rank == 0);
  };
  for (const auto& entry : responses) {
    if (!selection.contains(get_identity(entry))) continue;
    choice.members.insert(&entry.second);
    if (choice.latest == nullptr || get_key(entry.second) > get_key(*choice.latest)) choice.latest = &entry.second;
  }
  return choice;
}

void choose_membership(const AgentConfig& config, const ProbeResponses& responses, RunChoice& run) {
  const bool has_current_node = has_any(responses, &ProbeResponse::is_current);
  const std::uint64_t host_list_hash = hash_host_list(config);
  const auto add_membership = [&](const Membership& membership) {
    if (!has_current_node || membership.host_list_hash == host_list_hash) keep_newer(run.membership, membership);
  };
  for (const auto& [node, response] : responses) {
    if (run.has_member(response)) add_membership(response.state.history.membership);
    if (response.stored_membership.run_id == run.get_run_id()) add_membership(response.stored_membership.membership);
  }
  // The first nodes of a new run may be a quorum of the one that it overwrites.
  const bool is_overwrite_pending = !has_current_node && has_any(responses, &ProbeResponse::is_overwrite) &&
                                    !has_any(responses, &ProbeResponse::is_restart);
  run.needs_all_nodes =
      has_other_host_list(config, run.membership) || (is_overwrite_pending && run.membership.version != 0);
  if (run.needs_all_nodes) run.membership = {};
  run.quorum = create_quorum(config, run.membership);
  const std::size_t node_count = count_nodes(config, run.membership);
  run.has_all_nodes = std::cmp_equal(std::distance(responses.begin(), responses.lower_bound(node_count)), node_count);
}

}  // namespace

RunChoice choose_run(const AgentConfig& config, const ProbeResponses& responses) {
  RunChoice run = choose_members(config, responses);
  choose_membership(config, responses, run);
  return run;
}

bool may_discard_live_run(const AgentConfig& config, const ProbeResponses& responses) {
  const auto has_equal_name = [&](const ProbeResponse& response) {
    return response.state.history.resume_name == config.resume_name;
  };
  const bool is_rewind = !config.resume_name.empty() && has_any(responses, has_equal_name) &&
                         !has_any(responses, &ProbeResponse::is_current) &&
                         !has_any(responses, &ProbeResponse::is_restart);
  const RunChoice run = choose_run(config, responses);
  return (is_rewind || run.is_overwrite) && !run.has_all_nodes &&
         !has_quorum(run.quorum, responses, [](const ProbeResponse& response) { return !response.may_have_survivors; });
}

std::vector<std::string> list_overwritten_runs(const AgentConfig& config, const ProbeResponses& responses) {
  std::vector<std::string> run_ids;
  const auto add_run = [&](const std::string& run_id) {
    if (!run_id.empty() && run_ids.size() < max_overwritten_run_count && std::ranges::count(run_ids, run_id) == 0)
      run_ids.push_back(run_id);
  };
  for (const auto& entry : responses) add_run(entry.second.state.history.run_id);
  std::ranges::for_each(config.overwritten_run_ids, add_run);
  for (const auto& entry : responses) std::ranges::for_each(entry.second.state.history.overwritten_run_ids, add_run);
  return run_ids;
}

}  // namespace reprise::cluster
