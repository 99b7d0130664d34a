#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "balancing/cost_model.hpp"
#include "balancing/load_report.hpp"
#include "placement/tile_map.hpp"

namespace reprise {

/// A moving average of the medians of three consecutive samples, so that one unusual window has no effect.
class FilteredValue {
 public:
  [[nodiscard]] double get_value() const { return value_; }
  void reset(double value) { previous_ = {value_ = value, value}; }
  void scale(double factor) {
    value_ *= factor;
    for (double& sample : previous_) sample *= factor;
  }
  /// A change by more than `step_factor` is followed at once.
  void add_sample(double sample, double weight, std::optional<double> step_factor = std::nullopt) {
    const auto [low, high] = std::minmax(previous_[0], previous_[1]);
    const double median = std::clamp(sample, low, high);
    const bool is_step = step_factor && (median > *step_factor * value_ || *step_factor * median < value_);
    value_ = is_step ? median : std::lerp(value_, median, weight);
    previous_ = {previous_[1], sample};
  }

 private:
  double value_ = 0;
  std::array<double, 2> previous_{};
};

/// Estimates each tile's work and each node's speed from the windows so far.
///
/// A task's time is the product of the two, and no window separates them. A change that most of a node's tiles share is
/// attributed to the node. A tile that moves reveals the ratio of two nodes' speeds, which corrects wrong attributions.
class LoadModel {
 public:
  void add_window(const LoadWindow& window);

  [[nodiscard]] TileId get_tile(std::uint32_t vertex) const { return tiles_[vertex].id; }
  /// The home of each vertex.
  [[nodiscard]] std::vector<std::uint32_t> list_homes(const TileMap& tile_map) const;
  /// Call it once for each window, with the homes during that window. The higher `wait_share` is, the less the
  /// capacity of a node is worth, and the more it counts that the node has been slow at times.
  const CostModel& update_cost_model(const std::vector<std::uint32_t>& homes, double wait_share);
  /// Whether some node has reported a round trip time.
  [[nodiscard]] bool has_high_latency() const { return has_high_latency_; }
  [[nodiscard]] const CostModel& get_cost_model() const { return cost_model_; }
  /// The elapsed seconds for each stream position in the last few windows.
  [[nodiscard]] double get_elapsed_seconds() const { return elapsed_seconds_; }
  /// Whether the last window has changed the number of tasks of a tile with a noticeable load.
  [[nodiscard]] bool has_stream_changed() const;
  /// The typical error with which a node's task time in a window was predicted, in seconds for each stream position.
  [[nodiscard]] double get_noise_seconds() const { return noise_seconds_; }
  /// The mean number of tasks that a worker runs for each stream position.
  [[nodiscard]] double get_worker_task_rate() const;

 private:
  struct Neighbor {
    std::uint32_t vertex = 0;
    double access_rate = 0;
    double volume_rate = 0;
    std::uint32_t miss_count = 0;  ///< Consecutive measurements of the tile's traffic that lacked this neighbour.
  };
  struct Measurement {
    double task_rate = 0;
    double task_seconds = 0;  ///< The mean duration of a task; 0 without samples.
    double sample_count = 0;
    PhaseTimes phase_task_rates{};
    PhaseTimes phase_task_seconds{};

    [[nodiscard]] double get_seconds() const { return task_rate * task_seconds; }
  };
  struct Tile {
    TileId id = 0;
    std::uint32_t node = 0;  ///< Where it was last timed.
    std::uint32_t previous_node = 0;
    double task_seconds = 0;  ///< On a typical node.
    double confidence = 0;    ///< The weight of `task_seconds` against that of one reliable window.
    double task_rate = 0;
    double sample_count = 0;
    bool has_new_rate = false;  ///< It runs another number of tasks than before.
    /// Windows in which the new tasks may still be starting to run, so that `task_seconds` predicts nothing.
    int transition_window_count = 0;
    Measurement latest{};
    Measurement previous{};
    std::vector<Neighbor> neighbors{};

    [[nodiscard]] double get_work() const { return task_rate * task_seconds; }
  };
  struct Node {
    NodeTotals totals;
    FilteredValue slowness;
    FilteredValue fixed_share;  ///< Of the elapsed time, which for each position is far longer in a set-up phase.
    double latest_slowness = 1;
    double tile_variance = 0;         ///< Of the logarithms of its tiles' estimates of `latest_slowness`.
    bool is_timed = true;             ///< Some tile has told its speed in the latest window.
    double peak_slowness = 0;         ///< Rises with `slowness`, and falls at a limited rate.
    std::size_t peak_tile_count = 0;  ///< Its tiles when `peak_slowness` was measured.
    double mean_penalty = 1;          ///< A long average of a high power of `latest_slowness`.
    double task_rate = 0;
    std::vector<std::uint32_t> vertices;  ///< The tiles that were last measured here.

    /// 1 if its tiles agree about its speed, and towards 0 if their durations are mostly noise.
    [[nodiscard]] double get_reliability() const;
  };

  std::uint32_t get_vertex(TileId id);
  void store_measurements(const LoadWindow& window);
  void store_traffic(const LoadWindow& window);
  /// Whether the latest durations of `tile` can be compared with its earlier ones.
  [[nodiscard]] bool is_speed_sample(const Tile& tile) const;
  void initialize_speeds();
  void initialize_noise();
  void update_noise();
  void update_speeds();
  void correct_speeds_by_moves();
  void update_work(std::uint64_t position_count);
  double estimate_slowness(Node& node, std::size_t tile_count, double wait_share) const;
  void build_edges();
  void calibrate_overheads(const std::vector<std::uint32_t>& homes);
  void add_unmeasured_costs(double wait_share);

  absl::flat_hash_map<TileId, std::uint32_t> vertices_;
  std::vector<Tile> tiles_;
  std::vector<Node> nodes_;
  std::uint64_t window_count_ = 0;
  double recent_seconds_ = 0;
  double recent_position_count_ = 0;
  double elapsed_seconds_ = 0;
  double noise_seconds_ = 0;
  double min_timed_work_ = 0;
  CostModel cost_model_;
  std::vector<double> edge_volumes_;
  bool has_stale_edges_ = true;
  bool has_high_latency_ = false;
};

}  // namespace reprise
