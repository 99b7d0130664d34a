#include "cluster/checkpoint_committer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/format.hpp"
#include "checkpoint/replica_placement.hpp"
#include "cluster/checkpoint_choice.hpp"
#include "cluster/codec.hpp"

namespace reprise::cluster {
namespace {

/// A run that ends sooner, without a checkpoint, never starts etcd.
constexpr Duration metadata_store_start_delay = std::chrono::seconds(1);

}  // namespace

std::optional<std::uint64_t> CheckpointCommitter::get_requested_position() const {
  if (requested_record_.empty() || !state_.is_acknowledged) return std::nullopt;
  return decode_commit_record(requested_record_).value().id.position;
}

bool CheckpointCommitter::is_committing_selection() const {
  if (state_.history.checkpoint_choice.index == 0) return false;
  if (is_selection_pending(state_)) return !requested_record_.empty() || next_checkpoint_;
  return state_.sequence == 2 && !state_.is_acknowledged;
}

void CheckpointCommitter::begin_commit(const OutputPosition& output) {
  next_checkpoint_ = create_checkpoint(state_.checkpoint, std::exchange(requested_record_, {}), output);
  next_checkpoint_->lineage = {state_.epoch, state_.history.commands};
  const storage::ManifestLocation location = storage::get_manifest_location(next_checkpoint_->get_record());
  next_checkpoint_->has_unreplicated_outputs = location.has_unreplicated_outputs;
  next_checkpoint_->has_missing_outputs = location.has_missing_outputs;
  if (!is_request_provisional_) return;
  EpochState state = state_;
  state.provisional_checkpoint = std::exchange(next_checkpoint_, std::nullopt);
  member_.apply_state(std::move(state));
}

void CheckpointCommitter::distribute_checkpoint() {
  EpochState state = state_;
  if (is_checkpoint_choosable(state) && node_.config.kept_checkpoint_count)
    state.history.kept_checkpoint_count = *node_.config.kept_checkpoint_count;
  ++state.sequence;
  state.checkpoint = std::exchange(next_checkpoint_, std::nullopt);
  state.provisional_checkpoint.reset();
  state.is_acknowledged = false;
  if (!state.checkpoint->has_missing_outputs) {
    node_.state.output_epoch = node_.coordinator_epoch = state.history.output_epoch = state.epoch;
    state.history.output_position = state.checkpoint->get_record().id.position;
    state.history.output_host = node_.config.get_node(node_.config.id).host;
  }
  member_.apply_state(std::move(state));
}

void CheckpointCommitter::propose_membership(Membership membership) {
  ++membership.version;
  next_membership_ = std::move(membership);
  // Only the site's etcd outlives the agents, and restarted nodes rely on it only if it has a record.
  if (!node_.config.is_metadata_store_external || !state_.checkpoint) distribute_membership();
}

void CheckpointCommitter::distribute_membership() {
  EpochState state = state_;
  state.history.membership = *std::exchange(next_membership_, std::nullopt);
  state.history.node_count = count_nodes(node_.config, state.history.membership);
  state.is_membership_committed = false;
  member_.apply_state(std::move(state));
}

bool CheckpointCommitter::acknowledge_membership(const SubtreeProgress& progress) {
  if (state_.is_membership_committed ||
      !is_durable(progress, &SubtreeProgress::saved_membership_count, state_.history.membership.version + 1))
    return false;
  EpochState state = state_;
  state.is_membership_committed = true;
  member_.apply_state(std::move(state));
  return true;
}

bool CheckpointCommitter::verify_shared_directory() {
  if (is_shared_directory_verified_) return true;
  std::optional<NodeId> witness;
  bool has_all_answers = true;
  for (const auto& [id, child] : member_.get_children()) {
    if (!child.is_spare || !member_.is_shared_directory_witness(id)) continue;
    witness = id;
    const std::optional<bool>& is_visible = child.subtree.progress.is_shared_state_visible;
    has_all_answers &= is_visible.has_value();
    is_shared_directory_verified_ |= is_visible.value_or(false);
  }
  if (!witness || is_shared_directory_verified_) return true;
  if (has_all_answers) {
    fatal_error_ = fmt::format(
        "node {} has written its state to {}, but node {} does not see it; --checkpoint-directory must be on a file "
        "system that every node has mounted",
        node_.config.id, node_.config.shared_directory, *witness);
  }
  return false;
}

void CheckpointCommitter::drive_store(const SubtreeProgress& progress) {
  if (next_checkpoint_ && !verify_shared_directory()) return;
  if (is_metadata_store_bypassed_) {
    // As after the loss of etcd's quorum, the members' promises fence the commit and their disks hold the record.
    if (next_checkpoint_) distribute_checkpoint();
    return;
  }
  const Duration delay = std::min(metadata_store_start_delay, node_.config.checkpoint_interval / 2);
  const bool is_needed = !state_.metadata_store.members.empty() || next_checkpoint_ || state_.sequence > 1 ||
                         next_membership_ || state_.is_stopping ||
                         (delay.count() != 0 && node_.get_time() - start_time_ >= delay);
  if (!is_needed) return;
  MetadataStoreDriver::Goal goal{get_metadata_id(state_.history.run_id, state_.history.copy_id),
                                 {state_.epoch, member_.get_start().claim_token},
                                 "",
                                 {state_.spares.rbegin(), state_.spares.rend()},
                                 progress.failed_metadata_store_members,
                                 state_.history.failure_domains,
                                 state_.history.membership.added_nodes};
  if (std::optional<Checkpoint> checkpoint = next_checkpoint_ ? next_checkpoint_ : state_.checkpoint) {
    if (node_.config.is_metadata_store_external)
      checkpoint->membership = next_membership_.value_or(state_.history.membership);
    goal.record = encode(*checkpoint);
  }
  std::erase_if(goal.hosts, [this](const Member& spare) { return state_.history.is_leaving(spare); });
  // Spares host etcd first, beginning with the last to get a rank, and then the leaves of the tree.
  goal.hosts.insert(goal.hosts.end(), member_.get_active_nodes().rbegin(), member_.get_active_nodes().rend());
  for (const auto& [id, child] : member_.get_children()) {
    if (!child.is_spare) continue;
    std::ranges::copy(child.subtree.progress.failed_metadata_store_members, std::back_inserter(goal.failed_members));
  }
  node_.metadata_store_driver.set_goal(goal, state_.metadata_store);

  const MetadataStoreDriver::Result result = node_.metadata_store_driver.get_result();
  if (metadata_store_error_.empty() && !result.error.empty()) node_.log("waiting for etcd: " + result.error);
  metadata_store_error_ = result.error;
  if (result.contents && !result.is_unusable) node_.is_metadata_store_out_of_space = false;
  const bool is_waiting_for_space = result.is_unusable && node_.is_metadata_store_out_of_space && !state_.is_stopping;
  if (!std::exchange(is_waiting_for_space_, is_waiting_for_space) && is_waiting_for_space) {
    node_.log(fmt::format("checkpoints are waiting for free space, because etcd needs 130 MB in {} on {}",
                          node_.config.directory, node_.describe(node_.config.id)));
  }
  if (fatal_error_.empty() && !is_waiting_for_space &&
      (result.is_unusable || (result.is_overdue && state_.is_stopping))) {
    const std::string& member_error = node_.get_metadata_store_member_error();
    fatal_error_ = "cannot use etcd: " + (member_error.empty() ? result.error : member_error);
  }
  if (result.config.version != state_.metadata_store.version) {
    EpochState state = state_;
    state.metadata_store = result.config;
    member_.apply_state(std::move(state));
  }
  if (!result.contents) return;
  if (result.contents->claim != goal.claim) {
    node_.highest_claimed_epoch = result.contents->claim.epoch;
    member_.fail(Failure::Kind::rejoin, node_.config.id,
                 fmt::format("epoch {} was claimed", result.contents->claim.epoch));
  } else if (result.contents->record == goal.record) {
    if (next_membership_) distribute_membership();
    if (next_checkpoint_) distribute_checkpoint();
  }
}

// The record must survive the same losses as the data.
bool CheckpointCommitter::is_durable(const SubtreeProgress& progress, std::uint64_t SubtreeProgress::*counter,
                                     std::uint64_t value) const {
  if (progress.*counter != value || !member_.has_quorum(counter, value)) return false;
  if (!node_.config.shared_directory.empty()) return true;
  std::vector<Member> members = member_.get_active_nodes();
  std::vector<Member> holders = members;
  for (const auto& [id, child] : member_.get_children()) {
    if (!child.is_spare) continue;
    members.push_back({id});
    if (child.subtree.progress.*counter == value) holders.push_back({id});
  }
  return storage::measure_spread(node_.list_storage_peers(holders, state_.history)) ==
         storage::measure_spread(node_.list_storage_peers(members, state_.history));
}

std::optional<EpochState> CheckpointCommitter::find_acknowledged_state(const SubtreeProgress& progress) const {
  if (state_.is_acknowledged || !is_durable(progress, &SubtreeProgress::saved_sequence, state_.sequence))
    return std::nullopt;
  EpochState state = state_;
  state.is_acknowledged = true;
  // A chosen checkpoint counts once the program has matched it, and has committed it again.
  if (state.checkpoint) state.history.acknowledged_task_count = state.checkpoint->get_record().id.task_count;
  return state;
}

}  // namespace reprise::cluster
