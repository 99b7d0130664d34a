#include "cluster/epoch_search.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "checkpoint/agent_state_file.hpp"
#include "cluster/codec.hpp"
#include "cluster/member_tree.hpp"
#include "cluster/shared_options.hpp"

namespace reprise::cluster {
namespace {

/// Nodes below this id hold elections even while a candidate without a quorum probes them, since they may reach more.
constexpr NodeId independent_candidate_count = 5;
/// A node without a state adds nothing to an election, and its probes would delay a coordinator that is only busy.
constexpr Duration added_node_election_delay = std::chrono::minutes(1);

/// The root of a Succession plans at most one epoch in all its attempts, so one promise serves for all of them.
bool is_same_succession(const SuccessionRequest& request, const SuccessionRequest& other) {
  return request.epoch == other.epoch && request.active_nodes[0] == other.active_nodes[0];
}

/// Whether `state` records an end after which the run of `node` does not go on without a new command.
bool is_end_recorded(const Node& node, const NodeState& state) {
  if (state.history.run_id != node.state.history.run_id || state.last_epoch < node.state.last_epoch) return false;
  const bool has_program_ended = state.history.end_epoch >= node.state.last_epoch;
  if (node.is_current) return has_program_ended || state.has_command_ended();
  // The nodes of a new command may start in any order.
  if (!node.state.checkpoint || node.config.is_overwrite || !state.has_command_ended()) return false;
  return !node.config.is_resume || (node.is_repeated_command && node.config.resume_name.empty() && has_program_ended &&
                                    state.history.end_exit_status == 0);
}

/// Whether the state of `node`, of `peer` or in the shared directory records the end. That of `peer` is visible only if
/// the nodes share the run directory.
bool has_recorded_end(const Node& node, NodeId peer) {
  Disk& disk = node.platform.get_disk();
  const auto is_evidence = [&](const std::optional<std::string>& body) {
    return body && is_end_recorded(node, decode<NodeState>(*body));
  };
  try {
    const AgentConfig& config = node.config;
    return (!node.is_current && is_end_recorded(node, node.state)) ||
           (!config.shared_directory.empty() &&
            is_evidence(storage::read_shared_state_file(disk, config.shared_directory))) ||
           is_evidence(storage::read_node_state_file(
               disk, Path(config.directory).parent_path() / fmt::format("node-{}", peer)));
  } catch (const std::exception&) {
    return false;
  }
}

/// Whether the unrequested `redirect` applies to `node`. The user may have started another run on the removed machines.
bool is_node_of_run(const Node& node, const Redirect& redirect) {
  if (node.config.is_overwrite && !node.is_current && !node.is_repeated_command) return false;
  const std::string& run_id = node.state.history.run_id;
  return run_id.empty() ? redirect.argument_hash == node.config.argument_hash : redirect.run_id == run_id;
}

/// Whether `node` is one of possibly hundreds that a resize starts, and has not been in an epoch yet.
bool is_added_by_launcher(const Node& node) {
  return node.config.has_launcher && node.config.id >= node.config.nodes.size() && node.state.last_epoch == 0;
}

/// The ends of the link of `failure`, if that may be one of many between two groups of machines.
std::vector<NodeId> list_link_ends(const AgentConfig& config, const std::optional<Failure>& failure) {
  constexpr std::size_t min_machine_count = 5;  // Two on each side, and the candidate.
  if (!failure || failure->kind != Failure::Kind::link_silent || !failure->reporter || config.is_local ||
      config.list_storage_peers().front().machine_count < min_machine_count)
    return {};
  return {*failure->reporter, failure->suspect};
}

}  // namespace

EpochSearch::EpochSearch(Node& node) : node_(node) {
  expected_nodes_ = quorum_.list_voters();
  // A resume does not wait for node 0 if that has been removed.
  const bool is_first_voter = config_.is_resume && !config_.is_restart && expected_nodes_.contains(config_.id) &&
                              *expected_nodes_.begin() == config_.id;
  if (config_.id != 0 && !is_first_voter) postpone_election(config_.failure_timeout);
  if (is_added_by_launcher(node)) postpone_election(added_node_election_delay);
  // In a tree of one level, node 0 is connected to all agents anyway.
  if (config_.target_active_count <= tree_fan_out + 1 || config_.id >= config_.nodes.size()) return;
  SuccessionRequest request = plan_first_succession(config_);
  if (!can_promise(request, config_.id, create_response())) return;
  first_parent_ = find_parent(request.active_nodes, find_rank(request.active_nodes, config_.id));
  if (first_parent_) return;
  request.active_nodes[0].incarnation = node.incarnation;
  handle_succession_request(config_.id, request);
}

EpochSearch::EpochSearch(Node& node, const EpochEnd& end)
    : node_(node),
      failure_(end.failure),
      former_neighbours_(end.neighbours),
      expected_nodes_(end.active_nodes.begin(), end.active_nodes.end()),
      coordinator_id_(end.active_nodes.at(0)) {
  for (const auto& [neighbour, tick_count] : end.neighbours) {
    if (tick_count > node.timeout.get_tick_count() / 2) silent_neighbours_.push_back(neighbour);
  }
  const std::uint32_t order = node.state.rank.value_or(config_.get_node_count());
  election_time_ += get_election_delay(order);
  // Below a second failed node, a SuccessionRequest arrives only with its next attempt.
  if (order > tree_fan_out) election_time_ += node.timeout.get_duration();
  // Ranks 1 and 2 replace a coordinator that suspects its own network.
  if (order == 0 && end.failure.kind == Failure::Kind::node_silent && end.failure.suspect == config_.id)
    postpone_election(2 * config_.failure_timeout);
  if (!end.request) return;
  // With this agent's answer, a restarted node would claim the requested epoch in etcd, which ends that epoch.
  promised_peer_ = end.request->active_nodes[0].node;
  promise_expiry_time_ = start_time_ + config_.get_heartbeat_interval();
  postpone_election(config_.get_heartbeat_interval());
  node.peers.send(promised_peer_, *end.request);
}

Duration EpochSearch::get_election_delay(std::uint32_t order) const {
  const Duration interval = config_.get_heartbeat_interval();
  if (order == 0) return {};
  return std::bit_width(order) * interval + Duration(node_.generate_random_number() % (interval.count() / 4 + 1));
}

void EpochSearch::postpone_election(Duration delay) {
  election_time_ = std::max(election_time_, node_.get_time() + delay + get_election_delay(config_.id + 1));
}

ProbeResponse EpochSearch::create_response() const {
  return {node_.incarnation, node_.is_current, config_.is_resume, node_.is_restart, node_.state,
          node_.get_metadata_store_config(), node_.is_metadata_store_member_running(), failure_, silent_neighbours_,
          list_shared_options(config_), node_.get_run_time(), config_.is_overwrite,
          !node_.state.location.empty() && node_.state.location != config_.get_location(), node_.command_id,
          config_.resume_name,
          node_.is_repeated_command && !node_.is_current && node_.state.checkpoint && !node_.state.has_command_ended(),
          // The other nodes of this machine may have saved states since this agent has started.
          node_.is_current && node_.state_scope == StateScope::machine ? StateScope::node : node_.state_scope,
          config_.shared_argument_hash, node_.coordinator_epoch, config_.failure_domain, node_.stored_membership,
          node_.exits, node_.health.list_unreachable_nodes()};
}

std::vector<NodeId> EpochSearch::get_present_nodes() const {
  return election_ ? election_->get_present_nodes() : std::vector(expected_nodes_.begin(), expected_nodes_.end());
}

void EpochSearch::handle_message(NodeId peer, const Message& message) {
  if (refusing_nodes_.erase(peer) != 0) refusal_time_.reset();
  if (const auto* redirect = std::get_if<Redirect>(&message)) return handle_redirect(*redirect);
  if (const auto* probe = std::get_if<Probe>(&message)) return handle_probe(peer, *probe);
  if (const auto* prepare = std::get_if<Prepare>(&message)) return handle_prepare(peer, *prepare);
  if (const auto* request = std::get_if<SuccessionRequest>(&message)) return handle_succession_request(peer, *request);
  if (const auto* ack = std::get_if<JoinAck>(&message); ack != nullptr && ack->incarnation == node_.incarnation) {
    // The elections of many joining agents would open a connection between each pair of nodes.
    coordinator_id_ = peer;
    ack_expiry_time_ = node_.get_time() + config_.failure_timeout / 2;
    postpone_election(config_.failure_timeout);
  }
  const auto* delay = std::get_if<PromiseDelay>(&message);
  if (delay != nullptr && peer == promised_peer_ && delay->epoch == node_.state.promised_epoch) extend_promise();
  if (succession_) succession_->handle_message(peer, message);
  if (election_) election_->handle_message(peer, message);
}

void EpochSearch::handle_lost_peer(const Peers::Delivery& loss) {
  if (election_) election_->handle_lost_peer(loss);
  if (loss.is_refused) refusing_nodes_.insert(loss.peer);
  if (!refusal_time_ && quorum_.is_reached_by(refusing_nodes_)) refusal_time_ = node_.get_time();
  if (!first_refusal_time_) first_refusal_time_ = refusal_time_;
  if (succession_) succession_->handle_lost_peer(loss.peer);
  // The probes of an election show whether the run has ended during the pause.
  if (loss.is_refused && was_paused()) election_time_ = node_.get_time();
}

void EpochSearch::handle_tick() {
  if (election_) election_->handle_tick();
  if (succession_) succession_->handle_tick();
  if (promise_version_ && !promised_request_) {
    node_.peers.send(promised_peer_, PromiseDelay{node_.state.promised_epoch});
    extend_promise();
  }
  if (refusal_time_ && (failure_ || !config_.has_launcher)) {
    const NodeId peer = *std::next(refusing_nodes_.begin(), witness_index_++ % refusing_nodes_.size());
    is_end_recorded_ |= has_recorded_end(node_, peer);
  }
  send_join();
}

void EpochSearch::send_join() {
  if (!node_.state_file.get_error().empty() || node_.get_time() < std::max(promise_expiry_time_, probe_expiry_time_))
    return;
  const Duration search_time = node_.get_time() - start_time_;
  const Join join{node_.incarnation,
                  node_.state.promised_epoch,
                  node_.is_run_in_progress(),
                  node_.state.command_end,
                  config_.shared_argument_hash,
                  config_.failure_domain,
                  config_.get_node(config_.id),
                  node_.is_current,
                  node_.get_overwritten_run_id()};
  if (first_parent_ && !join.is_in_progress && search_time < config_.failure_timeout * 3 / 4)
    return node_.peers.send(*first_parent_, join);
  std::set<NodeId> targets{coordinator_id_};
  // During a rolling restart, an adjacent node is the likeliest to be up.
  const std::size_t node_count = config_.get_node_count();
  if (node_.state.last_epoch != 0 && !config_.is_resume && !join.is_in_progress) {
    for (const std::size_t distance : {std::size_t{1}, node_count - 1})
      targets.insert((config_.id + distance) % node_count);
  }
  const bool may_miss_coordinator = !is_added_by_launcher(node_) || refusing_nodes_.contains(coordinator_id_);
  if ((config_.is_restart && may_miss_coordinator) || search_time > config_.failure_timeout / 2)
    targets.insert(node_.generate_random_number() % node_count);
  if (node_.get_time() < ack_expiry_time_) targets = {coordinator_id_};
  targets.erase(config_.id);
  node_.peers.send({targets.begin(), targets.end()}, join);
}

void EpochSearch::handle_redirect(const Redirect& redirect) {
  if (!redirect.run_id.empty() && !is_node_of_run(node_, redirect)) return;
  node_.learn_addresses(redirect.added_nodes);
  if (redirect.coordinator == config_.id || (election_ && !election_->is_probing())) return;
  if (succession_ && !succession_->is_root()) return;
  const bool is_new = election_ || succession_ || first_parent_ || coordinator_id_ != redirect.coordinator;
  if (succession_) promise_expiry_time_ = {};
  probe_expiry_time_ = {};
  succession_.reset();
  election_.reset();
  first_parent_.reset();
  coordinator_id_ = redirect.coordinator;
  if (!is_new) return;
  // If this coordinator cannot be reached, the next election follows after the delay.
  postpone_election(config_.failure_timeout);
  send_join();
}

void EpochSearch::handle_probe(NodeId peer, const Probe& probe) {
  if (peer != promised_peer_ && node_.get_time() < promise_expiry_time_) return;
  if (election_ && peer != config_.id) {
    if (!election_->is_probing()) return;
    if (config_.id < peer && election_->is_viable()) return election_->send_probe(peer);
    const bool should_yield = probe.is_viable || (peer < config_.id && config_.id >= independent_candidate_count);
    if (should_yield) election_.reset();
  }
  if (probe.is_viable || config_.id >= independent_candidate_count) postpone_election(config_.failure_timeout);
  if (peer != config_.id) probe_expiry_time_ = node_.get_time() + config_.failure_timeout * 3 / 4;
  node_.check_metadata_store_member();
  node_.health.test_reachability(probe.link_ends);
  if (node_.state_file.get_error().empty()) node_.peers.send(peer, create_response());
}

void EpochSearch::handle_prepare(NodeId peer, const Prepare& prepare) {
  if (prepare.epoch <= node_.state.promised_epoch) return node_.peers.send(peer, Promise{prepare.epoch, {}});
  if (peer != config_.id) election_.reset();
  succession_.reset();
  promised_request_.reset();
  promise_epoch(prepare.epoch, peer);
}

void EpochSearch::handle_succession_request(NodeId peer, const SuccessionRequest& request) {
  if (promised_request_ && is_same_succession(request, *promised_request_)) {
    if (request.attempt <= promised_request_->attempt) return;
  } else if (!can_promise(request, config_.id, create_response()) ||
             (request.failure && node_.can_refute_failure(*request.failure))) {
    return node_.peers.send(peer, SubtreePromise{request.epoch, request.attempt, true});
  }
  election_.reset();
  promised_request_ = request;
  succession_.emplace(node_, request, former_neighbours_);
  promise_epoch(request.epoch, request.active_nodes[0].node);
}

void EpochSearch::promise_epoch(std::uint64_t epoch, NodeId candidate) {
  node_.state.promised_epoch = epoch;
  promised_peer_ = candidate;
  promise_version_ = node_.save_state();
  extend_promise();
}

void EpochSearch::extend_promise() {
  promise_expiry_time_ = node_.get_time() + config_.failure_timeout;
  postpone_election(config_.failure_timeout);
}

// A promise is sent once it is durable, so that no two starts of the program have the same epoch.
void EpochSearch::send_promise() {
  if (!promise_version_) return;
  const bool is_saved = node_.state_file.is_saved(*promise_version_);
  if (!is_saved && node_.state_file.get_error().empty()) return;
  promise_version_.reset();
  const auto response = is_saved ? std::optional(create_response()) : std::nullopt;
  if (succession_) succession_->handle_own_promise(response);
  if (!promised_request_) node_.peers.send(promised_peer_, Promise{node_.state.promised_epoch, response});
}

std::optional<EpochPlan> EpochSearch::advance_succession() {
  auto plan = succession_->process_events(start_time_);
  if (!succession_->is_finished()) return std::nullopt;
  const bool has_failed = succession_->is_root() && !plan;
  const auto next_request = has_failed ? succession_->find_next_attempt() : std::nullopt;
  succession_.reset();
  if (has_failed) election_time_ = node_.get_time();
  if (next_request) handle_succession_request(config_.id, *next_request);
  return plan;
}

bool EpochSearch::was_paused() const {
  return failure_ && node_.pause_end_time && *node_.pause_end_time > start_time_ - config_.failure_timeout;
}

// An agent that has seen the others' connections close waits for their restart instead.
bool EpochSearch::has_missed_outcome() const {
  if (!failure_ || !refusal_time_ || !election_ || election_->has_restarted_node()) return false;
  const bool was_isolated = was_paused() || failure_->kind == Failure::Kind::node_silent ||
                            first_refusal_time_ > start_time_ + config_.failure_timeout;
  return node_.host.is_termination_requested() || is_end_recorded_ ||
         (was_isolated && node_.get_time() - *refusal_time_ >= config_.rejoin_timeout.value_or(default_rejoin_timeout));
}

std::optional<std::string> EpochSearch::find_late_start() const {
  if (failure_ || config_.has_launcher || !refusal_time_) return std::nullopt;
  const Duration wait_time = node_.get_time() - *refusal_time_;
  if (is_end_recorded_ && wait_time >= ended_run_timeout)
    return "stopped, because the run has ended; to continue it, start all nodes with --resume";
  if ((node_.is_repeated_command || config_.rejoin_timeout) &&
      wait_time >= config_.rejoin_timeout.value_or(default_rejoin_timeout)) {
    return "stopped, because the machines of most other nodes have run no agent within --rejoin-timeout; if the run "
           "has not finished, pass --resume to continue";
  }
  return std::nullopt;
}

std::optional<EpochPlan> EpochSearch::advance_election() {
  const NodeState& state = node_.state;
  if (!election_ && node_.get_time() >= election_time_) {
    const std::uint64_t failed_epoch = state.rank || state.last_epoch == 0 ? state.last_epoch : state.last_epoch - 1;
    election_.emplace(node_,
                      Probe{failed_epoch, true, state.command_end, node_.is_current ? state.history.run_id : "",
                            list_link_ends(config_, failure_)},
                      expected_nodes_, start_time_);
  }
  if (!election_) return std::nullopt;
  // An Outcome also reaches the other survivors, to which a SIGTERM of this node does not apply.
  if (!config_.has_launcher && (is_end_recorded_ || !node_.host.is_termination_requested()) && has_missed_outcome())
    return Outcome{state.last_epoch, stopped_exit_status, true, missed_outcome_message, {}, {}};
  auto plan = election_->process_events();
  if (!plan && election_->is_lost()) {
    election_.reset();
    election_time_ = node_.get_time();
    postpone_election(config_.get_heartbeat_interval());
  }
  return plan;
}

std::optional<Outcome> EpochSearch::process_events() {
  send_promise();
  const std::optional<EpochPlan> plan = succession_ ? advance_succession() : advance_election();
  if (!plan) return std::nullopt;
  if (const auto* outcome = std::get_if<Outcome>(&*plan)) return *outcome;
  const auto& start = std::get<EpochStart>(*plan);
  node_.peers.send(start.active_nodes[0].node, start);
  election_.reset();
  postpone_election(config_.failure_timeout);
  return std::nullopt;
}

}  // namespace reprise::cluster
