#pragma once

#include <algorithm>
#include <map>

#include "cluster/agent_config.hpp"

namespace reprise::cluster {

/// For each neighbour in the tree, the number of heartbeat intervals since its last message.
using SilentTickCounts = std::map<NodeId, std::uint32_t>;

/// The number of heartbeats that a neighbour may miss. Unless the user has set it, it follows the measured delays.
class FailureTimeout {
 public:
  explicit FailureTimeout(const AgentConfig& config);

  /// Returns to the maximum timeout, because the earlier delays no longer apply.
  void set_node_count(std::size_t node_count);
  [[nodiscard]] std::size_t get_node_count() const { return std::max(node_count_, config_.nodes.size()); }
  /// `gap` is the time between two consecutive messages of one neighbour.
  void add_gap(Duration gap);
  /// `delay` is the highest get_own_delay() that this agent knows among the others.
  void set_remote_delay(Duration delay) { remote_delay_ = delay; }
  /// Call once in each heartbeat interval.
  void handle_tick();

  /// The highest recent delay of a heartbeat to this agent.
  [[nodiscard]] Duration get_own_delay() const { return own_delay_; }
  [[nodiscard]] std::uint32_t get_tick_count() const;
  [[nodiscard]] Duration get_duration() const { return get_tick_count() * config_.get_heartbeat_interval(); }

 private:
  const AgentConfig& config_;
  std::size_t node_count_ = 0;
  Duration own_delay_{0};
  Duration remote_delay_{0};
};

}  // namespace reprise::cluster
