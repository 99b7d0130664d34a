#include "cluster/shutdown.hpp"

#include <fmt/format.h>

#include "cluster/checkpoint_choice.hpp"

namespace reprise::cluster {
namespace {

/// Each is on another machine, since the coordinator's may be gone when an absent node returns.
constexpr std::size_t max_notice_sender_count = 3;

}  // namespace

Shutdown::Shutdown(Node& node, Outcome outcome, const Route& route)
    : node_(node),
      outcome_(std::move(outcome)),
      source_(route.source),
      pending_outcome_acks_(route.members.begin(), route.members.end()) {
  // Every neighbour needs the outcome, or it would take this agent's exit for a failure.
  std::vector<NodeId> peers = route.children;
  if (route.parent) peers.push_back(*route.parent);
  std::erase(peers, source_);
  for (NodeId peer = 0; !source_ && peer < node.config.get_node_count(); ++peer) {
    if (peer != node.config.id && !pending_outcome_acks_.contains(peer)) peers.push_back(peer);
  }
  send_outcome(peers);
  pending_outcome_acks_.erase(node.config.id);
  if (source_ == route.parent) awaited_children_ = {route.children.begin(), route.children.end()};
  record_outcome();
}

void Shutdown::report_incomplete_outputs() {
  const AgentConfig& config = node_.config;
  const RunHistory& history = node_.state.history;
  const NodeId coordinator = outcome_.rank_zero_id;
  if (outcome_.exit_status != 0 || !node_.is_current) return;
  if (node_.state.checkpoint && node_.state.checkpoint->has_missing_outputs) return;  // The coordinator has warned.
  for (const auto& [node, outputs] : history.needed_disks) {
    if (config.id == coordinator) node_.log(fmt::format("warning: only {} has {}", node_.describe(node), outputs));
  }
  if (!history.has_separate_outputs(config)) return;
  for (const NodeId node : history.former_coordinators) {
    // A launcher also hears of the machines that have left.
    if (config.id != (config.has_launcher ? coordinator : node) ||
        config.get_node(node).host == config.get_node(coordinator).host || history.needed_disks.contains(node))
      continue;
    node_.log(fmt::format("the output files on {} are incomplete; the complete ones are on {}", node_.describe(node),
                          node_.describe(coordinator)));
  }
}

void Shutdown::record_outcome() {
  node_.standbys.clear();
  const bool is_refused = outcome_.is_mismatch && node_.is_current;
  if (is_refused) node_.state.history.argument_hash.reset();
  if (record_program_end(outcome_, node_.state) || is_refused) node_.save_state();
  report_incomplete_outputs();
  node_.host.emit_event(outcome_);
  if (node_.config.has_launcher || !node_.is_current) return;
  if (!outcome_.run_id.empty()) node_.state.command_end = {node_.command_id, outcome_.epoch};
  // After a completed run, a longer run that resumes from its last checkpoint prints different lines.
  if (outcome_.exit_status == 0) node_.state.printed_line_count = 0;
  if (outcome_.exit_status == 0) {
    node_.state.failed_run_lines = {};
  } else if (node_.printed_lines.has_new_lines()) {
    node_.state.failed_run_lines = node_.printed_lines.get_last_lines(!outcome_.is_stopped);
  }
  node_.save_state();
}

void Shutdown::send_outcome(const std::vector<NodeId>& peers) {
  node_.peers.send(peers, outcome_);
  recipients_.insert(peers.begin(), peers.end());
}

void Shutdown::handle_message(NodeId peer, const Message& message) {
  if (std::holds_alternative<Join>(message) || std::holds_alternative<Probe>(message)) send_outcome({peer});
  if (const auto* outcome = std::get_if<Outcome>(&message))
    node_.peers.send(peer, outcome->epoch < outcome_.epoch ? OutcomeAck{} : acknowledgement_);
  if (const auto* release = std::get_if<OutcomeRelease>(&message)) {
    is_released_ = true;
    is_unconfirmed_ = release->is_unconfirmed;
    end_notice_ = release->end_notice;
  }
  if (const auto* acknowledgement = std::get_if<OutcomeAck>(&message)) {
    awaited_children_.erase(peer);
    pending_outcome_acks_.erase(peer);
    for (const NodeId node : acknowledgement->nodes) {
      pending_outcome_acks_.erase(node);
      acknowledgement_.nodes.insert(node);
    }
  }
}

void Shutdown::handle_lost_peer(NodeId peer) {
  awaited_children_.erase(peer);
  if (recipients_.erase(peer) != 0) pending_outcome_acks_.erase(peer);
}

bool Shutdown::process_events() {
  const Duration elapsed_time = node_.get_time() - start_time_;
  const Duration timeout = node_.config.failure_timeout;
  if (!is_tree_finished_ && (awaited_children_.empty() || elapsed_time >= timeout / 4)) {
    is_tree_finished_ = true;
    if (source_) node_.peers.send(*source_, acknowledgement_);
    send_outcome({pending_outcome_acks_.begin(), pending_outcome_acks_.end()});
  }
  if (source_ ? elapsed_time >= 2 * timeout : elapsed_time >= timeout || pending_outcome_acks_.empty())
    is_released_ = true;
  if (!is_released_) return false;
  if (!source_) {
    is_unconfirmed_ = !node_.get_quorum().is_reached_by(acknowledgement_.nodes);
    end_notice_ = create_end_notice();
  }
  node_.peers.send({recipients_.begin(), recipients_.end()},
                   OutcomeRelease{outcome_.epoch, is_unconfirmed_, end_notice_});
  return true;
}

// The agents of a launcher exit with it.
std::optional<EndNotice> Shutdown::create_end_notice() const {
  const AgentConfig& config = node_.config;
  if (config.has_launcher || !node_.is_current || outcome_.run_id.empty()) return std::nullopt;
  EndNotice notice{
      node_.state.command_end, outcome_.exit_status == 0, is_unconfirmed_, node_.hash_start(), {config.id}};
  notice.added_nodes = config.added_nodes;
  std::set<std::string> hosts{config.get_node(config.id).host};
  for (NodeId node = config.get_node_count(); node-- > 0;) {
    if (!acknowledgement_.nodes.contains(node)) {
      notice.absent_nodes.push_back(node);
    } else if (notice.senders.size() < max_notice_sender_count && hosts.insert(config.get_node(node).host).second) {
      notice.senders.insert(node);
    }
  }
  return notice.absent_nodes.empty() ? std::nullopt : std::optional(std::move(notice));
}

Outcome Shutdown::get_outcome() const {
  Outcome outcome = outcome_;
  if (end_notice_ && end_notice_->senders.contains(node_.config.id)) outcome.end_notice = end_notice_;
  outcome.is_unconfirmed = outcome.exit_status == 0 && is_unconfirmed_;
  // A launcher sees the start of a later epoch itself.
  if (!outcome.is_unconfirmed || node_.config.has_launcher) return outcome;
  outcome.exit_status = stopped_exit_status;
  outcome.is_stopped = true;
  outcome.message =
      "the program has finished, but most nodes have not confirmed that, and may be repeating its work; their exit "
      "status is that of the run";
  return outcome;
}

}  // namespace reprise::cluster
