#include "cluster/agent.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "cluster/checkpoint_choice.hpp"
#include "cluster/coordinator.hpp"
#include "cluster/election.hpp"
#include "cluster/member_tree.hpp"
#include "cluster/shared_options.hpp"
#include "cluster/succession.hpp"

namespace reprise::cluster {
namespace {

/// Nodes below this id hold elections even while a candidate without a quorum probes them, since they may reach more.
constexpr NodeId independent_candidate_count = 5;

/// At any time an agent is a member of an epoch, idle (and perhaps a candidate), or finishing.
class Agent {
 public:
  Agent(Platform& platform, const AgentConfig& config, Host& host)
      : node_(platform, config, host), config_(config), idle_time_(node_.get_time()) {
    for (NodeId id = 0; id < config.nodes.size(); ++id) expected_nodes_.insert(id);
    election_time_ = idle_time_;
    if (config.id != 0) postpone_election(config.failure_timeout);
  }

  Outcome run() {
    while (!is_done_) {
      Duration wake_time = tick_time_;
      if (is_idle() && !election_ && !succession_) wake_time = std::min(wake_time, election_time_);
      if (const auto delivery = node_.peers.receive(std::max(Duration(0), wake_time - node_.get_time()))) {
        delivery->message ? dispatch(delivery->peer, *delivery->message) : handle_lost_peer(delivery->peer);
      }
      if (node_.get_time() >= tick_time_) handle_tick();
      process_events();
    }
    node_.peers.linger();
    return outcome_.value_or(Outcome{0, stopped_exit_status, true, "", {}, {}});
  }

 private:
  [[nodiscard]] bool is_idle() const { return !member_ && !outcome_; }
  [[nodiscard]] bool is_in_progress() const { return is_current_ || is_restart_; }

  /// Delays grow with `order`, so that usually only one agent becomes a candidate.
  [[nodiscard]] Duration get_election_delay(std::uint32_t order) const {
    const Duration interval = config_.get_heartbeat_interval();
    if (order == 0) return {};
    return std::bit_width(order) * interval + Duration(node_.generate_random_number() % (interval.count() / 4 + 1));
  }

  void postpone_election(Duration delay) {
    election_time_ = std::max(election_time_, node_.get_time() + delay + get_election_delay(config_.id + 1));
  }

  void cancel_election() {
    election_.reset();
    postpone_election(config_.failure_timeout);
  }

  void dispatch(NodeId peer, const Message& message) {
    if (const auto* farewell = std::get_if<OutcomeAck>(&message)) return handle_farewell(peer, *farewell);
    if (const auto* outcome = std::get_if<Outcome>(&message)) return handle_outcome(peer, *outcome);
    if (outcome_) {
      const bool is_uninformed = std::holds_alternative<Join>(message) || std::holds_alternative<Probe>(message);
      if (is_uninformed) node_.peers.send(peer, *outcome_);
      return;
    }
    if (const auto* join = std::get_if<Join>(&message)) return handle_join(peer, *join);
    if (std::holds_alternative<RunInProgress>(message)) is_restart_ = true;
    if (std::holds_alternative<Redirect>(message)) node_.former_neighbours.erase(peer);
    if (const auto* redirect = std::get_if<Redirect>(&message)) return handle_redirect(*redirect);
    if (const auto* probe = std::get_if<Probe>(&message)) return handle_probe(peer, *probe);
    if (const auto* prepare = std::get_if<Prepare>(&message)) return handle_prepare(peer, *prepare);
    if (const auto* request = std::get_if<SuccessionRequest>(&message)) return handle_succession(peer, *request);
    if (const auto* start = std::get_if<EpochStart>(&message)) return handle_start(peer, *start);
    if (member_) {
      member_->handle_message(peer, message);
      const auto* heartbeat = std::get_if<Heartbeat>(&message);
      if (heartbeat != nullptr && heartbeat->is_periodic && heartbeat->epoch == member_->get_state().epoch)
        align_tick();
    }
    const auto* promise = std::get_if<Promise>(&message);
    if (succession_ && promise != nullptr) succession_->handle_promise(peer, *promise);
    if (!election_) return;
    if (const auto* presence = std::get_if<ProbeResponse>(&message)) election_->handle_presence(peer, *presence);
    if (promise != nullptr) election_->handle_promise(peer, *promise);
  }

  void handle_lost_peer(NodeId peer) {
    if (member_) member_->handle_lost_peer(peer);
    if (election_) election_->handle_lost_peer(peer);
    if (succession_) succession_->handle_lost_peer(peer);
    if (awaited_farewells_) awaited_farewells_->erase(peer);
  }

  /// Ticks follow the parent's. All nodes are then interrupted at once, rather than each delaying a different step.
  void align_tick() {
    const Duration interval = config_.get_heartbeat_interval();
    if (node_.get_time() - last_tick_time_ >= interval / 2) handle_tick();
    tick_time_ = node_.get_time() + interval + interval / 8;
  }

  void handle_tick() {
    last_tick_time_ = node_.get_time();
    tick_time_ = last_tick_time_ + config_.get_heartbeat_interval();
    node_.peers.close_unanswered_connections();
    node_.check_store_member();
    if (member_) member_->handle_tick();
    if (coordinator_) coordinator_->handle_tick();
    if (election_) election_->handle_tick();
    if (succession_) succession_->handle_tick();
    node_.timeout.handle_tick();
    node_.standbys.handle_tick();
    const std::string error = node_.state_file.get_error();
    if (!error.empty() && state_error_.empty()) {
      node_.log(fmt::format("{} is unavailable until it can write: {}", node_.describe(config_.id), error));
    }
    state_error_ = error;
    if (is_idle()) send_join();
    check_termination();
  }

  // Finding or forming an epoch

  void send_join() {
    if (!node_.state_file.get_error().empty() || node_.get_time() < std::max(promise_expiry_time_, probe_expiry_time_))
      return;
    std::set<NodeId> targets{coordinator_id_};
    // During a rolling restart, an adjacent node is the likeliest to be up.
    const std::size_t node_count = config_.nodes.size();
    if (node_.state.last_epoch != 0 && !config_.is_resume && !is_in_progress()) {
      for (const std::size_t distance : {std::size_t{1}, node_count - 1})
        targets.insert((config_.id + distance) % node_count);
    }
    if (config_.is_restart || node_.get_time() - idle_time_ > config_.failure_timeout / 2) {
      targets.insert(node_.generate_random_number() % node_count);
    }
    targets.erase(config_.id);
    node_.peers.send({targets.begin(), targets.end()},
                     Join{node_.incarnation, node_.state.promised_epoch, is_in_progress()});
  }

  void handle_join(NodeId peer, const Join& join) {
    if (is_in_progress() && !join.is_in_progress) node_.peers.send(peer, RunInProgress{});
    if (coordinator_) coordinator_->handle_join(peer, join);
    if (member_ && node_.state.rank > 0U) node_.peers.send(peer, Redirect{coordinator_id_});
    if (election_ && !election_->has_presence(peer)) election_->send_probe(peer);
  }

  void handle_redirect(const Redirect& redirect) {
    if (member_ || redirect.coordinator == config_.id || (election_ && !election_->is_probing())) return;
    if (succession_ && !succession_->is_root()) return;
    const bool was_candidate = election_ || succession_;
    if (std::exchange(succession_, nullptr)) promise_expiry_time_ = {};
    probe_expiry_time_ = {};
    election_.reset();
    // If this coordinator cannot be reached, the next election follows after the delay.
    if (was_candidate || coordinator_id_ != redirect.coordinator) postpone_election(config_.failure_timeout);
    if (std::exchange(coordinator_id_, redirect.coordinator) != redirect.coordinator || was_candidate) send_join();
  }

  [[nodiscard]] ProbeResponse create_presence() const {
    return {node_.incarnation,
            is_current_,
            config_.is_resume,
            is_restart_,
            node_.state,
            node_.get_store_config(),
            node_.is_store_member_running(),
            last_failure_,
            silent_neighbours_,
            list_shared_options(config_)};
  }

  void handle_probe(NodeId peer, const Probe& probe) {
    // Node 0 starts with an election instead of a Join.
    if (is_in_progress() && peer == 0 && peer != config_.id) node_.peers.send(peer, RunInProgress{});
    if (member_ && member_->get_state().epoch > probe.failed_epoch) {
      node_.peers.send(peer, Redirect{member_->get_workers()[0].node});
      return;
    }
    if (member_) leave_epoch(peer, " has left the epoch");
    if (peer != promised_peer_ && node_.get_time() < promise_expiry_time_) return;
    if (election_ && peer != config_.id) {
      if (!election_->is_probing()) return;
      if (config_.id < peer && election_->is_viable()) return election_->send_probe(peer);
      const bool should_yield = probe.is_viable || (peer < config_.id && config_.id >= independent_candidate_count);
      if (should_yield) election_.reset();
    }
    if (probe.is_viable || config_.id >= independent_candidate_count) postpone_election(config_.failure_timeout);
    if (peer != config_.id) probe_expiry_time_ = node_.get_time() + config_.failure_timeout * 3 / 4;
    node_.check_store_member();
    if (node_.state_file.get_error().empty()) node_.peers.send(peer, create_presence());
  }

  void handle_prepare(NodeId peer, const Prepare& prepare) {
    if (prepare.epoch <= node_.state.promised_epoch) return node_.peers.send(peer, Promise{prepare.epoch, {}});
    if (member_) leave_epoch(peer, " has begun a new epoch");
    if (peer != config_.id) election_.reset();
    succession_.reset();
    promise_epoch(prepare.epoch, peer, peer);
  }

  void handle_succession(NodeId peer, const SuccessionRequest& request) {
    const Member self{config_.id, node_.incarnation};
    const bool is_listed = std::ranges::count(request.workers, self) + std::ranges::count(request.spares, self) != 0;
    const NodeState& state = node_.state;
    if (!is_listed || !is_current_ || state.last_epoch + 1 != request.epoch || state.promised_epoch >= request.epoch) {
      const bool is_in_later_epoch = member_ && state.last_epoch >= request.epoch;
      return node_.peers.send(peer,
                              is_in_later_epoch ? Message(Redirect{coordinator_id_}) : Promise{request.epoch, {}});
    }
    election_.reset();
    // The request is forwarded first, because the exit of the program takes milliseconds.
    succession_ = std::make_unique<Succession>(node_, request);
    promise_epoch(request.epoch, request.workers[0].node, config_.id);
    if (member_) leave_epoch(member_->get_failure().value_or(request.failure));
  }

  /// Once the promise to `candidate` is durable, it is sent to `recipient`.
  void promise_epoch(std::uint64_t epoch, NodeId candidate, NodeId recipient) {
    node_.state.promised_epoch = epoch;
    promised_peer_ = candidate;
    promise_recipient_ = recipient;
    promise_version_ = node_.save_state();
    promise_expiry_time_ = node_.get_time() + config_.failure_timeout;
    postpone_election(config_.failure_timeout);
  }

  /// A promise is sent once it is durable, so that no two starts of the program have the same epoch.
  void send_promise() {
    if (!promise_version_) return;
    const bool is_saved = node_.state_file.is_saved(*promise_version_);
    if (!is_saved && node_.state_file.get_error().empty()) return;
    promise_version_.reset();
    node_.peers.send(promise_recipient_,
                     Promise{node_.state.promised_epoch, is_saved ? std::optional(create_presence()) : std::nullopt});
  }

  void announce_plan(const std::variant<EpochStart, Outcome>& plan, const std::vector<NodeId>& present_nodes) {
    if (const auto* outcome = std::get_if<Outcome>(&plan)) return announce_outcome(*outcome, present_nodes);
    const auto& start = std::get<EpochStart>(plan);
    node_.peers.send(start.workers[0].node, start);
    cancel_election();
  }

  void advance_succession() {
    const auto plan = succession_->process_events(idle_time_);
    if (!succession_->is_finished()) return;
    if (succession_->is_root() && !plan) election_time_ = node_.get_time();
    succession_.reset();
    if (plan) announce_plan(*plan, {expected_nodes_.begin(), expected_nodes_.end()});
  }

  void advance_election() {
    if (succession_) return advance_succession();
    if (!election_ && node_.get_time() >= election_time_) {
      const NodeState& state = node_.state;
      const std::uint64_t failed_epoch = state.rank || state.last_epoch == 0 ? state.last_epoch : state.last_epoch - 1;
      election_ = std::make_unique<Election>(node_, Probe{failed_epoch, true}, expected_nodes_, idle_time_);
    }
    if (!election_) return;
    if (const auto plan = election_->advance()) {
      announce_plan(*plan, election_->get_present_nodes());
    } else if (election_->is_lost()) {
      election_.reset();
      election_time_ = node_.get_time();
      postpone_election(config_.get_heartbeat_interval());
    }
  }

  // Within an epoch

  void handle_start(NodeId peer, const EpochStart& start) {
    const std::uint64_t epoch = start.state.epoch;
    if (member_ && member_->get_state().epoch >= epoch) return;
    const auto worker = std::ranges::find(start.workers, config_.id, &Member::node);
    const bool is_worker = worker != start.workers.end();
    if (is_worker && (worker->incarnation != node_.incarnation || epoch != node_.state.promised_epoch ||
                      epoch == node_.state.last_epoch)) {
      node_.peers.send(peer, Failure{epoch, Failure::Kind::node_lost, config_.id,
                                     node_.describe(config_.id) + " did not accept the epoch"});
      return;
    }
    const bool is_spare = std::ranges::count(start.state.spares, Member{config_.id, node_.incarnation}) != 0;
    if (epoch < node_.state.promised_epoch || !(is_worker || is_spare)) return;
    election_.reset();
    succession_.reset();
    reset_member();
    promise_version_.reset();
    promise_expiry_time_ = probe_expiry_time_ = {};
    last_failure_.reset();
    silent_neighbours_.clear();
    termination_tick_count_ = 0;
    if (!std::exchange(is_current_, true))
      node_.printed_lines = {start.printed_line_count, node_.state.failed_run_lines};
    node_.printed_lines.raise_line_count(start.printed_line_count);
    coordinator_id_ = start.workers[0].node;
    const auto rank = find_rank(start.workers, config_.id);
    member_ = std::make_unique<EpochMember>(node_, start, rank);
    if (rank == 0) coordinator_ = std::make_unique<Coordinator>(node_, *member_);
  }

  void process_member_events() {
    member_->process_events();
    if (coordinator_) coordinator_->process_events();
  }

  void reset_member() {
    coordinator_.reset();
    member_.reset();
  }

  void leave_epoch(NodeId peer, const std::string& cause) {
    process_member_events();
    leave_epoch(member_->get_failure().value_or(
        Failure{member_->get_state().epoch, Failure::Kind::node_lost, peer, node_.describe(peer) + cause}));
  }

  void leave_epoch(const Failure& failure) {
    member_->forward_end(failure);
    const auto request = plan_succession(config_, member_->get_workers(), member_->get_state(), failure);
    if (request && !succession_) node_.peers.send(request->workers[0].node, *request);
    const std::vector<NodeId> workers = get_node_ids(member_->get_workers());
    expected_nodes_ = {workers.begin(), workers.end()};
    if (node_.state.rank == 0 || !config_.has_launcher) {
      RunStatus status = member_->create_status();
      status.state = "recovering";
      status.message = failure.message;
      std::ranges::fill(status.pids, 0);
      node_.host.emit_event(std::move(status));
    }
    last_failure_ = failure;
    silent_neighbours_ = member_->get_silent_neighbours();
    idle_time_ = node_.get_time();
    reset_member();
    election_time_ = std::max(node_.get_time(), promise_expiry_time_) +
                     get_election_delay(node_.state.rank.value_or(config_.nodes.size()));
    if (request) postpone_election(config_.get_heartbeat_interval());
    if (!request || succession_) return;
    // With this agent's answer, a restarted node would claim the requested epoch in etcd, which ends that epoch.
    promised_peer_ = request->workers[0].node;
    promise_expiry_time_ = std::max(promise_expiry_time_, node_.get_time() + config_.get_heartbeat_interval());
  }

  /// An agent that is terminated alone leaves as a failed node. Without an epoch there is nothing to checkpoint.
  void check_termination() {
    if (!node_.host.is_termination_requested() || outcome_ || (member_ && member_->get_state().is_stopping)) return;
    const bool is_recovering = !member_ && is_current_;
    if (++termination_tick_count_ > (is_recovering ? 2 : 1) * config_.get_heartbeats_per_timeout()) is_done_ = true;
  }

  // Ending the run. Agents stay until all have the outcome, so that none is left waiting for a quorum.

  void finish(const Outcome& outcome) {
    outcome_ = outcome;
    exit_time_ = node_.get_time() + 2 * config_.failure_timeout;
    election_.reset();
    succession_.reset();
    reset_member();
    node_.standbys.clear();
    if (record_program_end(outcome, node_.state)) node_.save_state();
    node_.host.emit_event(outcome);
    if (config_.has_launcher || !is_current_) return;
    // After a completed run, a longer run that resumes from its last checkpoint prints different lines.
    if (outcome.exit_status == 0) node_.state.printed_line_count = 0;
    const bool has_failed = outcome.exit_status != 0 && !outcome.is_stopped;
    node_.state.failed_run_lines = has_failed ? node_.printed_lines.get_last_lines() : LineHashes{};
    node_.save_state();
  }

  void announce_outcome(const Outcome& outcome, const std::vector<NodeId>& members) {
    awaited_farewells_.emplace(members.begin(), members.end());
    awaited_farewells_->erase(config_.id);
    finish(outcome);
    exit_time_ = node_.get_time() + config_.failure_timeout;
    node_.peers.send(get_other_nodes(), *outcome_);
  }

  void handle_outcome(NodeId peer, const Outcome& outcome) {
    if (!outcome_ && (outcome.epoch >= node_.state.last_epoch || !is_current_)) {
      // The announcer's new connections may be slow or cut, and a neighbour would take this agent's exit for a failure.
      if (member_) member_->forward_end(outcome);
      finish(outcome);
    }
    node_.peers.send(peer, OutcomeAck{false});
  }

  void handle_farewell(NodeId peer, const OutcomeAck& farewell) {
    if (farewell.is_reply) is_done_ = outcome_.has_value();
    if (awaited_farewells_) awaited_farewells_->erase(peer);
  }

  [[nodiscard]] std::vector<NodeId> get_other_nodes() const {
    std::vector<NodeId> nodes;
    for (NodeId id = 0; id < config_.nodes.size(); ++id) {
      if (id != config_.id) nodes.push_back(id);
    }
    return nodes;
  }

  void process_events() {
    if (!outcome_) node_.confirm_printed_lines();
    send_promise();
    node_.standbys.process_events();
    if (member_) process_member_events();
    if (coordinator_ && coordinator_->get_outcome()) {
      std::vector<NodeId> members = get_node_ids(member_->get_workers());
      for (const Member& spare : member_->get_state().spares) members.push_back(spare.node);
      announce_outcome(Outcome(*coordinator_->get_outcome()), members);
    }
    if (member_ && member_->get_failure()) leave_epoch(Failure(*member_->get_failure()));
    if (is_idle()) advance_election();
    if (outcome_ && (node_.get_time() >= exit_time_ || (awaited_farewells_ && awaited_farewells_->empty()))) {
      if (awaited_farewells_) node_.peers.send(get_other_nodes(), OutcomeAck{true});
      is_done_ = true;
    }
  }

  Node node_;
  const AgentConfig& config_;
  std::unique_ptr<EpochMember> member_;
  std::unique_ptr<Coordinator> coordinator_;  ///< Set while `member_` has rank 0.
  Duration tick_time_{};
  Duration last_tick_time_{};
  bool is_current_ = false;
  bool is_restart_ = config_.is_restart;
  std::optional<Failure> last_failure_;
  std::vector<NodeId> silent_neighbours_;
  std::string state_error_;
  std::uint32_t termination_tick_count_ = 0;

  Duration idle_time_;         ///< When the agent last found itself without an epoch.
  Duration election_time_{};   ///< When it becomes a candidate.
  NodeId coordinator_id_ = 0;  ///< The last known one.
  std::set<NodeId> expected_nodes_;
  std::unique_ptr<Election> election_;
  std::unique_ptr<Succession> succession_;
  NodeId promised_peer_ = 0;
  NodeId promise_recipient_ = 0;
  std::optional<std::uint64_t> promise_version_;  ///< Set while a promise waits for the state file.
  Duration promise_expiry_time_{};                ///< Until then, other candidates get no answer.
  Duration probe_expiry_time_{};  ///< Until then, a candidate counts on this agent, so it sends no Join.

  std::optional<Outcome> outcome_;
  std::optional<std::set<NodeId>> awaited_farewells_;  ///< Set on the agent that announces the outcome.
  Duration exit_time_{};
  bool is_done_ = false;
};

}  // namespace

Outcome run_agent(Platform& platform, const AgentConfig& config, Host& host) {
  return Agent(platform, config, host).run();
}

}  // namespace reprise::cluster
