#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>

#include "balancing/load_report.hpp"
#include "placement/tile_map.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// What a node tells node 0 when its tasks have become much longer, or are no longer so.
struct SlowdownNotice {
  std::uint32_t node = 0;
  std::uint32_t is_slowed = 0;
  /// If it is not 0, the tasks of most of the node's tiles of this tile count have become many times longer.
  std::uint32_t tile_count = 0;
};

/// Finds that this node has become so slow that the Balancer's windows, which count samples, would take minutes.
class SlowdownDetector {
 public:
  /// The time between calls of end_period().
  static constexpr Duration period = std::chrono::seconds(1);

  explicit SlowdownDetector(std::uint32_t node) : node_(node) {}

  /// `task_count` tasks of `tile` have taken `duration` in total.
  void add_sample(TileId tile, std::uint32_t task_count, Duration duration);
  /// Returns a notice if node 0 needs one.
  std::optional<SlowdownNotice> end_period(const TileMap& tile_map);

 private:
  struct Totals {
    Duration duration{};
    std::uint64_t task_count = 0;
  };

  /// Returns SlowdownNotice::tile_count.
  [[nodiscard]] std::uint32_t find_slow_tile_count(const TileMap& tile_map) const;

  std::uint32_t node_;
  Totals period_totals_;
  Totals usual_totals_;  ///< Decaying sums of the periods that were not slow.
  int usual_period_count_ = 0;
  std::optional<Duration> usual_task_duration_;
  int slow_period_count_ = 0;                                    ///< Consecutive ones, under one tile map.
  absl::flat_hash_map<TileId, std::uint32_t> slow_task_counts_;  ///< In those periods.
  std::uint64_t map_version_ = 0;
  bool is_slowed_ = false;
};

/// Node 0's summary of the notices. If many nodes are slowed, the program has changed and not a machine.
class SlowdownTally {
 public:
  explicit SlowdownTally(std::uint32_t node_count) : node_count_(node_count) {}

  void add_notice(const SlowdownNotice& notice);
  /// Returns the notice of a node that should lose its tiles, once.
  std::optional<SlowdownNotice> take_slow_node();

 private:
  std::uint32_t node_count_;
  std::set<std::uint32_t> slowed_nodes_;
  std::vector<SlowdownNotice> confirmations_;  ///< At most one for each node.
};

/// The most nodes that count as slow at one time.
constexpr std::size_t get_max_slow_node_count(std::uint32_t node_count) { return node_count < 4 ? 1 : node_count / 4; }

}  // namespace reprise
