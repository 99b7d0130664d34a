#pragma once

#include <optional>

#include "engine/identity_exchange.hpp"
#include "engine/stream_barrier.hpp"
#include "stream/resumer.hpp"

namespace reprise {

/// What a process is after a checkpoint. Unless it is a worker, it must destroy its engine and stand by.
enum class ProcessRole : std::uint8_t { worker, stopped_worker, copy };

/// Takes checkpoints as snapshots in dataflow order, where the program asks for one and at agreed candidates.
class Checkpointer {
 public:
  Checkpointer(Stream& stream, Engine& engine, const Resumer& resumer, IdentityExchange& identity_exchange);

  /// See StreamBarrier.
  [[nodiscard]] ProcessRole pass_candidate() {
    if (barrier_.pass_candidate()) [[unlikely]] {
      return start_proposed_checkpoint();
    }
    return ProcessRole::worker;
  }
  /// Copies the process, so that a recovery can continue from here.
  [[nodiscard]] ProcessRole fork_standby();
  /// Starts a checkpoint here. `acknowledgement` becomes ready when it is acknowledged.
  [[nodiscard]] ProcessRole request_checkpoint(FutureState& acknowledgement, std::string_view name);
  /// Blocks until all nodes have finished their tasks, and saves the final checkpoint. `metadata` is that before
  /// Call::finish.
  void finish_run(CheckpointMetadata metadata);
  /// `idle_duration` is the time since the node last ran an operation.
  [[nodiscard]] bool is_acknowledged() const { return !unacknowledged_position_; }
  void on_tick(Duration idle_duration);

 private:
  struct Proposal {
    CheckpointService::Request request;
    std::uint32_t should_fork;  ///< All nodes fork at the same checkpoints, so that their pauses overlap.
  };

  ProcessRole start_proposed_checkpoint();
  [[nodiscard]] bool is_fork_due() const;
  void start_checkpoint(CheckpointMetadata initial_metadata, CheckpointKind kind, std::string_view name = {});
  /// Blocks until no collective is open and no checkpoint is pending.
  void wait_until_idle();

  Stream& stream_;
  Engine& engine_;
  const Resumer& resumer_;
  IdentityExchange& identity_exchange_;
  CheckpointService* service_;
  StreamBarrier barrier_;

  std::optional<std::uint64_t> unacknowledged_position_;
  bool should_stop_ = false;
  std::optional<Duration> next_fork_time_;  ///< Empty before the first fork.
  Duration fork_issue_time_{0};             ///< The clock minus the executor's loop time, at the last fork.
  std::optional<FutureReference> acknowledgement_;
};

}  // namespace reprise
