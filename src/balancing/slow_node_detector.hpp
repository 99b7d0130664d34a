#pragma once

#include "balancing/load_report.hpp"
#include "placement/slow_node.hpp"

namespace reprise {

/// Finds the nodes for which an ordinary machine would gain more than moving tiles can.
class SlowNodeDetector {
 public:
  /// `slowness` is the balancer's estimate for each node, or empty.
  void add_window(const LoadWindow& window, const std::vector<double>& slowness);
  /// The nodes that were slow in both of the last two periods, slowest first. Node 0 is never among them, because
  /// standard output would move to another machine.
  [[nodiscard]] const std::vector<SlowNode>& get_slow_nodes() const { return slow_nodes_; }

 private:
  struct Node {
    // Sums over the current period.
    double elapsed_seconds = 0;
    double busy_seconds = 0;
    double task_count = 0;
    double slowdown = 1;  ///< In the previous period.
  };

  void end_period(const std::vector<double>& slowness);

  std::vector<Node> nodes_;
  std::vector<SlowNode> slow_nodes_;
};

}  // namespace reprise
