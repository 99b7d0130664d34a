#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"
#include "platform/platform.hpp"

namespace reprise::cluster {

/// Replaces `checkpoint` with `candidate` if that is newer.
void keep_newer(std::optional<Checkpoint>& checkpoint, const std::optional<Checkpoint>& candidate);

/// The state in `config.directory` alone. See load_state().
NodeState load_own_state(Disk& disk, const AgentConfig& config);

/// Returns the newest state of one run among the directories of `config`. A shared directory decides which run that is.
/// A missing or corrupt file counts as an empty state. Throws Error if a file is unreadable, unless
/// `config.is_restart`.
NodeState load_state(Disk& disk, const AgentConfig& config);

/// The highest NodeState::output_epoch of the run of `state` among the node directories on this disk.
std::uint64_t find_coordinator_epoch(Disk& disk, const AgentConfig& config, const NodeState& state);

/// `state` is the result of load_state().
StateScope find_state_scope(Disk& disk, const AgentConfig& config, const NodeState& state);

/// Whether the shared directory holds a coordinator's state from the last epoch of `state`, or from a later one.
bool has_shared_state(Disk& disk, const AgentConfig& config, const NodeState& state);

/// Whether a write fails if the coordinator's copy in the shared directory does.
enum class SharedCopy : std::uint8_t { required, optional };

/// Writes an agent's state on a background thread, so that a slow disk does not delay heartbeats.
class StateFile {
 public:
  /// `wake` is called after every write.
  StateFile(Platform& platform, const AgentConfig& config, std::function<void()> wake);
  /// Finishes the pending write.
  ~StateFile();

  /// Returns the version to pass to is_saved(). The coordinator also writes a copy into the shared directory.
  std::uint64_t save_state(const NodeState& state, SharedCopy shared_copy = SharedCopy::required);
  /// Writes the last state again, to test the disk. Returns a version as save_state() does.
  std::uint64_t repeat_write();
  bool is_saved(std::uint64_t version);
  struct WriteTimes {
    Duration previous{0};  ///< Of the write before the last one.
    Duration last{0};
    Duration pending{0};
    Duration idle_time{0};
  };
  /// Those of the node's own directory.
  WriteTimes get_write_times();
  /// Why the last write failed or that it hangs, or an empty string. A failed write is retried.
  std::string get_error();
  /// Call once in each heartbeat interval. Returns whether no write has succeeded for so long that the disk may have
  /// failed, and a write should decide.
  bool handle_tick();

 private:
  void write_states();
  void write_state(const NodeState& state);

  void record_write_time();

  Clock& clock_;
  Disk& disk_;
  const AgentConfig& config_;
  std::function<void()> wake_;
  std::unique_ptr<Monitor> monitor_;
  NodeState state_;
  std::uint64_t version_ = 0;
  std::uint64_t saved_version_ = 0;
  std::uint64_t required_version_ = 0;  ///< The last one with SharedCopy::required.
  std::string error_;
  std::uint32_t tick_count_ = 0;  ///< Since a write last succeeded or ended an idle period. Pauses do not count.
  /// That write has no timeout, since any other coordinator would need the same directory.
  std::atomic<bool> is_writing_shared_copy_ = false;
  WriteTimes write_times_;
  bool is_writing_ = false;
  Duration write_time_ = clock_.get_time();  ///< When `is_writing_` last changed.
  bool is_closing_ = false;
  bool is_directory_synced_ = false;  ///< Used by the background thread only.
  std::string shared_text_;           ///< Of the last shared copy. Used by that thread only.
  std::unique_ptr<Thread> thread_;
};

}  // namespace reprise::cluster
