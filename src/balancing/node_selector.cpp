#include "balancing/node_selector.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "data/registry.hpp"

namespace reprise {
namespace {

/// A rate is measured for so long before a trial, at its start, and later.
constexpr double baseline_period_seconds = 1.2;
constexpr double first_period_seconds = 2.4;
constexpr double later_period_seconds = 10;
constexpr double min_gain = 1.1;
/// The fastest machines change within minutes. A selection that has had this gain is then chosen again at once.
constexpr double min_renewed_gain = 1.25;
/// The windows at the start and after a change that are not measured.
constexpr int transition_window_count = 2;
/// On the nodes of a trial, the tasks take this share of the present time. That bounds the loss if the waits remain.
constexpr double trial_task_share = 1.0 / 3;
/// The share of the nodes that a trial keeps.
constexpr double max_kept_node_share = 0.6;
/// In a second. A run that waits only for halos has gained nothing: see journal/critical-path-of-a-step.md.
constexpr double min_reduction_rate = 10;
/// Nodes that are busier than this do not mostly wait. It also ends a selection.
constexpr double max_busy_share = 0.75;
/// It doubles with each use.
constexpr double first_retry_delay_seconds = 30;
constexpr double min_tile_count_task_share = 0.05;

std::vector<std::uint32_t> list_all_nodes(std::uint32_t node_count) {
  std::vector<std::uint32_t> nodes(node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void NodeSelector::Period::add_window(const LoadWindow& window) {
  seconds += window.elapsed_seconds;
  position_count += static_cast<double>(window.position_count);
  reduction_count += static_cast<double>(window.critical_reduction_count);
  nodes.resize(window.nodes.size());
  for (const NodeLoad& node : window.nodes) {
    if (node.tiles.empty()) continue;
    task_seconds += node.busy_seconds - node.overhead_seconds;
    busy_seconds += node.busy_seconds;
    worker_seconds += static_cast<double>(node.elapsed_seconds) * node.worker_count;
    node_seconds += node.elapsed_seconds;
    NodeTimes& times = nodes[node.node];
    times.round_trip_seconds += node.round_trip_seconds;
    times.round_trip_count += node.round_trip_seconds > 0 ? 1 : 0;
    for (const TileLoad& load : node.tiles) {
      if (load.sample_count == 0) continue;
      task_seconds_by_tile_count[get_tile_count(load.tile)] += load.seconds;
      times.task_seconds += load.seconds;
      times.task_count += load.task_count;
    }
  }
}

std::vector<std::uint32_t> NodeSelector::Period::rank_nodes() const {
  std::vector<std::uint32_t> ranking;
  std::vector<double> round_trips;
  std::vector<double> durations;
  for (std::uint32_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].round_trip_count == 0) continue;
    ranking.push_back(node);
    round_trips.push_back(nodes[node].round_trip_seconds / nodes[node].round_trip_count);
    durations.push_back(nodes[node].task_seconds / std::max(nodes[node].task_count, 1.0));
  }
  if (ranking.empty()) return {};
  const double typical_round_trip = compute_median(round_trips);
  const double typical_duration = std::max(compute_median(durations), 1e-9);
  std::vector<double> scores(nodes.size());
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    // Tasks that are shorter than most usually have light tiles, and say nothing about the node.
    scores[ranking[index]] =
        round_trips[index] / typical_round_trip + std::max(durations[index] / typical_duration, 1.0);
  }
  std::ranges::stable_sort(ranking, {}, [&](std::uint32_t node) { return scores[node]; });
  return ranking;
}

std::set<std::uint32_t> NodeSelector::Period::list_major_tile_counts() const {
  double total_seconds = 0;
  for (const auto& entry : task_seconds_by_tile_count) total_seconds += entry.second;
  std::set<std::uint32_t> tile_counts;
  for (const auto& [tile_count, tile_seconds] : task_seconds_by_tile_count) {
    if (tile_count <= max_tile_count && tile_seconds > min_tile_count_task_share * total_seconds)
      tile_counts.insert(tile_count);
  }
  return tile_counts;
}

NodeSelector::NodeSelector(std::uint32_t node_count)
    : node_count_(node_count),
      selected_nodes_(list_all_nodes(node_count)),
      skipped_window_count_(transition_window_count),
      retry_delay_seconds_(first_retry_delay_seconds) {}

std::optional<TileMap> NodeSelector::add_window(const LoadWindow& window, const TileMap& tile_map,
                                                const Fields& fields) {
  seconds_ += window.elapsed_seconds;
  if (skipped_window_count_ != 0) {
    --skipped_window_count_;
    return std::nullopt;
  }
  period_.add_window(window);
  if (period_.seconds < get_period_seconds()) return std::nullopt;
  std::optional<TileMap> target = end_period(std::exchange(period_, {}), tile_map, fields);
  if (target) skipped_window_count_ = transition_window_count;
  return target;
}

std::optional<TileMap> NodeSelector::end_period(const Period& period, const TileMap& tile_map, const Fields& fields) {
  const double position_rate = period.position_count / period.seconds;
  std::set<std::uint32_t> tile_counts = period.list_major_tile_counts();
  if (!trials_.empty()) {
    Trial& trial = trials_.back();
    const double gain = position_rate / trial.position_rate;
    const bool is_first_period = trial.gain == 0;
    if (is_first_period) trial.gain = gain;
    if (trial.gain < min_gain || period.busy_seconds > max_busy_share * period.worker_seconds ||
        fields.bytes > 2 * max_field_bytes_per_worker * period.worker_seconds / period.seconds)
      return undo_trial(true);
    if (gain * gain < trial.gain) return undo_trial(trial.gain < min_renewed_gain);
    std::set<std::uint32_t> new_tile_counts = tile_counts;
    std::erase_if(new_tile_counts, [&](std::uint32_t tile_count) {
      return std::ranges::all_of(tile_map.get_homes(tile_count),
                                 [&](auto home) { return tile_count == 1 || is_selected(home); });
    });
    if (!new_tile_counts.empty()) return distribute_tiles(tile_map, new_tile_counts);
    // Later, longer waits rather mean that the selected nodes have become slow.
    if (!is_first_period) return std::nullopt;
  }
  if (seconds_ < next_trial_seconds_) return std::nullopt;
  std::vector<std::uint32_t> nodes = choose_fewer_nodes(period, fields.bytes);
  if (nodes.empty()) return std::nullopt;
  trials_.push_back({std::exchange(selected_nodes_, std::move(nodes)), tile_map, position_rate});
  tile_counts.insert(fields.tile_counts.begin(), fields.tile_counts.end());
  return distribute_tiles(tile_map, tile_counts);
}

double NodeSelector::get_period_seconds() const {
  if (trials_.empty()) return baseline_period_seconds;
  return trials_.back().gain == 0 ? first_period_seconds : later_period_seconds;
}

TileMap NodeSelector::undo_trial(bool should_delay_next_trial) {
  Trial trial = std::move(trials_.back());
  trials_.pop_back();
  if (should_delay_next_trial)
    next_trial_seconds_ = seconds_ + std::exchange(retry_delay_seconds_, 2 * retry_delay_seconds_);
  selected_nodes_ = std::move(trial.selected_nodes);
  return std::move(trial.tile_map);
}

std::vector<std::uint32_t> NodeSelector::choose_fewer_nodes(const Period& period, double field_bytes) const {
  if (period.reduction_count < min_reduction_rate * period.seconds ||
      period.busy_seconds >= max_busy_share / 2 * period.worker_seconds)
    return {};
  const double node_count = period.node_seconds / period.seconds;
  const double worker_count = period.worker_seconds / period.seconds;
  const double kept_share = std::max({period.task_seconds / period.worker_seconds / trial_task_share,
                                      field_bytes / max_field_bytes_per_worker / worker_count, min_kept_node_share});
  if (kept_share > max_kept_node_share) return {};
  std::vector<std::uint32_t> nodes = period.rank_nodes();  // A network of low latency has none.
  const auto kept_count = static_cast<std::size_t>(std::max(1L, std::lround(kept_share * node_count)));
  if (nodes.size() <= kept_count) return {};
  nodes.resize(kept_count);
  std::ranges::sort(nodes);
  return nodes;
}

TileMap NodeSelector::distribute_tiles(TileMap tile_map, const std::set<std::uint32_t>& tile_counts) const {
  for (const std::uint32_t tile_count : tile_counts) {
    if (tile_count <= 1) continue;
    std::vector<std::uint32_t> homes = TileMap(selected_nodes_.size()).get_homes(tile_count);
    for (std::uint32_t& home : homes) home = selected_nodes_[home];
    tile_map.set_homes(tile_count, std::move(homes));
  }
  return tile_map;
}

bool NodeSelector::is_selected(std::uint32_t node) const { return std::ranges::count(selected_nodes_, node) != 0; }

void NodeSelector::set_selected_nodes(std::vector<std::uint32_t> nodes) {
  selected_nodes_ = std::move(nodes);
  period_ = {};
  skipped_window_count_ = transition_window_count;
}

LoadWindow NodeSelector::restrict_window(LoadWindow window) const {
  std::vector<NodeLoad> loads = std::exchange(window.nodes, {});
  for (std::uint32_t index = 0; index < selected_nodes_.size(); ++index)
    window.nodes.emplace_back(std::move(loads[selected_nodes_[index]])).node = index;
  return window;
}

TileMap NodeSelector::restrict_tile_map(const TileMap& tile_map) const {
  if (selected_nodes_.size() == node_count_) return tile_map;
  // A tile on another node has little work, and counts for any selected one.
  std::vector<std::uint32_t> indices(node_count_);
  for (std::uint32_t node = 0; node < node_count_; ++node) indices[node] = node % selected_nodes_.size();
  for (std::uint32_t index = 0; index < selected_nodes_.size(); ++index) indices[selected_nodes_[index]] = index;
  TileMap restricted(selected_nodes_.size(), tile_map.get_version());
  for (auto [tile_count, homes] : tile_map.get_assignments()) {
    for (std::uint32_t& home : homes) home = indices[home];
    restricted.set_homes(tile_count, std::move(homes));
  }
  return restricted;
}

TileMap NodeSelector::apply_moves(TileMap tile_map, std::vector<TileMove> moves) const {
  for (TileMove& move : moves) {
    move.source = tile_map.get_home(move.tile, move.tile_count);
    move.destination = selected_nodes_[move.destination];
  }
  std::erase_if(moves, [](const TileMove& move) { return move.source == move.destination; });
  tile_map.apply_moves(moves);
  return tile_map;
}

}  // namespace reprise
