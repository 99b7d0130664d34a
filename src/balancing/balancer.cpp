#include "balancing/balancer.hpp"

#include <cmath>
#include <map>
#include <set>

#include "balancing/diffusion.hpp"
#include "balancing/partitioner.hpp"
#include "data/registry.hpp"

namespace reprise {
namespace {

/// With fewer samples of a typical tile, the ends of a window and the sampling distort the loads.
constexpr double min_sample_count = 12;
/// A window shorter than this needs more samples, since it may otherwise hold only a part of one timestep.
constexpr double short_window_seconds = 0.15;
constexpr double short_window_sample_count = 64;
/// A new partition moves most tiles, so it must gain this much more than diffusion.
constexpr double min_partition_gain = 0.03;
/// Connected regions of a plane have a mean of 6 neighbours, or 8 if corners count.
constexpr double max_planar_peer_count = 8;
/// The time that a task and its scheduling take depends by this much on the caches, and so on its placement.
constexpr double task_uncertainty_seconds = 1e-6;
/// The program's set-up lasts until the mean task durations of two consecutive windows are within this ratio.
constexpr double max_steady_duration_ratio = 1.4;
/// It also lasts while a window lacks most of the traffic of an earlier one. A partition without the traffic of the
/// loop would scatter the tiles.
constexpr std::size_t max_traffic_decline_factor = 4;
constexpr int max_set_up_window_count = 8;
/// Beside a plan that gains and moves these shares, a new partition costs little more.
constexpr double large_plan_gain = 0.15;
constexpr double large_plan_tile_share = 0.04;
/// From this wait share on, the nodes count as mostly waiting.
constexpr double min_waiting_share = 0.4;
/// The windows in which the first map is sought, and in which a restored map is not partitioned again.
constexpr std::uint64_t start_window_count = 16;
/// The faults of the initial blocks last, so their migration is due if it is repaid within this time.
constexpr double first_payback_seconds = 20;
/// For nodes that only wait for a network of high latency. Shorter windows show bursts that end before a migration.
constexpr double waiting_window_seconds = 0.6;
constexpr double utilization_weight = 0.1;
/// A window keeps the tiles of this many tile counts. Each point count of launches without accesses is a tile count.
constexpr std::size_t max_tile_count_kinds = 16;

/// 0 if the busier nodes hardly wait, and towards 1 if even they mostly wait for messages.
double get_wait_share(double utilization) { return 1 - std::pow(std::min(utilization / 0.85, 1.0), 2); }

/// A power mean over the nodes.
double measure_utilization(const LoadWindow& window) {
  std::vector<double> utilizations;
  for (const NodeLoad& node : window.nodes) {
    double busy_seconds = node.overhead_seconds;
    for (const TileLoad& load : node.tiles) busy_seconds += load.seconds;
    // After a migration, a node may still be running more tasks than the window gives it.
    const double busy_share = std::max<double>(busy_seconds / window.elapsed_seconds,
                                               node.busy_seconds / std::max(node.elapsed_seconds, 1e-9F));
    utilizations.push_back(std::clamp(busy_share / node.worker_count, 0.0, 1.0));
  }
  return compute_power_mean(utilizations, 8);
}

double get_mean_peer_count(const Assignment& assignment) {
  const std::size_t node_count = assignment.get_model().nodes.size();
  std::size_t total = 0;
  for (std::uint32_t node = 0; node < node_count; ++node) total += assignment.get_peer_count(node);
  return static_cast<double>(total) / static_cast<double>(node_count);
}

/// Sorts `entries` by `get_key`, and adds up those with equal keys.
template <class Entry, class GetKey, class Add>
void merge_entries(std::vector<Entry>& entries, const std::vector<Entry>& new_entries, GetKey get_key, Add add) {
  entries.insert(entries.end(), new_entries.begin(), new_entries.end());
  std::ranges::stable_sort(entries, {}, get_key);
  std::size_t count = 0;
  for (const Entry& entry : entries) {
    if (count != 0 && get_key(entries[count - 1]) == get_key(entry)) {
      add(entries[count - 1], entry);
    } else {
      entries[count++] = entry;
    }
  }
  entries.resize(count);
}

void merge_load(NodeLoad& total, const NodeLoad& part) {
  total.elapsed_seconds += part.elapsed_seconds;
  total.overhead_seconds += part.overhead_seconds;
  total.message_seconds += part.message_seconds;
  total.busy_seconds += part.busy_seconds;
  total.round_trip_seconds = part.round_trip_seconds;
  merge_entries(
      total.tiles, part.tiles, [](const TileLoad& load) { return std::pair(load.tile, load.phase); },
      [](TileLoad& sum, const TileLoad& load) {
        const float timed_count =
            (sum.sample_count != 0 ? sum.task_count : 0) + (load.sample_count != 0 ? load.task_count : 0);
        sum.sample_count += load.sample_count;
        sum.task_count += load.task_count;
        sum.seconds = (sum.seconds + load.seconds) * sum.task_count / std::max(timed_count, 1.0F);
      });
  merge_entries(
      total.traffic, part.traffic,
      [](const TileTraffic& traffic) { return std::pair(traffic.tile, traffic.other_tile); },
      [](TileTraffic& sum, const TileTraffic& traffic) {
        sum.access_count += traffic.access_count;
        sum.volume += traffic.volume;
      });
}

/// Keeps the tile counts with the most work, and returns them. The tasks of the others become overhead of their nodes.
/// A launch_at may name more tiles than a partition can have, and no tile map could hold their homes.
std::set<std::uint32_t> remove_minor_tile_counts(LoadWindow& window) {
  std::map<std::uint32_t, double> seconds;
  for (const NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) seconds[get_tile_count(load.tile)] += load.seconds;
    for (const TileTraffic& traffic : node.traffic) {
      for (const TileId tile : {traffic.tile, traffic.other_tile}) seconds.try_emplace(get_tile_count(tile));
    }
  }
  std::vector<std::pair<std::uint32_t, double>> ranking(seconds.begin(), seconds.upper_bound(max_tile_count));
  std::ranges::stable_sort(ranking, std::greater(), &std::pair<std::uint32_t, double>::second);
  ranking.resize(std::min(ranking.size(), max_tile_count_kinds));
  std::set<std::uint32_t> kept_counts;
  for (const auto& entry : ranking) kept_counts.insert(entry.first);
  if (kept_counts.size() != seconds.size())
    remove_tile_counts(window, [&](std::uint32_t tile_count) { return !kept_counts.contains(tile_count); });
  return kept_counts;
}

/// The most tiles that one node sends and receives, plus an allowance for analyzing the stream again.
double get_migration_size(const Assignment& current, const Assignment& planned) {
  std::vector<int> counts(current.get_model().nodes.size());
  for (std::size_t vertex = 0; vertex < current.get_homes().size(); ++vertex) {
    if (current.get_homes()[vertex] == planned.get_homes()[vertex]) continue;
    ++counts[current.get_homes()[vertex]];
    ++counts[planned.get_homes()[vertex]];
  }
  return std::ranges::max(counts) + 1 +
         0.1 * static_cast<double>(current.get_homes().size()) / static_cast<double>(counts.size());
}

bool is_large_plan(const Assignment& current, const Assignment& planned) {
  double moved_count = 0;
  for (std::size_t vertex = 0; vertex < current.get_homes().size(); ++vertex)
    moved_count += current.get_homes()[vertex] != planned.get_homes()[vertex] ? 1 : 0;
  return moved_count > large_plan_tile_share * static_cast<double>(current.get_homes().size()) &&
         planned.get_run_seconds() < (1 - large_plan_gain) * current.get_run_seconds();
}

std::vector<TileMove> list_moves(const LoadModel& model, const Assignment& current, const Assignment& planned) {
  std::vector<TileMove> moves;
  for (std::uint32_t vertex = 0; vertex < current.get_homes().size(); ++vertex) {
    const TileId tile = model.get_tile(vertex);
    const TileMove move{get_tile_index(tile), get_tile_count(tile), current.get_homes()[vertex],
                        planned.get_homes()[vertex]};
    if (move.source != move.destination) moves.push_back(move);
  }
  return moves;
}

}  // namespace

bool Balancer::merge_window(const LoadWindow& window) {
  if (merged_window_.nodes.size() != window.nodes.size()) {
    merged_window_ = window;
  } else {
    merged_window_.position_count += window.position_count;
    merged_window_.elapsed_seconds += window.elapsed_seconds;
    for (const NodeLoad& node : window.nodes) merge_load(merged_window_.nodes[node.node], node);
  }
  merged_tile_counts_ = remove_minor_tile_counts(merged_window_);
  // More than half of the time must belong to tiles with enough samples. A node's loads are sorted by tile.
  // The first window is discarded, and the second is all that the first plan has.
  const double min_seconds = short_window_seconds * (window_count_ == 0 ? 0 : window_count_ == 1 ? 3 : 1);
  const double required_count =
      merged_window_.elapsed_seconds < min_seconds ? short_window_sample_count : min_sample_count;
  double balance_seconds = 0;
  std::uint64_t total_sample_count = 0;
  std::uint64_t tile_count = 0;
  for (const NodeLoad& node : merged_window_.nodes) {
    for (auto load = node.tiles.begin(); load != node.tiles.end(); ++tile_count) {
      TileLoad sum{load->tile};
      for (; load != node.tiles.end() && load->tile == sum.tile; ++load) {
        // The samples may be of tasks from before the window.
        sum.sample_count += std::min(load->sample_count, static_cast<std::uint32_t>(load->task_count));
        sum.seconds += load->seconds;
      }
      total_sample_count += sum.sample_count;
      balance_seconds += sum.sample_count >= required_count ? sum.seconds : -sum.seconds;
    }
  }
  // One long task must not hold back the others for a multiple of its duration.
  return merged_window_.position_count != 0 &&
         (balance_seconds > 0 || total_sample_count > 2 * required_count * tile_count);
}

bool Balancer::has_set_up_ended(const LoadWindow& window) {
  if (window_count_ > 1) return true;
  double seconds = 0;
  double task_count = 0;
  std::size_t traffic_count = 0;
  for (const NodeLoad& node : window.nodes) {
    traffic_count += node.traffic.size();
    for (const TileLoad& load : node.tiles) {
      seconds += load.seconds;
      task_count += load.task_count;
    }
  }
  const double previous_seconds = std::exchange(set_up_task_seconds_, seconds / std::max(task_count, 1.0));
  set_up_traffic_count_ = std::max(set_up_traffic_count_, traffic_count);
  window_count_ = 1;
  if (++set_up_window_count_ == 1) return false;
  const auto [shorter, longer] = std::minmax(previous_seconds, set_up_task_seconds_);
  const bool has_traffic = max_traffic_decline_factor * traffic_count >= set_up_traffic_count_;
  return (longer <= max_steady_duration_ratio * shorter && has_traffic) ||
         set_up_window_count_ > max_set_up_window_count;
}

std::vector<TileMove> Balancer::add_window(const LoadWindow& window, const TileMap& tile_map, double field_bytes) {
  if (!merge_window(window)) return {};
  const LoadWindow merged = std::exchange(merged_window_, {});
  if (!has_set_up_ended(merged)) return {};
  const bool is_initial_map = tile_map.get_version() == 0;
  if (++window_count_ == 2 && !is_initial_map) next_partition_window_ = start_window_count;
  // The model never forgets a tile, so it is replaced once most of its tile counts are out of use.
  modelled_tile_counts_.insert(merged_tile_counts_.begin(), merged_tile_counts_.end());
  if (modelled_tile_counts_.size() > 2 * max_tile_count_kinds) {
    model_ = {};
    modelled_tile_counts_ = merged_tile_counts_;
    window_count_ = 2;
    next_partition_window_ = 0;
  }
  model_.add_window(merged);
  // Waits that uneven phases explain do not count.
  const double utilization = std::max(measure_utilization(merged), phase_utilization_);
  if (window_count_ == 2) utilization_.reset(utilization);
  utilization_.add_sample(utilization, std::max(utilization_weight, 2 / static_cast<double>(window_count_)));
  const double wait_share = get_wait_share(utilization_.get_value());
  std::vector<std::uint32_t> homes = model_.list_homes(tile_map);
  const CostModel& cost_model = model_.update_cost_model(homes, wait_share);

  const Assignment current(cost_model, std::move(homes));
  phase_utilization_ =
      current.get_phase_count() > 1 ? std::min(current.get_run_seconds() / model_.get_elapsed_seconds(), 1.0) : 0;
  const Assignment planned = plan_assignment(current, wait_share, is_initial_map);
  double gain_seconds = current.get_run_seconds() - planned.get_run_seconds();
  // The costs that no node measures may add up to more than the elapsed time.
  if (model_.has_high_latency() && current.get_run_seconds() > model_.get_elapsed_seconds())
    gain_seconds *= model_.get_elapsed_seconds() / current.get_run_seconds();
  if (!trigger_.should_migrate({model_.get_elapsed_seconds(), gain_seconds, get_noise_seconds(wait_share),
                                task_uncertainty_seconds * model_.get_worker_task_rate(),
                                static_cast<double>(merged.position_count), get_migration_size(current, planned),
                                field_bytes / std::max(1.0, static_cast<double>(cost_model.work.size())),
                                model_.has_stream_changed(),
                                is_initial_map && is_latency_bound_start(wait_share) ? first_payback_seconds : 0})) {
    return {};
  }
  return list_moves(model_, current, planned);
}

std::optional<TileMap> Balancer::partition_tiles(TileMap tile_map, std::span<const std::uint32_t> nodes) const {
  if (!has_model()) return std::nullopt;
  CostModel cost_model = model_.get_cost_model();
  cost_model.nodes.assign(tile_map.get_node_count(), {});
  const Assignment current(cost_model, model_.list_homes(tile_map));
  tile_map.apply_moves(list_moves(model_, current, partition_graph(current, nodes)));
  return tile_map;
}

bool Balancer::is_latency_bound_start(double wait_share) const {
  return model_.has_high_latency() && wait_share > min_waiting_share && window_count_ < start_window_count;
}

double Balancer::get_min_window_seconds() const {
  if (!model_.has_high_latency() || window_count_ < start_window_count) return 0;
  return get_wait_share(utilization_.get_value()) * waiting_window_seconds;
}

// Noise makes even loads look uneven. While the nodes mostly wait, the speeds are long averages, which have little.
double Balancer::get_noise_seconds(double wait_share) const {
  return model_.get_noise_seconds() * (1 - wait_share) * (1 - wait_share);
}

Assignment Balancer::plan_assignment(const Assignment& current, double wait_share, bool is_initial_map) {
  if (method_ == BalancingMethod::partition) return partition_graph(current);
  Assignment diffused = current;
  diffuse_load(diffused, wait_share);
  if (method_ == BalancingMethod::diffusion) return diffused;
  // Partitioning stalls 800 nodes for 0.1 s. Nodes that mostly wait have few tiles, so that diffusion does not reach a
  // distant idle region. After one partition, another helps them only if it removes peers. Nor
  // does it repay its transfers between machines.
  const bool is_waiting = wait_share > min_waiting_share;
  if ((is_waiting || model_.has_high_latency()) && !is_initial_map &&
      get_mean_peer_count(current) <= max_planar_peer_count)
    return diffused;
  const bool is_first_large_plan =
      is_waiting && is_initial_map && (is_latency_bound_start(wait_share) || is_large_plan(current, diffused));
  if (window_count_ < next_partition_window_ && !is_first_large_plan) return diffused;
  Assignment partitioned = partition_graph(current);
  diffuse_load(partitioned, wait_share);
  if (is_first_large_plan && partitioned.get_run_seconds() < (1 + min_partition_gain) * diffused.get_run_seconds())
    return partitioned;
  if (diffused.get_run_seconds() - partitioned.get_run_seconds() >
      std::lerp(min_partition_gain, large_plan_gain, wait_share) * diffused.get_run_seconds() +
          get_noise_seconds(wait_share)) {
    return partitioned;
  }
  next_partition_window_ = window_count_ + partition_interval_;
  partition_interval_ = std::min<std::uint64_t>(2 * partition_interval_, 256);
  return diffused;
}

void Balancer::record_migration(double seconds) { trigger_.record_migration(seconds); }

}  // namespace reprise
