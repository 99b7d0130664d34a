#pragma once

#include <optional>
#include <string>

#include "engine/engine.hpp"

namespace reprise {

/// Agrees on a point of the stream at which every node acts on a proposal of node 0.
///
/// A candidate is a program point at which nothing is unreleased and which a resume can find by its position alone.
/// On a proposal, each node reports the next candidate that it has not passed, and does not issue beyond that one until
/// it knows the highest. So there is no traffic between proposals, and execution does not pause.
class StreamBarrier {
 public:
  struct MessageTypes {
    Control proposal;
    Control candidate;
    Control decision;
  };

  StreamBarrier(Engine& engine, MessageTypes types);

  /// Node 0 only, and only while no proposal is pending. A proposal that comes too late in the program is never
  /// reached.
  void propose(std::string proposal);
  /// From a proposal until this node has reached its candidate.
  [[nodiscard]] bool is_pending() const { return proposal_.has_value(); }
  /// Call this at every candidate. Returns true at the agreed one, where take_proposal() must follow.
  bool pass_candidate() {
    if (candidate_count_ >= stop_candidate_) [[unlikely]] {
      wait_for_decision();
    }
    return candidate_count_++ == stop_candidate_;
  }
  std::string take_proposal();
  /// Blocks until no other node waits for a message of this barrier.
  void wait_for_decision();

 private:
  static constexpr std::uint64_t no_candidate = ~std::uint64_t{0};

  void add_candidate(std::uint64_t candidate);
  void broadcast_decision(std::uint64_t candidate);

  Engine& engine_;
  MessageTypes types_;
  std::uint64_t candidate_count_ = 0;
  std::uint64_t stop_candidate_ = no_candidate;  ///< What this subtree has reported, and then the decision.
  std::uint64_t highest_candidate_ = 0;
  std::size_t missing_candidate_count_ = 0;
  bool is_decided_ = true;
  std::optional<std::string> proposal_;
};

}  // namespace reprise
