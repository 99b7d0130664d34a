#include "cluster/program_config.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "cluster/checkpoint_choice.hpp"

namespace reprise::cluster {

ProgramConfig create_program_config(const Node& node, const std::vector<Member>& active_nodes, const EpochState& state,
                                    std::optional<std::uint32_t> rank) {
  const AgentConfig& agent = node.config;
  ProgramConfig config;
  config.version = get_version();
  config.options = agent.options;
  config.options.node_index = rank.value_or(0);
  config.options.node_count = rank ? active_nodes.size() : 1;
  config.options.are_outputs_synchronous |= state.history.are_outputs_synchronous || config.options.is_sequential;
  config.options.are_launches_synchronous |= state.history.are_launches_synchronous;
  if (state.history.has_single_worker) config.options.worker_count = 1;
  config.is_follower = !rank;
  config.secret = agent.secret;
  config.run_id = node.credentials.run_id;
  config.epoch = state.epoch;
  config.listen_address = agent.get_listen_address(Service::transport);
  config.storage_peers = node.list_storage_peers(rank ? active_nodes : std::vector{Member{agent.id}}, state.history);
  for (const StoragePeer& peer : config.storage_peers)
    config.addresses.push_back(agent.get_address(peer.id, Service::transport));
  config.agent_count = count_nodes(agent, state.history.membership);
  config.is_sharing_verified = state.history.sharing == Sharing::verified;
  config.held_output_position = node.is_output_holder(state.history) ? state.history.output_position : 0;
  config.is_shared_memory_enabled = agent.is_shared_memory_enabled;
  config.is_directory_shared = !agent.shared_directory.empty();
  config.staging_directory = Path(agent.directory) / "staging";
  config.output_location = agent.is_local && agent.output_location == OutputLocation::automatic ? OutputLocation::shared
                                                                                                : agent.output_location;
  config.history_id = state.history.run_id;
  for (const RunCommand& command : state.history.commands) config.command_ids.push_back(command.id);
  config.epoch_token = active_nodes.front().incarnation;
  if (state.checkpoint) config.resume_record = encode_commit_record(get_chosen_record(state));
  if (rank && state.is_provisional()) {
    const Checkpoint& checkpoint = *state.provisional_checkpoint;
    config.resume_record = checkpoint.record;
    config.is_resume_record_provisional = true;
    if (rank == 0 && !checkpoint.has_missing_outputs) config.held_output_position = checkpoint.get_record().id.position;
  }
  if (state.checkpoint && rank == 0) {
    const OutputPosition output = get_chosen_output(state);
    config.checkpoint_filter = {output.is_inexact, output.message_count, output.is_followed};
    config.has_earlier_lines = output.line_count != 0;
  }
  config.has_resume_name = !state.history.resume_name.empty();
  config.can_reject_checkpoint = is_checkpoint_choosable(state);
  config.kept_checkpoint_count = agent.kept_checkpoint_count.value_or(state.history.kept_checkpoint_count);
  config.checkpoint_interval = agent.checkpoint_interval;
  config.is_checkpoint_interval_adaptive = agent.is_checkpoint_interval_adaptive;
  config.run_time_origin = node.get_time() - node.get_run_time().value_or(Duration::zero());
  config.peer_timeout = agent.failure_timeout;
  const RunHistory& history = state.history;
  // A launcher's secret is new for each command, even if an early restart of an agent hides the command's first epoch.
  const std::string invocation = history.run_id + (agent.has_launcher ? agent.secret.substr(0, 8) : "");
  config.invocation_id = XXH3_64bits_withSeed(invocation.data(), invocation.size(), history.first_epoch);
  config.first_epoch = history.first_epoch;
  config.is_changed_program_accepted = agent.is_changed_program_accepted;
  // Before the first checkpoint, unequal machines are refused: only the user knows which results to expect.
  config.is_math_portable = agent.is_math_portable || (state.checkpoint && history.is_math_portable);
  config.output_mark_prefix = fmt::format("reprise-mark-{:016x} ", node.incarnation);
  return config;
}

}  // namespace reprise::cluster
