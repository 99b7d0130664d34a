#include "cluster/end_notifier.hpp"

#include <map>
#include <set>

#include "cluster/codec.hpp"
#include "cluster/peers.hpp"

namespace reprise::cluster {
namespace {

/// After a cut, a new connection does not wait for TCP's backoff.
constexpr Duration attempt_duration = std::chrono::seconds(2);

/// Whether `node` can only be continuing the command of `end`.
bool is_in_command(const Node& node, const CommandEnd& end) {
  if (end.epoch < node.state.last_epoch) return false;
  if (node.is_current) return end.command_id == node.command_id;
  // Without these options, an agent that has restarted with a checkpoint cannot begin a new command.
  return !node.config.is_resume && !node.config.is_overwrite && node.state.checkpoint &&
         has_command(node.state.history.commands, end.command_id);
}

/// Whether the new agent of `node` repeats the command of `notice`. The first node of a new command may look the same.
bool is_command_repeated(const Node& node, const EndNotice& notice) {
  const AgentConfig& config = node.config;
  if (node.is_current || config.is_overwrite || notice.end.epoch < node.state.last_epoch) return false;
  if (config.is_resume && !(notice.is_success && config.resume_name.empty())) return false;
  return has_command(node.state.history.commands, notice.end.command_id) && !node.state.has_command_ended()
             ? node.state.command_hash == config.get_repeat_hash()
             : notice.start_hash == node.hash_start();
}

}  // namespace

// An agent that exited before each sender had reached it would leave the others calling until their timeout.
bool EndNoticeReceiver::handle_notice(const EndNotice& notice, bool may_have_quorum) {
  const bool is_own_command = is_in_command(node_, notice.end);
  const bool is_certain = is_own_command && !notice.is_unconfirmed;
  if (!is_own_command && !is_command_repeated(node_, notice)) return false;
  if (!is_certain && may_have_quorum) {
    first_notice_time_.reset();
    return false;
  }
  senders_.insert(notice.sender);
  if (!first_notice_time_) first_notice_time_ = node_.get_time();
  return (is_certain && senders_ == notice.senders) || node_.get_time() - *first_notice_time_ >= ended_run_timeout;
}

void notify_absent_nodes(Platform& platform, const AgentConfig& config, const EndNotice& notice,
                         const std::function<bool()>& is_obsolete) {
  Clock& clock = platform.get_clock();
  const Duration end_time = clock.get_time() + config.rejoin_timeout.value_or(default_rejoin_timeout);
  AgentConfig addresses = config;
  addresses.added_nodes = notice.added_nodes;
  Credentials credentials = create_credentials(config);
  credentials.node_index = any_node;
  EndNotice message = notice;
  message.sender = config.id;
  message.absent_nodes.clear();
  message.added_nodes.clear();
  std::set<NodeId> pending_nodes(notice.absent_nodes.begin(), notice.absent_nodes.end());
  // A refusal means that their agents have exited. Any other machine may be about to start its agent.
  std::set<NodeId> reached_nodes = config.is_task_of_step ? pending_nodes : std::set<NodeId>();
  while (!pending_nodes.empty() && clock.get_time() < end_time && !is_obsolete()) {
    Endpoint endpoint(platform, credentials);
    std::map<ConnectionId, NodeId> nodes;
    for (const NodeId node : pending_nodes) {
      const ConnectionId connection = endpoint.connect(addresses.get_address(node, Service::agent), node);
      endpoint.send(connection, encode(Message(message)));
      nodes[connection] = node;
    }
    const Duration deadline = clock.get_time() + attempt_duration;
    for (Duration now = clock.get_time(); now < deadline && !pending_nodes.empty(); now = clock.get_time()) {
      const auto event = endpoint.receive(deadline - now);
      if (!event) continue;
      const NodeId node = nodes.at(event->connection);
      if (event->kind == ConnectionEvent::Kind::opened) reached_nodes.insert(node);
      if (event->error == std::errc::connection_refused && reached_nodes.contains(node)) pending_nodes.erase(node);
    }
  }
}

}  // namespace reprise::cluster
