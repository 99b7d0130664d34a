#include "cluster/election.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/codec.hpp"
#include "cluster/join_client.hpp"

namespace reprise::cluster {
namespace {

constexpr Duration report_interval = std::chrono::seconds(20);

}  // namespace

Election::Election(Node& node, Probe probe, std::set<NodeId> expected_nodes, Duration idle_time)
    : node_(node),
      probe_(std::move(probe)),
      expected_nodes_(std::move(expected_nodes)),
      idle_time_(idle_time),
      start_time_(node.get_time()),
      progress_time_(start_time_),
      report_time_(start_time_ + node.config.failure_timeout) {
  handle_tick();
}

Election::~Election() { node_.metadata_store_driver.clear_goal(); }

bool Election::is_viable() const {
  return node_.get_time() - start_time_ < node_.config.failure_timeout || !is_probing() ||
         can_form_epoch(node_.config, responses_, no_timeout);
}

std::vector<NodeId> Election::get_present_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& entry : responses_) nodes.push_back(entry.first);
  return nodes;
}

Probe Election::create_probe() const {
  Probe probe = probe_;
  probe.is_viable = is_viable();
  return probe;
}

void Election::send_probe(NodeId peer) {
  if (is_probing()) node_.peers.send(peer, create_probe());
}

void Election::handle_message(NodeId peer, const Message& message) {
  if (std::holds_alternative<Join>(message) && !responses_.contains(peer)) send_probe(peer);
  if (const auto* response = std::get_if<ProbeResponse>(&message)) handle_response(peer, *response);
  if (const auto* promise = std::get_if<Promise>(&message)) handle_promise(peer, *promise);
  const auto* delay = std::get_if<PromiseDelay>(&message);
  if (delay != nullptr && delay->epoch == proposal_.epoch) delay_times_[peer] = node_.get_time();
}

void Election::learn_addresses(const ProbeResponse& response) {
  for (const Membership* membership : {&response.state.history.membership, &response.stored_membership.membership}) {
    const bool has_further_nodes = count_nodes(node_.config, *membership) > node_.config.get_node_count();
    if (has_further_nodes && !has_other_host_list(node_.config, *membership))
      node_.learn_addresses(membership->added_nodes);
  }
}

void Election::handle_response(NodeId peer, const ProbeResponse& response) {
  if (response.run_time) node_.advance_run_time(*response.run_time);
  if (!is_probing()) return;
  learn_addresses(response);
  unauthenticated_nodes_.erase(peer);
  if (peer >= node_.config.get_node_count()) return;
  is_quorum_known_ = false;
  if (responses_.insert_or_assign(peer, response).second) progress_time_ = node_.get_time();
  reset_membership(responses_.at(peer));
  // The start-up timeout does not run out while further nodes keep arriving.
  if (std::exchange(answer_ticks_[peer], tick_count_) == 0 && majority_time_) majority_time_ = node_.get_time();
  expected_nodes_.erase(peer);
  if (response.failure && response.failure->kind <= Failure::Kind::node_silent) {
    expected_nodes_.erase(response.failure->suspect);
  }
  for (const NodeId neighbour : response.silent_neighbours) expected_nodes_.erase(neighbour);
}

void Election::handle_promise(NodeId peer, const Promise& promise) {
  if (stage_ != Stage::preparing || promise.epoch != proposal_.epoch || awaited_promises_.erase(peer) == 0) return;
  if (promise.response) {
    learn_addresses(*promise.response);
    reset_membership(responses_[peer] = *promise.response);
  }
  progress_time_ = node_.get_time();
}

void Election::handle_lost_peer(const Peers::Delivery& loss) {
  const NodeId peer = loss.peer;
  loss.is_unauthenticated ? void(unauthenticated_nodes_.insert(peer)) : void(unauthenticated_nodes_.erase(peer));
  if (loss.is_refused) refusing_nodes_.insert(peer);
  expected_nodes_.erase(peer);
  awaited_promises_.erase(peer);
  if (responses_.erase(peer) != 0) is_quorum_known_ = false;
}

bool Election::has_restarted_node() const {
  return !std::ranges::all_of(responses_, [](const auto& entry) { return entry.second.is_current; });
}

bool Election::is_waiting_for_disks() const {
  const auto is_saving = [this](const auto& entry) {
    return awaited_promises_.contains(entry.first) && node_.get_time() - entry.second < node_.config.failure_timeout;
  };
  return std::ranges::any_of(delay_times_, is_saving) && !can_form_epoch(node_.config, responses_, get_wait_time());
}

void Election::extend_promises() {
  if (node_.get_time() - prepare_time_ < node_.config.failure_timeout / 2) return;
  node_.peers.send(get_present_nodes(), PromiseDelay{proposal_.epoch});
  if (node_.get_time() < report_time_ || !is_waiting_for_disks()) return;
  report_time_ = node_.get_time() + report_interval;
  std::vector<std::string> names;
  for (const NodeId peer : awaited_promises_) {
    if (names.size() <= max_listed_nodes)
      names.push_back(names.size() < max_listed_nodes ? node_.describe(peer) : "...");
  }
  RunStatus status = create_status();
  status.message = fmt::format("waiting for the disks of {} to save the next epoch", fmt::join(names, ", "));
  node_.log(status.message);
  node_.host.emit_event(std::move(status));
}

RunStatus Election::create_status() const {
  RunStatus status;
  status.epoch = node_.state.last_epoch;
  status.state = status.epoch == 0 ? "starting" : "recovering";
  status.last_acknowledged_position = node_.state.history.acknowledged_task_count;
  status.spares = get_present_nodes();
  status.added_nodes = node_.config.added_nodes;
  return status;
}

void Election::handle_tick() {
  if (stage_ == Stage::preparing) extend_promises();
  if (!is_probing()) return;
  ++tick_count_;
  is_quorum_known_ = false;
  if (!can_form_epoch(node_.config, responses_, no_timeout) &&
      may_leave_out_added_nodes(node_.config, responses_, node_.get_time() - progress_time_)) {
    node_.log("resuming without the nodes that had joined the run");
    are_added_nodes_left_out_ = true;
    for (auto& entry : responses_) reset_membership(entry.second);
  }
  // Repeated probes keep the answers fresh, and keep the other agents from starting elections of their own.
  std::vector<NodeId> targets;
  for (NodeId peer = 0; peer < node_.config.get_node_count(); ++peer) {
    const std::uint32_t age = tick_count_ - answer_ticks_[peer];
    if (age > node_.config.get_heartbeats_per_timeout()) responses_.erase(peer);
    if (!responses_.contains(peer) || age >= node_.config.get_heartbeats_per_timeout() / 2) targets.push_back(peer);
  }
  node_.peers.send(targets, create_probe());
  if (node_.get_time() >= report_time_) report_missing_nodes();
}

void Election::report_missing_nodes() {
  report_time_ = node_.get_time() + report_interval;
  const RunChoice run = choose_run(node_.config, responses_);
  const std::set<NodeId> voters = run.quorum.list_voters();
  std::size_t present_count = 0;
  std::vector<std::string> names;
  for (const NodeId peer : voters) {
    if (responses_.contains(peer)) {
      ++present_count;
    } else if (names.size() <= max_listed_nodes) {
      names.push_back(names.size() < max_listed_nodes ? node_.describe(peer) : "...");
    }
  }
  // Voters with empty disks cannot rule out that the removed nodes have returned meanwhile.
  if (names.empty()) names.emplace_back("the removed nodes");
  RunStatus status = create_status();
  status.message = fmt::format("waiting for nodes: {} of {} are available; no answer from {}", present_count,
                               voters.size(), fmt::join(names, ", "));
  if (!unauthenticated_nodes_.empty()) {
    const NodeId peer = *unauthenticated_nodes_.begin();
    if (const std::string cause = find_refusal_cause(node_.platform, node_.config, peer); !cause.empty())
      status.message += fmt::format("; {} refuses this node: {}", node_.describe(peer), cause);
  }
  AgentConfig waiting_config = node_.config;
  waiting_config.startup_timeout = no_timeout;
  if (may_have_added_survivors()) {
    status.message =
        "waiting for the nodes that have joined the earlier run; they may still be running this command, whose "
        "checkpoints --overwrite would delete. If they are gone, restart with --startup-timeout";
  } else if (!majority_time_ && may_leave_out_added_nodes(waiting_config, responses_, no_timeout)) {
    status.message += "; start them, or restart with --startup-timeout to continue on the listed hosts alone";
  } else if (majority_time_ && !can_form_epoch(node_.config, responses_, no_timeout)) {
    status.message += may_discard_live_run(node_.config, responses_)
                          ? fmt::format("; they may still be running this command, whose checkpoints {} would delete. ",
                                        node_.config.is_overwrite ? "--overwrite" : "--resume-from")
                          : "; they may hold the only record of the last checkpoint, because the disk of a "
                            "restarted node is not trusted. ";
    status.message += "Start them, or empty replacements if they are lost";
    if (!node_.config.startup_timeout) status.message += ", or restart with --startup-timeout to continue without them";
  }
  node_.log(status.message);
  node_.host.emit_event(std::move(status));
}

Duration Election::get_wait_time() const { return majority_time_ ? node_.get_time() - *majority_time_ : Duration(0); }

void Election::reset_membership(ProbeResponse& response) const {
  if (are_added_nodes_left_out_ && !response.is_current) response.state.history.membership = {};
}

// The run may also have moved on to further machines, whose coordinator invites this node.
bool Election::may_have_added_survivors() const {
  const AgentConfig& config = node_.config;
  if (!has_any(responses_, &ProbeResponse::is_overwrite) || has_any(responses_, &ProbeResponse::is_current))
    return false;
  Membership membership;
  for (const auto& [node, response] : responses_) {
    if (response.may_have_survivors && !has_other_host_list(config, response.state.history.membership))
      keep_newer(membership, response.state.history.membership);
  }
  const Duration wait_time = node_.get_time() - idle_time_;
  if (membership.added_nodes.empty() ||
      wait_time >= std::max(config.startup_timeout.value_or(no_timeout), config.failure_timeout))
    return false;
  const auto is_silent = [this](NodeId node) { return !responses_.contains(node) && !refusing_nodes_.contains(node); };
  return wait_time < config.failure_timeout ||
         std::ranges::any_of(create_quorum(config, membership).list_voters(), is_silent);
}

bool Election::is_probing_complete() const {
  if (may_have_added_survivors()) return false;
  if (!probe_.link_ends.empty() && node_.get_time() - start_time_ < get_reachability_timeout(node_.config) * 9 / 8)
    return false;
  if (has_all_nodes_) return true;
  if (!majority_time_) return false;
  // The minimum wait lets an agent that its launcher restarts take part at once.
  const Duration now = node_.get_time();
  const Duration timeout = node_.config.failure_timeout;
  if (now - start_time_ < timeout / 4 || (!expected_nodes_.empty() && now - progress_time_ < timeout / 2)) return false;
  return can_form_epoch(node_.config, responses_, get_wait_time());
}

std::optional<Outcome> Election::start_claim() {
  const RunChoice run = choose_run(node_.config, responses_);
  if (!run.conflict.empty()) return Outcome{0, 1, false, run.conflict, {}, {}};
  node_.learn_addresses(run.membership.added_nodes);
  proposal_.claim_token = fmt::format("{:016x}", node_.generate_random_number());
  chosen_run_id_ = run.get_run_id();
  proposal_.run_id = run.latest != nullptr ? chosen_run_id_ : proposal_.claim_token;
  if (run.latest == nullptr) {
    proposal_.overwritten_run_ids = list_overwritten_runs(node_.config, responses_);
  } else {
    const NodeState& state = run.latest->state;
    // Version 0.4.0 saved no location. If all nodes have a state, the run needs nothing that etcd holds.
    const bool may_be_copy =
        run.latest->is_relocated || (state.location.empty() && run.members.size() == node_.config.nodes.size());
    proposal_.copy_id = may_be_copy ? proposal_.claim_token : state.history.copy_id;
  }
  proposal_.epoch = node_.highest_claimed_epoch + 1;
  MetadataStoreConfig& metadata_store = proposal_.metadata_store;
  for (const auto& [peer, response] : responses_) {
    proposal_.epoch = std::max(proposal_.epoch, response.state.promised_epoch + 1);
    if (is_newer_metadata_store(response.metadata_store, metadata_store)) metadata_store = response.metadata_store;
  }
  MetadataStoreConfig reachable_metadata_store;
  for (const MetadataStoreMember& member : metadata_store.members) {
    const auto host = responses_.find(member.node);
    if (member.is_voter && host != responses_.end() && host->second.is_metadata_store_member_running) {
      reachable_metadata_store.members.push_back(member);
    }
  }
  const auto voter_count = std::ranges::count(metadata_store.members, true, &MetadataStoreMember::is_voter);
  if (!node_.config.is_metadata_store_external && 2 * std::ssize(reachable_metadata_store.members) <= voter_count) {
    metadata_store.members.clear();
    start_prepare();
    return std::nullopt;
  }
  node_.metadata_store_driver.set_goal({get_metadata_id(proposal_.run_id, proposal_.copy_id),
                                        {proposal_.epoch, proposal_.claim_token},
                                        "",
                                        {},
                                        {},
                                        {},
                                        node_.config.added_nodes},
                                       reachable_metadata_store);
  stage_ = Stage::claiming;
  progress_time_ = node_.get_time();
  return std::nullopt;
}

// The site's etcd stands in for a rolled-back disk, which may also have forgotten that its quorum was replaced.
bool Election::adopt_stored_membership() {
  if (!proposal_.stored_checkpoint) return false;
  const std::optional<Membership> membership = std::exchange(proposal_.stored_checkpoint->membership, std::nullopt);
  if (!membership || membership->version == 0) return false;
  const RunChoice run = choose_run(node_.config, responses_);
  const bool is_known = node_.stored_membership.run_id == proposal_.run_id &&
                        !is_newer_membership(*membership, node_.stored_membership.membership);
  // Without its added nodes, a run continues only from the checkpoint with which its command has ended.
  const bool is_left_out = are_added_nodes_left_out_ && membership->epoch <= run.latest->state.last_epoch;
  if (is_known || run.needs_all_nodes || is_left_out || !is_newer_membership(*membership, run.membership) ||
      is_backup_of_stored_run(node_.config, proposal_, responses_))
    return false;
  node_.stored_membership = {proposal_.run_id, *membership};
  return true;
}

std::optional<Outcome> Election::check_claim() {
  const MetadataStoreDriver::Result result = node_.metadata_store_driver.get_result();
  if (result.contents && result.contents->claim.token == proposal_.claim_token) {
    if (!result.contents->record.empty()) proposal_.stored_checkpoint = decode<Checkpoint>(result.contents->record);
    if (adopt_stored_membership()) {
      node_.highest_claimed_epoch = proposal_.epoch;
      stage_ = Stage::lost;
    } else {
      start_prepare();
    }
  } else if (result.contents) {
    // Another candidate holds this epoch. If it has failed, the next attempt must claim a higher one.
    node_.highest_claimed_epoch = result.contents->claim.epoch;
    stage_ = Stage::lost;
  } else if (node_.config.is_metadata_store_external && !result.error.empty()) {
    const bool has_started = std::ranges::any_of(responses_, [](const auto& entry) { return entry.second.is_current; });
    if (result.is_overdue && !has_started) return Outcome{0, 1, false, "cannot use etcd: " + result.error, {}, {}};
    if (node_.get_time() - progress_time_ < node_.config.failure_timeout) return std::nullopt;
    node_.log("waiting for etcd: " + result.error);
    stage_ = Stage::lost;
  } else if (!node_.config.is_metadata_store_external &&
             node_.get_time() - progress_time_ > node_.config.failure_timeout / 2) {
    proposal_.metadata_store.members.clear();  // The coordinator founds a new cluster.
    start_prepare();
  }
  return std::nullopt;
}

void Election::start_prepare() {
  node_.metadata_store_driver.clear_goal();
  const std::vector<NodeId> nodes = get_present_nodes();
  awaited_promises_.insert(nodes.begin(), nodes.end());
  responses_.clear();
  node_.peers.send(nodes, Prepare{proposal_.epoch});
  stage_ = Stage::preparing;
  prepare_time_ = progress_time_ = node_.get_time();
}

std::optional<EpochPlan> Election::process_events() {
  if (stage_ == Stage::probing) {
    if (!std::exchange(is_quorum_known_, true)) {
      const RunChoice run = choose_run(node_.config, responses_);
      has_all_nodes_ = run.has_all_nodes;
      if (!has_quorum(run.quorum, responses_)) {
        majority_time_.reset();
      } else if (!majority_time_) {
        majority_time_ = node_.get_time();
      }
    }
    if (auto outcome = is_probing_complete() ? start_claim() : std::nullopt) return std::move(*outcome);
  }
  if (stage_ == Stage::claiming) {
    if (auto outcome = check_claim()) return std::move(*outcome);
  }
  if (stage_ != Stage::preparing) return std::nullopt;
  if (!awaited_promises_.empty() && node_.get_time() - progress_time_ < node_.config.failure_timeout) {
    return std::nullopt;
  }
  if (is_waiting_for_disks()) return std::nullopt;
  const RunChoice run = choose_run(node_.config, responses_);
  if (!run.conflict.empty() || run.get_run_id() != chosen_run_id_ ||
      !can_form_epoch(node_.config, responses_, get_wait_time())) {
    stage_ = Stage::lost;
    return std::nullopt;
  }
  proposal_.election_time = node_.get_time() - idle_time_;
  // A node may have joined an earlier run, or under another host list.
  responses_.erase(responses_.lower_bound(count_nodes(node_.config, run.membership)), responses_.end());
  return plan_epoch(node_.config, proposal_, responses_);
}

}  // namespace reprise::cluster
