#pragma once

#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

/// Takes a commit record from the coordinator's program to the metadata store, then to the disks of all members, and
/// acknowledges it.
class CheckpointCommitter {
 public:
  CheckpointCommitter(Node& node, EpochMember& member) : node_(node), member_(member), start_time_(node.get_time()) {}
  ~CheckpointCommitter() { node_.metadata_store_driver.clear_goal(); }

  void request_commit(std::string record) { requested_record_ = std::move(record); }
  /// The stream position of the record that waits for begin_commit().
  [[nodiscard]] std::optional<std::uint64_t> get_requested_position() const;
  /// Call once standard output is printed up to `output`, the mark of the requested record.
  void begin_commit(const OutputPosition& output);
  /// The program has finished, so the run's own etcd is about to be deleted. Commits no longer wait for it.
  void bypass_own_store() { is_metadata_store_bypassed_ = !node_.config.is_metadata_store_external; }

  // `progress` is that of all active nodes.

  /// Call after every event.
  void drive_store(const SubtreeProgress& progress);
  /// Returns the state that acknowledges the epoch's checkpoint, once enough members have saved it.
  [[nodiscard]] std::optional<EpochState> find_acknowledged_state(const SubtreeProgress& progress) const;
  /// Whether the commit is in progress that makes an earlier checkpoint the newest. A program that resumes from a final
  /// checkpoint does not wait for its acknowledgement.
  [[nodiscard]] bool is_committing_selection() const;
  /// Why the run must end without a further checkpoint. Empty unless the metadata store or the shared directory is
  /// unusable.
  [[nodiscard]] const std::string& get_fatal_error() const { return fatal_error_; }

 private:
  void distribute_checkpoint();
  /// Whether a commit may proceed: a witness sees the shared directory, or there is none. Fails if all of them do not.
  bool verify_shared_directory();
  /// Whether spares have saved the record where the active nodes are on fewer machines than a checkpoint's copies.
  [[nodiscard]] bool has_required_copies() const;

  Node& node_;
  EpochMember& member_;
  const EpochState& state_ = member_.get_state();
  Duration start_time_;
  bool is_metadata_store_bypassed_ = false;
  bool is_waiting_for_space_ = false;  ///< For the metadata store.
  bool is_shared_directory_verified_ = false;
  std::string requested_record_;
  std::optional<Checkpoint> next_checkpoint_;  ///< Being committed to the metadata store.
  std::string metadata_store_error_;
  std::string fatal_error_;
};

}  // namespace reprise::cluster
