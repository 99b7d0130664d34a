#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <random>
#include <set>

#include "balancing/balancer.hpp"

namespace reprise::testing {

/// A square grid of tiles on nodes that run in lock step. It produces the windows that such a run would measure.
class SyntheticCluster {
 public:
  SyntheticCluster(std::uint32_t node_count, std::uint32_t side, BalancingMethod method = BalancingMethod::combined)
      : slowness(node_count, 1), side_(side), balancer_(method), tiles_(side * side), tile_map_(node_count) {
    std::iota(tiles_.begin(), tiles_.end(), 0);
  }

  /// The tasks in one step of the tile at (x, y) in the unit square.
  std::function<double(double x, double y, std::uint32_t phase)> get_task_count = [](double, double, std::uint32_t) {
    return 10;
  };
  std::function<double(double x, double y)> get_task_seconds = [](double, double) { return 1e-4; };
  std::uint32_t phase_count = 1;
  std::vector<double> slowness;
  double peer_seconds = 1e-6;
  double latency_seconds = 0;     ///< All nodes wait this long in each step.
  bool has_high_latency = false;  ///< The nodes report `latency_seconds` as their round trip time.
  std::uint32_t worker_count = 1;
  double tile_bytes = 0;
  double noise = 0.01;  ///< The standard deviation of each node's speed in a window.
  bool has_traffic = true;
  std::size_t moved_tile_count = 0;

  void shuffle_tile_numbers() { std::shuffle(tiles_.begin(), tiles_.end(), random_); }

  /// Gives the tile map the version of one that a checkpoint has restored.
  void mark_map_as_restored() { tile_map_.apply_moves({}); }

  void run_windows(int window_count) {
    for (int index = 0; index < window_count; ++index) {
      const std::vector<TileMove> moves = balancer_.add_window(measure_window(), tile_map_, tile_bytes * tiles_.size());
      if (moves.empty()) continue;
      tile_map_.apply_moves(moves);
      balancer_.record_migration(step_seconds_);
      moved_tile_count += moves.size();
    }
  }

  /// The time of perfectly divided work over the time of a step in the last window, both without noise.
  [[nodiscard]] double get_efficiency() const { return ideal_seconds_ / step_seconds_; }
  [[nodiscard]] std::ptrdiff_t count_tiles(std::uint32_t node) const {
    return std::ranges::count(tile_map_.get_homes(tiles_.size()), node);
  }
  [[nodiscard]] double get_min_window_seconds() const { return balancer_.get_min_window_seconds(); }
  [[nodiscard]] double get_mean_peer_count() const { return mean_peer_count_; }

 private:
  static constexpr float step_count = 10;

  void measure_tile(std::uint32_t cell, LoadWindow& window, std::vector<std::set<std::uint32_t>>& peers) const {
    const std::uint32_t node = homes_[tiles_[cell]];
    const TileId id = get_tile_id(tiles_[cell], tiles_.size());
    const std::uint32_t row = cell / side_;
    const double x = (cell % side_ + 0.5) / side_;
    const double y = (row + 0.5) / side_;
    for (std::uint32_t phase = 0; phase < phase_count; ++phase) {
      const auto count = static_cast<float>(step_count * get_task_count(x, y, phase));
      window.nodes[node].tiles.push_back({id, phase, static_cast<std::uint32_t>(count), count,
                                          static_cast<float>(count * get_task_seconds(x, y) * slowness[node])});
    }
    for (const std::uint32_t other : {cell - 1, cell + 1, cell - side_, cell + side_}) {
      if (other >= tiles_.size() || (other / side_ != row && other % side_ != cell % side_)) continue;
      if (homes_[tiles_[other]] != node) peers[node].insert(homes_[tiles_[other]]);
      if (!has_traffic || !balancer_.needs_traffic()) continue;
      window.nodes[node].traffic.push_back({id, get_tile_id(tiles_[other], tiles_.size()), step_count, 3e4});
    }
  }

  LoadWindow measure_window() {
    homes_ = tile_map_.get_homes(tiles_.size());
    LoadWindow window{100000, 0, std::vector<NodeLoad>(slowness.size())};
    std::vector<std::set<std::uint32_t>> peers(slowness.size());
    for (std::uint32_t cell = 0; cell < tiles_.size(); ++cell) measure_tile(cell, window, peers);
    std::vector<double> max_seconds(phase_count);
    double work = 0;
    double capacity = 0;
    mean_peer_count_ = 0;
    for (std::uint32_t index = 0; index < slowness.size(); ++index) {
      NodeLoad& node = window.nodes[index];
      node.node = index;
      node.worker_count = worker_count;
      node.round_trip_seconds = has_high_latency ? static_cast<float>(latency_seconds) : 0;
      node.overhead_seconds = node.message_seconds =
          static_cast<float>(step_count * peer_seconds * peers[index].size());
      std::ranges::stable_sort(node.tiles, {}, &TileLoad::tile);
      std::vector<double> seconds(phase_count, node.message_seconds / static_cast<double>(phase_count));
      const double factor = std::exp(noise * std::normal_distribution()(random_));
      for (TileLoad& load : node.tiles) {
        seconds[load.phase] += load.seconds / static_cast<float>(worker_count);
        work += load.seconds / slowness[index];
        load.seconds *= static_cast<float>(factor);
      }
      std::ranges::transform(seconds, max_seconds, max_seconds.begin(), std::ranges::max);
      capacity += worker_count / slowness[index];
      mean_peer_count_ += static_cast<double>(peers[index].size()) / static_cast<double>(slowness.size());
    }
    step_seconds_ = std::accumulate(max_seconds.begin(), max_seconds.end(), 0.0) / step_count + latency_seconds;
    ideal_seconds_ = work / capacity / step_count;
    window.elapsed_seconds = step_seconds_ * step_count;
    for (NodeLoad& node : window.nodes) node.elapsed_seconds = static_cast<float>(window.elapsed_seconds);
    return window;
  }

  std::uint32_t side_;
  Balancer balancer_;
  std::mt19937 random_{1};
  std::vector<std::uint32_t> tiles_;  ///< The tile number of each cell of the grid, row by row.
  TileMap tile_map_;
  std::vector<std::uint32_t> homes_;
  double step_seconds_ = 0;
  double ideal_seconds_ = 0;
  double mean_peer_count_ = 0;
};

}  // namespace reprise::testing
