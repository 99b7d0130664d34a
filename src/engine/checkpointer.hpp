#pragma once

#include <optional>

#include "engine/identity_exchange.hpp"
#include "engine/stream_barrier.hpp"
#include "stream/resumer.hpp"

namespace reprise {

/// Takes checkpoints as snapshots in dataflow order, where the program asks for one and at agreed candidates.
class Checkpointer {
 public:
  Checkpointer(Stream& stream, Engine& engine, const Resumer& resumer, IdentityExchange& identity_exchange);

  /// See StreamBarrier. Returns true if the epoch ends here for a handover: the process must then stand by.
  [[nodiscard]] bool pass_candidate() {
    const bool is_proposed = barrier_.pass_candidate();
    if (stop_barrier_.pass_candidate()) [[unlikely]] {
      return start_proposed_checkpoint(stop_barrier_);
    }
    if (is_proposed) [[unlikely]] {
      return start_proposed_checkpoint(barrier_);
    }
    return false;
  }
  /// Starts a checkpoint here. `acknowledgement` becomes ready when it is acknowledged.
  void request_checkpoint(FutureState& acknowledgement, std::string_view name, bool is_after_load);
  /// Blocks until all nodes have finished their tasks, and saves the final checkpoint. `metadata` is that before
  /// Call::finish.
  void finish_run(CheckpointMetadata metadata);
  [[nodiscard]] bool is_acknowledged() const { return !unacknowledged_position_; }
  /// `idle_duration` is the time since the node last ran an operation.
  void on_tick();
  /// The part of on_tick() that any thread may do: it sets the future of a requested checkpoint, which a task may need.
  void acknowledge_request();

 private:
  void propose_checkpoint();
  bool start_proposed_checkpoint(StreamBarrier& barrier);
  /// Sets the position and the task count of `id`.
  void start_checkpoint(CheckpointMetadata initial_metadata, CheckpointId id);
  /// Blocks until no collective is open and no checkpoint is pending.
  void wait_until_idle();

  Stream& stream_;
  Engine& engine_;
  const Resumer& resumer_;
  IdentityExchange& identity_exchange_;
  CheckpointService* service_;
  StreamBarrier barrier_;
  /// For a stop during another checkpoint. Issuing would advance until that is acknowledged, and double the delay.
  StreamBarrier stop_barrier_;

  std::optional<std::uint64_t> unacknowledged_position_;
  bool should_stop_ = false;
  bool is_end_proposed_ = false;  ///< Node 0 only: a stop or a handover.
  std::optional<FutureReference> acknowledgement_;
};

}  // namespace reprise
