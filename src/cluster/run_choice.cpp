#include "cluster/run_choice.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_overwritten_run_count = 64;

StateIdentity get_identity(const ProbeResponses::value_type& entry) {
  StateIdentity identity = entry.second.state.get_identity(entry.first);
  identity.is_current = entry.second.is_current;
  return identity;
}

bool should_overwrite(const AgentConfig& config, const ProbeResponses& responses) {
  if (has_any(responses, &ProbeResponse::is_current) || !has_quorum(config, responses, &ProbeResponse::is_overwrite))
    return false;
  if (!config.has_launcher) return !has_any(responses, &ProbeResponse::is_restart);
  // A launcher restarts an agent whether or not its command has formed an epoch.
  return !has_any(responses, [&](const ProbeResponse& response) {
    return has_command(response.state.history.commands, config.command_id);
  });
}

/// Agents that have been in an epoch cannot have an old disk, so a quorum of them decides alone.
std::vector<StateIdentity> list_deciding_states(const AgentConfig& config, const ProbeResponses& responses) {
  const bool has_current_quorum = has_quorum(config, responses, &ProbeResponse::is_current);
  std::vector<StateIdentity> states;
  for (const auto& entry : responses) {
    if (entry.second.is_current || !has_current_quorum) states.push_back(get_identity(entry));
  }
  const auto is_meant = [&](const StateIdentity& state) { return state.run->run_id == config.resumed_run_id; };
  if (!config.resumed_run_id.empty()) std::erase_if(states, std::not_fn(is_meant));
  return states;
}

}  // namespace

RunChoice choose_run(const AgentConfig& config, const ProbeResponses& responses) {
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

bool may_discard_live_run(const AgentConfig& config, const ProbeResponses& responses) {
  const auto has_equal_name = [&](const ProbeResponse& response) {
    return response.state.history.resume_name == config.resume_name;
  };
  const bool is_rewind = !config.resume_name.empty() && has_any(responses, has_equal_name) &&
                         !has_any(responses, &ProbeResponse::is_current) &&
                         !has_any(responses, &ProbeResponse::is_restart);
  return (is_rewind || should_overwrite(config, responses)) && responses.size() < config.nodes.size() &&
         !has_quorum(config, responses, [](const ProbeResponse& response) { return !response.may_have_survivors; });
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
