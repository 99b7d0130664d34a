#include "cluster/epoch_member.hpp"
#include "checkpoint/format.hpp"
#include "checkpoint/protocol.hpp"
#include "checkpoint/replica_placement.hpp"
#include "cluster/checkpoint_choice.hpp"
#include "cluster/failure_domains.hpp"
#include "cluster/member_tree.hpp"
#include "cluster/shared_options.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr std::size_t diagnostics_batch_bytes = max_frame_bytes / 16;
constexpr std::size_t max_pending_event_count = 256;
/// A heartbeat with a longer round trip makes both ends test their links.
constexpr Duration max_heartbeat_round_trip_time = std::chrono::milliseconds(40);
/// A silence that has ended is evidence of a faulty link for so long.
constexpr Duration max_gap_age = std::chrono::seconds(15);

/// Whether `rank` saves the number of printed lines, as the spares do. It must survive the same losses as a checkpoint.
bool is_line_count_holder(const std::vector<StoragePeer>& active_nodes, std::uint32_t rank) {
  const std::vector<StoragePeer> holders = storage::ReplicaPlacement(active_nodes, 0).choose_servers({}, [](NodeId) {
    return storage::ReplicaPlacement::Availability::available;
  });
  return rank < storage::replication_factor ||
         std::ranges::count(holders, active_nodes[rank].id, &StoragePeer::id) != 0;
}

void merge_subtree(SubtreeState& total, const SubtreeState& part) {
  SubtreeProgress& progress = total.progress;
  const SubtreeProgress& other = part.progress;
  progress.saved_sequence = std::min(progress.saved_sequence, other.saved_sequence);
  progress.join_count = std::min(progress.join_count, other.join_count);
  progress.is_all_running &= other.is_all_running;
  progress.is_all_exited &= other.is_all_exited;
  progress.has_runtime |= other.has_runtime;
  progress.has_exit_without_runtime |= other.has_exit_without_runtime;
  progress.has_early_exit |= other.has_early_exit;
  progress.has_stopped |= other.has_stopped;
  progress.needs_abort |= other.needs_abort;
  progress.sharing = std::max(progress.sharing, other.sharing);
  progress.saved_membership_count = std::min(progress.saved_membership_count, other.saved_membership_count);
  std::ranges::copy(other.terminating_nodes, std::back_inserter(progress.terminating_nodes));
  std::ranges::copy(other.failed_metadata_store_members, std::back_inserter(progress.failed_metadata_store_members));
  if (progress.storage_status.empty() || (storage::is_missing_copy_message(other.storage_status) &&
                                          !storage::is_missing_copy_message(progress.storage_status)))
    progress.storage_status = other.storage_status;
  if (progress.storage_progress.empty()) progress.storage_progress = other.storage_progress;
  progress.is_all_standing_by &= other.is_all_standing_by;
  if (part.starting_count != 0) total.starting_node = part.starting_node;
  total.starting_count += part.starting_count;
  total.checkpoint_cost += part.checkpoint_cost;
  std::ranges::copy(part.load_percents, std::back_inserter(total.load_percents));
  merge_reports(total.report, part.report);
  merge_health_reports(total.health, part.health);
}

}  // namespace

void merge_reports(RunReport& total, const RunReport& part) {
  total.tasks_analyzed += part.tasks_analyzed;
  total.tasks_replayed += part.tasks_replayed;
  total.migrations.count += part.migrations.count;
  total.migrations.tile_count += part.migrations.tile_count;
  total.migrations.bytes += part.migrations.bytes;
  total.migrations.duration += part.migrations.duration;
  total.peak_rss_bytes = std::max(total.peak_rss_bytes, part.peak_rss_bytes);
}

EpochMember::EpochMember(Node& node, EpochStart start, std::optional<std::uint32_t> rank)
    : node_(node), start_(std::move(start)), printed_line_count_(start_.printed_line_count), rank_(rank) {
  parent_ = find_parent(start_.active_nodes, rank);
  for (const NodeId child : list_active_children(start_.active_nodes, rank)) children_[child];
  awaited_process_id_count_ += children_.size();
  for (const Member& member : start_.active_nodes) active_ids_.insert(member.node);
  if (rank == 0) {
    for (const Member& spare : start_.state.spares) children_[spare.node].is_spare = true;
  }
  node.adopt_run(start_.state, rank == 0);
  node.exits = {};
  node.root_time = {};
  node.standbys.settle_provisional_program(rank && start_.state.is_provisional());
  node.peers.send(get_child_ids(), start_);

  node.advance_run_time(Duration::zero());
  NodeState& durable = node.state;
  durable.promised_epoch = durable.last_epoch = start_.state.epoch;
  durable.rank = rank;
  durable.printed_line_count = printed_line_count_;
  durable.task_position = 0;
  state_ = start_.state;
  state_.history.former_coordinators.insert(start_.active_nodes[0].node);
  // A spare counts the failures too, since it may become the coordinator.
  if (const auto& recoveries = state_.history.recoveries;
      state_.epoch != state_.history.first_epoch && !recoveries.empty() && recoveries.back().epoch == state_.epoch) {
    if (node.failure_time) node.failure_interval = node.get_time() - *node.failure_time;
    node.failure_time = node.get_time();
  }
  is_line_count_holder_ =
      !rank || is_line_count_holder(node.list_storage_peers(start_.active_nodes, state_.history), *rank);
  update_storage_membership();
  save_state();
  node.apply_metadata_store_config(state_.metadata_store);
  if (state_.is_acknowledged && state_.checkpoint) update_standbys(state_.checkpoint->get_record());
  if (!rank) {
    node.fitness.is_on_trial = true;
    // Its link may have cost it its rank.
    if (!node.former_neighbours.empty()) node.health.request_link_tests();
    probe_former_neighbours();
    return;
  }
  const std::vector<NodeId> neighbours = get_child_ids();
  node.former_neighbours = {neighbours.begin(), neighbours.end()};
  if (parent_) node.former_neighbours.insert(*parent_);
  program_.emplace(node, start_, *rank);
  add_process_ids({{{*rank, program_->get_pid()}}});
}

std::vector<NodeId> EpochMember::get_child_ids() const {
  std::vector<NodeId> ids;
  for (const auto& entry : children_) ids.push_back(entry.first);
  return ids;
}

SilentTickCounts EpochMember::get_silent_tick_counts() const {
  SilentTickCounts tick_counts;
  if (parent_) tick_counts[*parent_] = parent_silence_.tick_count;
  for (const auto& [id, child] : children_) tick_counts[id] = child.silence.tick_count;
  return tick_counts;
}

void EpochMember::save_state() {
  if (node_.state.history.superseding_epoch < state_.history.superseding_epoch) node_.state.checkpoint.reset();
  keep_newer(node_.state.checkpoint, state_.checkpoint);
  node_.state.history = state_.history;
  state_version_ = node_.save_state();
}

std::vector<Member> EpochMember::list_members() const {
  std::vector<Member> members = start_.active_nodes;
  members.insert(members.end(), state_.spares.begin(), state_.spares.end());
  return members;
}

void EpochMember::update_storage_membership() {
  node_.refresh_addresses(list_members());
  quorum_ = create_quorum(node_.config, state_.history.membership);
  node_.storage_server->set_membership(state_.epoch, node_.list_storage_peers(list_members(), state_.history), quorum_);
}

void EpochMember::probe_former_neighbours() {
  // Active nodes answer a Join with a Redirect, except for the coordinator, which has admitted this node.
  std::erase_if(node_.former_neighbours,
                [&](NodeId node) { return find_rank(start_.active_nodes, node).value_or(0) == 0; });
  node_.peers.send({node_.former_neighbours.begin(), node_.former_neighbours.end()},
                   Join{node_.incarnation, state_.epoch, true});
}

StandbyState EpochMember::get_standby_state() const {
  if (!node_.former_neighbours.empty()) return StandbyState::lagging;
  return node_.config.standby_mode == StandbyMode::off ? StandbyState::ready : node_.standbys.get_state();
}

void EpochMember::update_fitness() {
  const StandbyState standby_state = node_.standbys.get_state();
  if (standby_state == StandbyState::failed) node_.fitness.cause = node_.standbys.get_failure_cause();
  if (standby_state == StandbyState::ready) node_.fitness.record_success();
}

void EpochMember::update_standbys(const CommitRecord& record) {
  const StandbyMode mode = node_.config.standby_mode;
  // The program may not match a checkpoint of the user's earlier command, or not pass its position.
  if (mode == StandbyMode::off || is_checkpoint_choosable(state_) || record.id.kind > CheckpointKind::requested) return;
  const bool is_scheduled =
      state_.follower_sequence == state_.sequence || (state_.follower_sequence != 0 && !node_.standbys.has_follower());
  if (!rank_ || mode == StandbyMode::follower || is_scheduled)
    node_.standbys.set_follower_target(create_program_config(node_, start_.active_nodes, state_, std::nullopt),
                                       !rank_ && (mode == StandbyMode::follower || state_.history.has_followers));
}

void EpochMember::apply_state(EpochState state) {
  node_.learn_addresses(state.history.membership.added_nodes);
  node_.adapt_failure_timeout(state.history.expected_node_count);
  node_.peers.send(get_child_ids(), state);
  const EpochState previous = std::exchange(state_, std::move(state));
  node_.state.history = state_.history;
  const bool has_new_membership = state_.history.membership.version != previous.history.membership.version;
  const bool has_new_holders = state_.history.degraded_nodes != previous.history.degraded_nodes ||
                               state_.spares != previous.spares ||
                               state_.history.departures != previous.history.departures;
  if (has_new_membership || has_new_holders) update_storage_membership();
  if (has_new_holders) {
    // The next checkpoint may be in progress.
    if (!storage::ReplicaPlacement(node_.list_storage_peers(start_.active_nodes, state_.history), 0)
             .are_members_sufficient())
      placed_sequence_ = state_.sequence + 2;
  }
  const bool is_verified = node_.fallback_state && (state_.is_restored || state_.is_acknowledged);
  if (is_verified) node_.fallback_state.reset();
  if (state_.sequence != previous.sequence || is_verified ||
      state_.history.has_runtime != previous.history.has_runtime || has_new_membership)
    save_state();
  node_.apply_metadata_store_config(state_.metadata_store);
  const bool is_new = state_.sequence != previous.sequence || !previous.is_acknowledged;
  if (state_.is_acknowledged && is_new && state_.checkpoint) {
    const CommitRecord record = state_.checkpoint->get_record();
    acknowledged_position_ = get_chosen_record(state_).id.position;
    has_diverted_copies_ = state_.sequence > 1 && storage::get_manifest_location(record).has_diverted_copies;
    has_unreplicated_outputs_ = state_.checkpoint->has_unreplicated_outputs;
    node_.storage_server->collect_garbage(record);
    update_standbys(record);
  }
  // The status must not lag behind an acknowledgement that the program has seen.
  const bool has_new_status = is_new || has_new_holders || state_.history.unfit_nodes != previous.history.unfit_nodes ||
                              state_.is_placement_outdated != previous.is_placement_outdated ||
                              state_.is_membership_committed != previous.is_membership_committed ||
                              state_.metadata_store.version != previous.metadata_store.version ||
                              state_.degradation_message != previous.degradation_message ||
                              state_.missing_copy_message != previous.missing_copy_message;
  if (rank_ == 0 || (!node_.config.has_launcher && (state_.is_acknowledged || is_released()) && has_new_status))
    node_.host.emit_event(create_status());
  if (program_) {
    const bool is_standing_by = state_.provisional_checkpoint && !state_.is_provisional();
    program_->send_command(
        {.acknowledged_position = acknowledged_position_,
         .is_stop_requested = state_.is_stopping,
         .provisional_position = is_standing_by ? state_.provisional_checkpoint->get_record().id.position : 0,
         .slow_disk_nodes = state_.slow_disk_nodes});
  }
}

void EpochMember::handle_message(NodeId peer, const Message& message) {
  const bool is_of_epoch = std::visit(
      [&](const auto& content) {
        if constexpr (requires { content.epoch; }) return content.epoch == state_.epoch;
        return false;
      },
      message);
  if (!is_of_epoch) return;
  if (const auto* failure = std::get_if<Failure>(&message); failure && !failure_)
    failure_ = verify_failure(peer, *failure);
  if (peer == parent_) {
    end_silence(parent_silence_);
    // After a partition, an earlier connection may still deliver a state from before this spare's admission.
    const auto* state = std::get_if<EpochState>(&message);
    if (state != nullptr && state->join_count >= state_.join_count) apply_state(*state);
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) handle_heartbeat(*heartbeat);
  } else if (const auto child = children_.find(peer); child != children_.end()) {
    end_silence(child->second.silence);
    if (const auto* subtree = std::get_if<SubtreeState>(&message)) handle_subtree(peer, child->second, *subtree);
    if (const auto* relay = std::get_if<Relay>(&message)) {
      const auto* ids = std::get_if<ProcessIds>(&relay->content);
      ids != nullptr ? add_process_ids(*ids) : handle_relay(*relay);
    }
  }
}

// Neighbours that have not returned may have failed together, as with a rack.
bool EpochMember::has_faulty_link(NodeId peer) const {
  if (node_.config.is_local || !rank_) return false;
  const auto exclusion = state_.history.degraded_nodes.find(node_.config.id);
  if (exclusion != state_.history.degraded_nodes.end() && exclusion->second.kind == Degradation::slow_link) return true;
  std::set<std::string_view> hosts;
  std::set<std::string_view> late_hosts;
  const auto add_neighbour = [&](NodeId id, const Silence& silence) {
    const std::string& host = node_.config.get_node(id).host;
    if (host == node_.config.get_node(peer).host || host == node_.config.get_node(node_.config.id).host) return;
    hosts.insert(host);
    if (silence.gap_end_time >= node_.get_time() - max_gap_age) late_hosts.insert(host);
  };
  if (parent_) add_neighbour(*parent_, parent_silence_);
  for (const auto& [id, child] : children_) add_neighbour(id, child.silence);
  return late_hosts.size() >= 2 && 2 * late_hosts.size() > hosts.size();
}

Failure EpochMember::verify_own_link(Failure failure) const {
  if (!has_faulty_link(failure.suspect)) return failure;
  return {failure.epoch, Failure::Kind::node_silent, node_.config.id,
          fmt::format("{} has a faulty link; {}", node_.describe(node_.config.id), failure.message),
          failure.detection_time};
}

// A child that hears nothing cannot tell its own fault from its parent's, but the answers of its siblings do.
Failure EpochMember::verify_failure(NodeId reporter, const Failure& failure) const {
  if (failure.has_suspect_left) return verify_own_link(failure);
  const auto child = children_.find(reporter);
  if (failure.kind != Failure::Kind::node_silent || failure.suspect != node_.config.id || child == children_.end())
    return failure;
  const Duration min_time = child->second.subtree.heartbeat_time + node_.config.get_heartbeat_interval() * 3 / 2;
  const auto has_heard = [&](const auto& entry) { return entry.second.subtree.heartbeat_time >= min_time; };
  if (child->second.subtree.epoch == 0 || 2 * std::ranges::count_if(children_, has_heard) < std::ssize(children_) ||
      has_faulty_link(reporter))
    return {failure.epoch, failure.kind, failure.suspect, failure.message, failure.detection_time};  // No root_time.
  return {failure.epoch, failure.kind, reporter,
          fmt::format("{} has missed the heartbeats of {}, which other nodes have received", node_.describe(reporter),
                      node_.describe(failure.suspect)),
          failure.detection_time};
}

void EpochMember::handle_subtree(NodeId peer, Child& child, const SubtreeState& subtree) {
  if (subtree.heartbeat_time != child.subtree.heartbeat_time &&
      node_.get_time() - subtree.heartbeat_time - subtree.heartbeat_age > max_heartbeat_round_trip_time &&
      node_.config.get_node(peer).host != node_.config.get_node(node_.config.id).host) {
    node_.health.request_link_tests();
    health_request_.link_test_nodes.push_back(peer);
  }
  child.subtree = subtree;
}

void EpochMember::handle_heartbeat(const Heartbeat& heartbeat) {
  heartbeat_arrival_time_ = node_.get_time();
  if (std::ranges::count(heartbeat.health_request.link_test_nodes, node_.config.id) != 0)
    node_.health.request_link_tests();
  health_request_.is_run_stalled = heartbeat.health_request.is_run_stalled;
  health_request_.is_checkpoint_late = heartbeat.health_request.is_checkpoint_late;
  health_request_.should_test_links = heartbeat.health_request.should_test_links;
  parent_heartbeat_time_ = heartbeat.time;
  node_.root_time = heartbeat.root_time;
  node_.advance_run_time(heartbeat.run_time);
  run_heartbeat_delay_ = heartbeat.heartbeat_delay;
  has_checkpoints_ |= heartbeat.has_checkpoints;
  node_.state.printed_line_count = heartbeat.printed_line_count;
  node_.state.task_position = heartbeat.task_position;
  const bool has_printed =
      std::exchange(printed_line_count_, heartbeat.printed_line_count) != heartbeat.printed_line_count;
  if (has_printed && is_line_count_holder_) node_.save_state();
  if (heartbeat.is_reply_requested) report_to_parent(true);
}

void EpochMember::add_process_ids(const ProcessIds& ids) {
  std::ranges::copy(ids.pids_by_rank, std::back_inserter(process_ids_.pids_by_rank));
  if (--awaited_process_id_count_ != 0) return;
  if (parent_) {
    node_.peers.send(*parent_, Relay{state_.epoch, process_ids_});
  } else {
    node_.host.emit_event(create_status());
  }
}

void EpochMember::handle_relay(const Relay& relay) {
  if (!parent_) return root_observer_->handle_relay(relay);
  const auto* documents = std::get_if<std::vector<Diagnostics>>(&relay.content);
  if (documents == nullptr) {
    flush_diagnostics();
    return node_.peers.send(*parent_, relay);
  }
  for (const Diagnostics& document : *documents) {
    unsent_diagnostics_bytes_ += unsent_diagnostics_.emplace_back(document).content.size();
    if (unsent_diagnostics_bytes_ >= diagnostics_batch_bytes) flush_diagnostics();
  }
}

void EpochMember::flush_diagnostics() {
  if (unsent_diagnostics_.empty()) return;
  node_.peers.send(*parent_, Relay{state_.epoch, std::exchange(unsent_diagnostics_, {})});
  unsent_diagnostics_bytes_ = 0;
}

void EpochMember::send_start(NodeId spare) {
  node_.peers.send(
      spare,
      EpochStart{
          start_.claim_token, start_.active_nodes, printed_line_count_, state_, {}, list_shared_options(node_.config)});
}

void EpochMember::add_spares(const std::vector<Member>& spares, RunHistory history) {
  EpochState state = state_;
  state.history = std::move(history);
  node_.exits = {};
  state.spares.insert(state.spares.end(), spares.begin(), spares.end());
  apply_state(std::move(state));
  for (const Member& spare : spares) {
    send_start(spare.node);
    children_[spare.node].is_spare = true;
  }
}

void EpochMember::remove_spare(NodeId node) {
  EpochState state = state_;
  if (std::erase_if(state.spares, [&](const Member& member) { return member.node == node; }) == 0) return;
  children_.erase(node);
  apply_state(std::move(state));
}

bool EpochMember::has_quorum(std::uint64_t SubtreeProgress::*counter, std::uint64_t minimum) const {
  return quorum_.is_reached([&](NodeId node) {
    if (active_ids_.contains(node)) return true;
    const auto child = children_.find(node);
    return child != children_.end() && child->second.subtree.progress.*counter >= minimum;
  });
}

void EpochMember::announce_printed_lines(std::uint64_t line_count) {
  printed_line_count_ = line_count;
  send_heartbeat(false, false);
}

void EpochMember::fail(Failure::Kind kind, NodeId suspect, std::string message, Duration detection_time) {
  if (!failure_) failure_ = Failure{state_.epoch, kind, suspect, std::move(message), detection_time};
}

void EpochMember::handle_departed_peer(NodeId peer, const std::string& message) {
  if (failure_) return;
  failure_ = verify_own_link({.epoch = state_.epoch, .suspect = peer, .message = message, .has_suspect_left = true});
}

void EpochMember::handle_silent_neighbour(NodeId peer, const std::string& cause, Duration detection_time) {
  if (failure_) return;
  Failure failure{state_.epoch, Failure::Kind::node_silent, peer, node_.describe(peer) + cause, detection_time};
  if (peer == start_.active_nodes[0].node && node_.root_time != Duration::zero()) failure.root_time = node_.root_time;
  failure_ = verify_own_link(std::move(failure));
}

void EpochMember::handle_lost_child(NodeId child, const std::string& cause, Duration detection_time) {
  if (children_.at(child).is_spare) {
    const auto departure = state_.history.departures.find(child);
    const bool is_drained = departure != state_.history.departures.end() && departure->second.is_released;
    node_.log(is_drained ? node_.describe(child) + " has left the run" : "the spare " + node_.describe(child) + cause);
    return remove_spare(child);
  }
  if (detection_time.count() == 0) return fail(Failure::Kind::node_lost, child, node_.describe(child) + cause);
  handle_silent_neighbour(child, cause, detection_time);
}

void EpochMember::record_exit(NodeId peer) {
  if (failure_ || (peer != parent_ && !children_.contains(peer))) return;
  node_.exits.nodes.insert(peer);
  node_.exits.members = get_node_ids(list_members());
}

void EpochMember::handle_lost_peer(NodeId peer) {
  const std::string cause = " closed its connection";
  if (peer == parent_) fail(Failure::Kind::node_lost, peer, node_.describe(peer) + cause);
  if (children_.contains(peer)) handle_lost_child(peer, cause, {});
}

void EpochMember::forward_failure(const Failure& failure) {
  if (!rank_) return;  // The epoch does not depend on a spare.
  std::vector<NodeId> neighbours = get_child_ids();
  if (parent_) neighbours.push_back(*parent_);
  node_.peers.send(neighbours, failure);
}

void EpochMember::send_heartbeat(bool is_periodic, bool is_reply_requested) {
  node_.peers.send(get_child_ids(), Heartbeat{state_.epoch, node_.get_time(), is_periodic, is_reply_requested,
                                              printed_line_count_, node_.state.task_position, run_heartbeat_delay_,
                                              node_.get_run_time().value_or(Duration::zero()), has_checkpoints_,
                                              health_request_, parent_ ? node_.root_time : node_.get_time()});
  health_request_.link_test_nodes.clear();
}

void EpochMember::end_silence(Silence& silence) {
  const Duration now = node_.get_time();
  if (silence.start_time) node_.timeout.add_gap(now - *silence.start_time);
  // Heartbeats that an outage has delayed arrive together, and only the round trip of the last one is measured.
  if (silence.start_time && now - *silence.start_time >= 2 * node_.config.get_heartbeat_interval())
    node_.health.request_link_tests();
  // Ticks do not count the time for which this node has stalled. The first message may wait for a new connection.
  const bool is_gap = silence.start_time && silence.tick_count > 2;
  silence = {0, now, is_gap ? now : silence.gap_end_time};
}

// Silence is counted in this agent's own ticks, so a stall of the whole machine is not held against a peer.
std::optional<Duration> EpochMember::extend_silence(Silence& silence) const {
  // The first message may have to wait for a new connection.
  const std::uint32_t max_count =
      silence.start_time ? node_.timeout.get_tick_count() : node_.config.get_heartbeats_per_timeout();
  if (++silence.tick_count <= max_count) return std::nullopt;
  // On average, a node fails half an interval after its last message.
  return node_.config.get_heartbeat_interval() * (2 * silence.tick_count - 1) / 2;
}

void EpochMember::handle_tick() {
  if (!parent_) run_heartbeat_delay_ = aggregate_subtree().heartbeat_delay;
  node_.timeout.set_remote_delay(run_heartbeat_delay_);
  const auto describe_silence = [](Duration duration) {
    return fmt::format(" has been silent for {:.2g} s", std::chrono::duration<double>(duration).count());
  };
  if (const auto duration = parent_ ? extend_silence(parent_silence_) : std::nullopt)
    handle_silent_neighbour(*parent_, describe_silence(*duration), *duration);
  for (const NodeId child : get_child_ids()) {
    if (const auto duration = extend_silence(children_[child].silence))
      handle_lost_child(child, describe_silence(*duration), *duration);
  }
  program_ ? program_->handle_tick() : probe_former_neighbours();
  send_heartbeat(true, false);
  node_.health.handle_tick(start_.active_nodes, state_, health_request_);
  if (parent_) report_to_parent(true);
}

SubtreeState EpochMember::aggregate_subtree() const {
  SubtreeState total{state_.epoch, parent_heartbeat_time_, {}, {}};
  total.progress.saved_sequence = saved_sequence_;
  total.progress.join_count = state_.join_count;
  total.progress.saved_membership_count = saved_membership_count_;
  if (node_.host.is_termination_requested()) total.progress.terminating_nodes = {node_.config.id};
  if (const auto name = node_.get_failed_metadata_store_member())
    total.progress.failed_metadata_store_members = {*name};
  if (program_) {
    program_->fill_progress(total.progress);
    total.starting_count = total.progress.is_all_running ? 0 : 1;
    total.starting_node = node_.config.id;
    total.report = program_->get_run_report();
    total.checkpoint_cost = program_->get_checkpoint_cost();
    if (const std::int32_t load = program_->get_node_report().load_percent; load >= 0)
      total.load_percents.emplace_back(node_.config.id, load);
  } else {
    total.progress.standby_state = get_standby_state();
    total.progress.unfitness = node_.fitness.cause;
    total.progress.is_shared_state_visible = is_shared_state_visible_;
    total.progress.is_output_holder = node_.is_output_holder(state_.history);
    total.progress.sole_files = sole_files_;
    total.progress.directory_hash = node_.hash_directories();
  }
  total.heartbeat_delay = node_.timeout.get_own_delay();
  total.heartbeat_age = node_.get_time() - heartbeat_arrival_time_;
  total.health = node_.health.get_report();
  for (const auto& [id, child] : children_) {
    total.heartbeat_delay = std::max(total.heartbeat_delay, child.subtree.heartbeat_delay);
    if (!child.is_spare) merge_subtree(total, child.subtree);
  }
  return total;
}

void EpochMember::report_to_parent(bool is_forced) {
  SubtreeState subtree = aggregate_subtree();
  if (is_forced || is_end_relayed_ || subtree.progress.is_all_exited) flush_diagnostics();
  if (std::exchange(reported_progress_, subtree.progress) != subtree.progress || is_forced) {
    node_.peers.send(*parent_, subtree);
  }
}

bool EpochMember::is_shared_directory_witness(NodeId spare) const {
  const AgentConfig& config = node_.config;
  const std::string& host = config.get_node(start_.active_nodes[0].node).host;
  const auto is_on_host = [&](NodeId node) { return config.get_node(node).host == host; };
  return !config.shared_directory.empty() && !is_on_host(spare) &&
         std::ranges::all_of(start_.active_nodes, is_on_host, &Member::node);
}

void EpochMember::process_events() {
  if (!rank_) update_fitness();
  // The first acknowledgement follows the coordinator's write to the shared directory.
  if (!rank_ && !is_shared_state_visible_ && (state_.is_acknowledged || state_.sequence > 1) &&
      is_shared_directory_witness(node_.config.id))
    is_shared_state_visible_ = has_shared_state(node_.platform.get_disk(), node_.config, node_.state);
  if (node_.state_file.is_saved(state_version_)) {
    if (!node_.fallback_state) {
      saved_sequence_ = state_.sequence;
      saved_membership_count_ = state_.history.membership.version + 1;
    }
  } else if (const std::string error = node_.state_file.get_error(); !error.empty()) {
    fail(Failure::Kind::node_lost, node_.config.id, node_.describe(node_.config.id) + " cannot write: " + error);
  }
  while (program_ && node_.host.get_pending_event_count() < max_pending_event_count &&
         (parent_ || !root_observer_->is_output_blocked())) {
    const auto event = program_->take_event();
    if (!event) break;
    if (const auto* message = std::get_if<ProgramMessage>(&*event))
      has_checkpoints_ |= std::holds_alternative<CheckpointStart>(*message);
    if (!parent_) root_observer_->handle_program_event(*event);
    if (!std::holds_alternative<ProgramExit>(*event) || !parent_ || node_.config.has_launcher) continue;
    for (const auto& [name, diagnostics] : program_->get_diagnostics()) {
      if (diagnostics.content.size() < max_frame_bytes / 2) handle_relay({state_.epoch, std::vector{diagnostics}});
    }
  }
  if (program_ && program_->get_failure() && !failure_) failure_ = program_->get_failure();
  if (!parent_) return;
  if (program_ && program_->get_error() && !std::exchange(is_end_relayed_, true)) {
    handle_relay({state_.epoch, *program_->get_error()});
  }
  report_to_parent(false);
}

bool EpochMember::is_released() const {
  return !rank_ && state_.history.is_leaving({node_.config.id, node_.incarnation}) &&
         state_.history.departures.at(node_.config.id).is_released;
}

void EpochMember::describe_membership(RunStatus& status) const {
  const Membership& membership = state_.history.membership;
  status.added_nodes = membership.added_nodes;
  status.non_voters.assign(membership.non_voters.begin(), membership.non_voters.end());
  status.is_membership_settled = state_.is_membership_committed && !membership.previous_non_voters;
  // A removal counts once its joint version is committed, which the version after that implies.
  std::set<NodeId> removed_nodes = membership.non_voters;
  if (membership.previous_non_voters)
    std::erase_if(removed_nodes, [&](NodeId node) { return !membership.previous_non_voters->contains(node); });
  const std::vector<MemberState> states = list_states();
  for (NodeId node = 0; node < states.size(); ++node) {
    if (states[node] >= MemberState::released) continue;
    if (!is_staying(states[node])) status.leaving_nodes.push_back(node);
    if (removed_nodes.erase(node) != 0 || !is_staying(states[node])) status.is_membership_settled = false;
  }
  status.drained_nodes.assign(state_.history.drained_nodes.begin(), state_.history.drained_nodes.end());
  status.unfit_nodes = state_.history.unfit_nodes;
  status.needed_disks = state_.history.needed_disks;
  status.target_active_count = state_.history.get_target_active_count(node_.config);
  status.removed_nodes.assign(removed_nodes.begin(), removed_nodes.end());
}

RunStatus EpochMember::create_status() const {
  RunStatus status;
  status.epoch = state_.epoch;
  status.state = parent_ || awaited_process_id_count_ == 0 ? "running" : "starting";
  const SubtreeProgress progress = aggregate_subtree().progress;
  status.message = progress.storage_status.empty() ? progress.storage_progress : progress.storage_status;
  if (status.message.empty()) status.message = state_.degradation_message;
  if (!state_.missing_copy_message.empty()) {
    status.state = "recovering";
    status.message = state_.missing_copy_message;
  }
  status.last_acknowledged_position = state_.history.acknowledged_task_count;
  status.run_ids = state_.history.overwritten_run_ids;
  status.run_ids.insert(status.run_ids.begin(), state_.history.run_id);
  status.has_own_checkpoint = get_acknowledged_sequence() > 1;
  status.is_restoring = state_.checkpoint && get_acknowledged_sequence() == 0;
  status.active_nodes = get_node_ids(start_.active_nodes);
  status.pids.resize(status.active_nodes.size());
  for (const auto& [rank, pid] : process_ids_.pids_by_rank) status.pids.at(rank) = pid;
  status.spares = get_node_ids(state_.spares);
  describe_membership(status);
  std::vector<StoragePeer> live_nodes = node_.list_storage_peers(list_members(), state_.history);
  std::erase_if(live_nodes, [](const StoragePeer& peer) { return peer.is_leaving || peer.is_degraded; });
  if (status.state == "running" && status.last_acknowledged_position != 0 && !live_nodes.empty() &&
      ((get_acknowledged_sequence() >= placed_sequence_ && !state_.is_placement_outdated) ||
       !node_.config.shared_directory.empty()))
    status.survivable_losses = find_survivable_losses(node_.config, quorum_.voter_sets.back(), live_nodes);
  const auto is_unfit = [this](const StoragePeer& peer) { return state_.history.unfit_nodes.contains(peer.id); };
  if (status.survivable_losses && std::erase_if(live_nodes, is_unfit) != 0)
    limit_to_fit_nodes(live_nodes, *status.survivable_losses);
  if (status.survivable_losses && has_unreplicated_outputs_) status.survivable_losses.emplace();
  if (status.survivable_losses && has_diverted_copies_) {
    const std::size_t machine_count = status.survivable_losses->machine_count;
    status.survivable_losses = {
        .machine_count = machine_count, .adjacent_machine_count = machine_count, .failure_domains = {}};
  }
  for (const MetadataStoreMember& member : state_.metadata_store.members) {
    if (member.is_voter) status.metadata_store_nodes.push_back(member.node);
  }
  return status;
}

}  // namespace reprise::cluster
