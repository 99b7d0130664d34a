#pragma once

#include <vector>

#include "balancing/load_report.hpp"

namespace reprise {

/// The slowness of a node that must be emptied.
inline constexpr double delayed_node_slowness = 12;

/// Remembers how much of each machine's time its hypervisor has withheld. Such a machine delays each message too, so it
/// holds up its peers however few tiles it has. Unlike task durations, steal time is also known while it has no tiles.
class StealHistory {
 public:
  void add_window(const LoadWindow& window);
  /// For each node, the least slowness that the cost model should assume. It is 0 for most.
  [[nodiscard]] std::vector<double> list_min_slownesses() const;

 private:
  struct Times {
    double stolen_seconds = 0;
    double running_seconds = 0;

    void add_totals(const NodeTotals& totals, double memory_seconds);
    [[nodiscard]] double get_ratio() const;
  };
  struct Node {
    Times recent;
    Times lasting;
  };

  std::vector<Node> nodes_;
};

}  // namespace reprise
