#pragma once

#include <vector>

#include "balancing/cost_model.hpp"
#include "balancing/load_report.hpp"

namespace reprise {

/// Remembers how much of each machine's time its hypervisor has withheld. Such a machine delays each message too, so it
/// holds up its peers however few tiles it has. Unlike task durations, steal time is also known while it has no tiles.
class StealHistory {
 public:
  void add_window(const LoadWindow& window);
  /// Raises the slowness of the nodes that have one worker and more steal time than the median. Those with clearly more
  /// become delayed, but at most a quarter of all.
  void penalize_nodes(std::vector<CostModel::Node>& nodes) const;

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
