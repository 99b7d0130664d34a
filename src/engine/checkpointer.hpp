#pragma once

#include <optional>

#include "engine/stream_barrier.hpp"
#include "stream/resumer.hpp"

namespace reprise {

/// Takes checkpoints as snapshots in dataflow order, where the program asks for one and at agreed candidates.
class Checkpointer {
 public:
  Checkpointer(Stream& stream, Engine& engine, const Resumer& resumer);

  /// See StreamBarrier.
  void pass_candidate() {
    if (barrier_.pass_candidate()) [[unlikely]] {
      start_proposed_checkpoint();
    }
  }
  /// Starts a checkpoint here. `acknowledgement` becomes ready when it is acknowledged.
  void request_checkpoint(FutureState& acknowledgement);
  /// Blocks until a requested checkpoint is acknowledged.
  void wait_for_request();
  /// `idle_duration` is the time since the node last ran an operation.
  void on_tick(Duration idle_duration);

 private:
  void start_proposed_checkpoint();
  void start_checkpoint(const FutureState* acknowledgement);

  Stream& stream_;
  Engine& engine_;
  const Resumer& resumer_;
  CheckpointService* service_;
  StreamBarrier barrier_;  ///< A proposal is a CheckpointService::Request.

  std::optional<std::uint64_t> unacknowledged_position_;
  bool should_stop_ = false;
  std::optional<FutureReference> acknowledgement_;
};

}  // namespace reprise
