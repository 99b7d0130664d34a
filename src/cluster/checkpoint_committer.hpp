#pragma once

#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

/// Takes a commit record from the coordinator's program to the metadata store, then to the disks of all members, and
/// acknowledges it.
class CheckpointCommitter {
 public:
  CheckpointCommitter(Node& node, EpochMember& member) : node_(node), member_(member), start_time_(node.get_time()) {}
  ~CheckpointCommitter() { node_.metadata_store_driver.clear_goal(); }

  void request_commit(const CommitRequest& request) {
    requested_record_ = request.record;
    is_request_provisional_ = request.is_provisional;
  }
  /// The stream position of the record that waits for begin_commit().
  [[nodiscard]] std::optional<std::uint64_t> get_requested_position() const;
  /// Call once standard output is printed up to `output`, the mark of the requested record. A provisional one only
  /// becomes the EpochState::provisional_checkpoint.
  void begin_commit(const OutputPosition& output);
  /// The program has finished, so the run's own etcd is about to be deleted. Commits no longer wait for it.
  void bypass_own_store() { is_metadata_store_bypassed_ = !node_.config.is_metadata_store_external; }

  [[nodiscard]] bool can_propose_membership() const {
    return state_.is_membership_committed && !next_membership_ && !is_metadata_store_bypassed_;
  }
  /// Commits `membership` as the next version, in the same steps as a record. Requires can_propose_membership().
  void propose_membership(Membership membership);

  // `progress` is that of all active nodes.

  /// Call after every event.
  void drive_store(const SubtreeProgress& progress);
  /// Returns the state that acknowledges the epoch's checkpoint, once enough members have saved it.
  [[nodiscard]] std::optional<EpochState> find_acknowledged_state(const SubtreeProgress& progress) const;
  /// Sets EpochState::is_membership_committed once enough members have saved it. Returns whether this call did.
  bool acknowledge_membership(const SubtreeProgress& progress);
  /// Whether the commit is in progress that makes an earlier checkpoint the newest. A program that resumes from a final
  /// checkpoint does not wait for its acknowledgement.
  [[nodiscard]] bool is_committing_selection() const;
  /// Why the run must end without a further checkpoint. Empty unless the metadata store or the shared directory is
  /// unusable.
  [[nodiscard]] const std::string& get_fatal_error() const { return fatal_error_; }

 private:
  void distribute_checkpoint();
  void distribute_membership();
  /// Whether a commit may proceed: a witness sees the shared directory, or there is none. Fails if all of them do not.
  bool verify_shared_directory();
  /// Whether `counter` has reached `value` on all active nodes, on a quorum, and on as many machines as a checkpoint's
  /// copies.
  [[nodiscard]] bool is_durable(const SubtreeProgress& progress, std::uint64_t SubtreeProgress::*counter,
                                std::uint64_t value) const;

  Node& node_;
  EpochMember& member_;
  const EpochState& state_ = member_.get_state();
  Duration start_time_;
  bool is_metadata_store_bypassed_ = false;
  bool is_waiting_for_space_ = false;  ///< For the metadata store.
  bool is_shared_directory_verified_ = false;
  std::string requested_record_;
  bool is_request_provisional_ = false;
  std::optional<Checkpoint> next_checkpoint_;  ///< Being committed to the metadata store.
  std::optional<Membership> next_membership_;  ///< The same.
  std::string metadata_store_error_;
  std::string fatal_error_;
};

}  // namespace reprise::cluster
