#pragma once

#include <optional>

#include "engine/engine.hpp"
#include "stream/resumer.hpp"

namespace reprise {

/// Agrees on where to take checkpoints, and takes them as snapshots in dataflow order.
///
/// A candidate is a program point at which nothing is unreleased and which a resume can find by its position alone.
/// When node 0 proposes a checkpoint, each node bids the next candidate that it has not passed, and does not pass that
/// one until it knows the highest bid. So there is no traffic between checkpoints, and execution does not pause.
class Checkpointer {
 public:
  Checkpointer(Engine& engine, const Resumer& resumer);

  void pass_candidate() {
    if (candidate_count_ >= pending_candidate_) [[unlikely]] {
      stop_at_candidate();
    } else {
      ++candidate_count_;
    }
  }
  /// Starts a checkpoint here. `acknowledgement` becomes ready when it is acknowledged.
  void request_checkpoint(FutureState& acknowledgement);
  /// Blocks until a requested checkpoint is acknowledged.
  void wait_for_request();
  /// `idle_duration` is the time since the node last ran an operation.
  void on_tick(Duration idle_duration);

 private:
  struct Choice {
    std::uint64_t candidate = 0;
    std::uint64_t should_stop = 0;
  };
  static constexpr std::uint64_t no_candidate = ~std::uint64_t{0};

  void propose(Choice choice);
  void add_bid(std::uint64_t candidate);
  void decide(Choice choice);
  void stop_at_candidate();
  void start_checkpoint(const FutureState* acknowledgement);
  void release_snapshot(LocalField& field);

  Engine& engine_;
  const Resumer& resumer_;
  CheckpointService* service_;
  std::uint64_t candidate_count_ = 0;
  std::uint64_t pending_candidate_ = no_candidate;  ///< This subtree's bid, and then the decision.
  std::optional<Choice> choice_;                    ///< From the proposal until the checkpoint starts.
  std::size_t missing_bid_count_ = 0;
  bool is_decided_ = false;

  std::optional<std::uint64_t> unacknowledged_position_;
  bool should_stop_ = false;
  std::optional<FutureReference> acknowledgement_;
};

}  // namespace reprise
