#pragma once

#include <optional>

#include "balancing/load_report.hpp"

namespace reprise {

/// Chooses the machines that hold tiles while some lose their cores to a hypervisor. Such a machine delays every frame
/// by milliseconds, however few tiles it has, and all others wait for it. So it is left empty, together with a reserve
/// of machines that replace those whose steal time begins later. journal/machines-of-8-cores.md has the measurements.
class StealPolicy {
 public:
  using Nodes = std::vector<std::uint32_t>;

  /// Call it for every window. `window` has all nodes.
  void add_window(const LoadWindow& window);
  /// Whether the latency is high, and some node has much more steal time than another.
  [[nodiscard]] bool has_uneven_steal() const;

  /// Returns `selected` with some nodes replaced, once the time that they have cost justifies moving their tiles.
  std::optional<Nodes> choose_replacements(const Nodes& selected, double field_bytes);
  /// Returns another number of nodes, in ascending order, if that justifies a new partition. With `is_first_map`, one
  /// is due anyway.
  std::optional<Nodes> choose_other_count(const Nodes& selected, double field_bytes, bool is_first_map);
  /// Call it when a choice has taken effect.
  void reset_losses() { replacement_loss_seconds_ = count_loss_seconds_ = 0; }

 private:
  /// Sums whose terms decay.
  struct Average {
    double steal_seconds = 0;
    double runnable_seconds = 0;

    void add_window(const NodeLoad& node, double memory_seconds);
    [[nodiscard]] double get_share() const;
  };
  struct Node {
    Average recent;
    Average lasting;
  };

  [[nodiscard]] double get_share(std::uint32_t node) const { return nodes_[node].recent.get_share(); }
  [[nodiscard]] double get_max_share(const Nodes& nodes) const;
  /// All nodes, starting with those that are least likely to have steal time soon.
  [[nodiscard]] Nodes rank_nodes() const;
  [[nodiscard]] Nodes replace_nodes(Nodes selected) const;
  [[nodiscard]] std::size_t choose_count(double field_bytes) const;
  /// Adds the latest window to `loss_seconds`, and returns whether that justifies a migration of `bytes` for each node.
  bool add_loss(double& loss_seconds, double lost_share, double bytes) const;

  std::vector<Node> nodes_;
  bool has_high_latency_ = false;
  double window_seconds_ = 0;
  double worker_count_ = 1;     ///< The mean over the nodes.
  double busy_node_count_ = 0;  ///< The nodes whose workers the run would keep busy. A moving average.
  double replacement_loss_seconds_ = 0;
  double count_loss_seconds_ = 0;
};

}  // namespace reprise
