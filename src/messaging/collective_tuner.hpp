#pragma once

#include "messaging/collectives.hpp"

namespace reprise {

/// Adapts the collectives to the program and to the network, ever more rarely as the run goes on.
class CollectiveTuner {
 public:
  CollectiveTuner(NodeLayout layout, Clock& clock, Messenger& messenger, ExecutionState& execution,
                  Collectives& collectives)
      : layout_(layout), clock_(clock), messenger_(messenger), execution_(execution), collectives_(collectives) {}

  /// Call it where the program waits anyway: it may block until every node has reached `mark`.
  void tune_if_due(StreamMark mark) {
    if (collectives_.get_usage().call_count >= next_rebuild_count_) rebuild_tree(mark);
    if (collectives_.get_usage().critical_count >= next_trial_count_) choose_radix(mark);
  }

 private:
  /// Each adaptation happens at this count, and again whenever the count has grown by this factor.
  static constexpr std::uint64_t growth_factor = 16;

  /// Fits the tree to the nodes that have exchanged data since the last time.
  void rebuild_tree(StreamMark mark);
  /// Times the tree and the all-gathers, and gives critical reductions the pattern that was fastest on node 0.
  void choose_radix(StreamMark mark);
  /// The median over `round_count` collectives.
  Duration measure_pattern(StreamMark mark, std::uint32_t radix, std::size_t round_count);
  /// Returns the `value` of node 0.
  std::uint32_t broadcast_value(StreamMark mark, std::uint32_t value);
  /// Blocks for the result.
  std::string run_collective(StreamMark mark, Collectives::Request request,
                             std::uint32_t radix = Collectives::tree_radix);

  NodeLayout layout_;
  Clock& clock_;
  Messenger& messenger_;
  ExecutionState& execution_;
  Collectives& collectives_;
  std::uint64_t next_rebuild_count_ = growth_factor;
  std::uint64_t next_trial_count_ = 2 * growth_factor;  ///< The first trial costs about as many collectives.
  std::uint32_t collective_count_ = 0;
};

}  // namespace reprise
