#pragma once

#include <optional>

#include "balancing/load_report.hpp"

namespace reprise {

/// Chooses the machines that hold tiles while some lose their cores to a hypervisor. Such a machine delays every frame
/// by milliseconds, however few tiles it has, and all others wait for it. So it is left empty, together with a reserve
/// of machines that replace those whose steal time begins later. journal/machines-of-8-cores.md has the measurements.
///
/// A machine's *steal share* is its steal time over the time for which it wanted to run. The predicted time of a run is
/// that of its work on the selected nodes plus a constant wait, divided by 1 minus their highest share.
class StealPolicy {
 public:
  using Nodes = std::vector<std::uint32_t>;

  /// Call it for every window, with all nodes. `is_set_up` says that the window's tasks are not those of the loop.
  void add_window(const LoadWindow& window, const Nodes& selected, bool is_set_up);
  /// Whether the latency is high, and some node has a much higher steal share than another.
  [[nodiscard]] bool has_uneven_steal() const;
  /// Whether enough of the loop has been measured for a choice.
  [[nodiscard]] bool is_calibrated() const;

  /// Returns `selected` with some nodes replaced, once the time that they have cost justifies moving their tiles.
  std::optional<Nodes> choose_replacements(const Nodes& selected, double field_bytes);
  /// Returns another number of nodes, in ascending order, if that justifies a new partition. With `is_first_map`, one
  /// is due anyway.
  std::optional<Nodes> choose_other_count(const Nodes& selected, double field_bytes, bool is_first_map);
  /// Call it when a choice has taken effect.
  void reset_losses() { replacement_loss_seconds_ = count_loss_seconds_ = 0; }

 private:
  /// A steal share over sums whose terms decay.
  struct Average {
    double steal_seconds = 0;
    double runnable_seconds = 0;

    void add_window(const NodeLoad& node, double memory_seconds);
    [[nodiscard]] double get_share() const;
  };
  struct Node {
    Average recent;
    /// Of the windows in which it was selected. A busy host still runs a machine that asks for little, so the others
    /// prove nothing.
    Average loaded;

    [[nodiscard]] double get_expected_share() const;
  };

  [[nodiscard]] double get_max_recent_share(const Nodes& nodes) const;
  /// All nodes, by ascending expected share.
  [[nodiscard]] Nodes rank_nodes() const;
  [[nodiscard]] Nodes replace_nodes(Nodes selected) const;
  /// Over the present time.
  [[nodiscard]] double predict_time(std::size_t node_count, double max_share) const;
  /// Adds the latest window to `loss_seconds`, and returns whether that justifies a migration of `bytes` for each node.
  bool add_loss(double& loss_seconds, double lost_share, double bytes) const;

  std::vector<Node> nodes_;
  bool has_high_latency_ = false;
  double window_seconds_ = 0;
  double loop_seconds_ = 0;
  double worker_count_ = 1;  ///< The mean over the nodes.
  // Moving averages.
  double busy_node_count_ = 0;  ///< The nodes without steal time that the present rate would keep busy.
  double wait_share_ = 0;       ///< Of the present time: what neither the work nor the steal time explains.
  double replacement_loss_seconds_ = 0;
  double count_loss_seconds_ = 0;
};

}  // namespace reprise
