#pragma once

#include "messaging/collectives.hpp"

namespace reprise {

/// Adapts the collectives to the program and to the machines, ever more rarely as the run goes on.
class CollectiveTuner {
 public:
  CollectiveTuner(NodeLayout layout, bool may_spin, Messenger& messenger, ExecutionState& execution,
                  Collectives& collectives)
      : layout_(layout), may_spin_(may_spin), messenger_(messenger), execution_(execution), collectives_(collectives) {}

  /// Call it where the program waits anyway: it may block until every node has reached `mark`.
  void tune_if_due(StreamMark mark) {
    if (collectives_.get_call_count() >= next_call_count_) tune_collectives(mark);
  }

 private:
  /// The adaptation happens at this count of collectives, and again whenever the count has grown by this factor.
  static constexpr std::uint64_t growth_factor = 16;

  /// Fits the tree to the nodes that have exchanged data since the last time, and chooses the ReductionPattern.
  void tune_collectives(StreamMark mark);

  NodeLayout layout_;
  bool may_spin_;
  Messenger& messenger_;
  ExecutionState& execution_;
  Collectives& collectives_;
  std::uint64_t next_call_count_ = growth_factor;
};

}  // namespace reprise
