#include "balancing/load_model.hpp"

#include <cmath>
#include <functional>
#include <map>

namespace reprise {
namespace {

/// The weight of the latest window in the moving averages.
constexpr double work_weight = 0.4;
constexpr double node_weight = 0.5;
/// A node's slowness returns to 1 with this time constant unless moves confirm it, so an emptied node is tried again.
constexpr double slowness_decay_seconds = 120;
/// A node that seems faster is taken to have light tiles, so that it receives work in steps instead of too much at
/// once.
constexpr double min_slowness = 0.8;
/// The times of a tile with a smaller share of the mean work, such as a dry one, say nothing about its node's speed.
constexpr double min_timed_work_share = 0.15;
/// A phase with a smaller share of the work is balanced together with the largest one.
constexpr double min_phase_share = 0.1;
/// The edges of a tile with more neighbours, such as one that all tasks read, are cut under any assignment.
constexpr std::size_t max_degree = 96;
/// Bounds the part of a node's overhead that is assumed to move with each task.
constexpr double max_task_overhead_seconds = 1e-6;
/// Waiting for a peer costs time that no node measures. This share of the mean load stands for it.
constexpr double peer_wait_share = 0.003;
/// A node measures what it spends on sending. Receiving costs as much, but mostly in the kernel or during a wait.
constexpr double message_cost_factor = 2;
/// For nodes that wait half of the time or more, and for nodes that never wait.
constexpr double min_penalty_exponent = 8;
constexpr double max_penalty_exponent = 24;
/// A machine that has been slow for a moment is likely to be so again within this time.
constexpr double penalty_memory_seconds = 8;
/// A node counts as at most this many times slower than the filtered value.
constexpr double max_slowness_jump = 2;
/// Slow machines also vary more within a window, which this exponent of their slowness stands for.
constexpr double risk_aversion = 1.5;

using WeightedValues = std::vector<std::pair<double, double>>;

double get_weighted_median(WeightedValues& values) {
  std::ranges::sort(values);
  double remaining_weight = 0;
  for (const auto& [value, weight] : values) remaining_weight += weight / 2;
  for (const auto& [value, weight] : values) {
    remaining_weight -= weight;
    if (remaining_weight <= 0) return value;
  }
  return 0;
}

/// The phases to balance separately, the largest first.
std::vector<std::uint32_t> select_phases(const LoadWindow& window) {
  struct Totals {
    double seconds = 0;
    double max_tile_seconds = 0;
  };
  std::map<std::uint32_t, Totals> totals;
  double total_seconds = 0;
  for (const NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) {
      Totals& phase = totals[load.phase];
      phase = {phase.seconds + load.seconds, std::max<double>(phase.max_tile_seconds, load.seconds)};
      total_seconds += load.seconds;
    }
  }
  std::vector<std::uint32_t> phases;
  for (const auto& [phase, entry] : totals) {
    const bool is_divisible = entry.max_tile_seconds * static_cast<double>(window.nodes.size()) <= entry.seconds;
    if (is_divisible && entry.seconds >= min_phase_share * total_seconds) phases.push_back(phase);
  }
  std::ranges::sort(phases, std::greater(), [&](std::uint32_t phase) { return totals[phase].seconds; });
  phases.resize(std::min(phases.size(), max_phase_count));
  return phases;
}

}  // namespace

void LoadModel::add_window(const LoadWindow& window) {
  nodes_.resize(window.nodes.size());
  // Operations finish out of order, so one window's positions say little about the time that they took.
  recent_seconds_ = 0.7 * recent_seconds_ + window.elapsed_seconds;
  recent_position_count_ = 0.7 * recent_position_count_ + static_cast<double>(window.position_count);
  elapsed_seconds_ = recent_seconds_ / recent_position_count_;
  store_measurements(window);
  store_traffic(window);
  if (window_count_++ == 0) {
    initialize_speeds();
  } else {
    update_noise();
    update_speeds();
    correct_speeds_by_moves();
  }
  update_work(window.position_count);
}

std::uint32_t LoadModel::get_vertex(TileId id) {
  const auto [entry, is_new] = vertices_.try_emplace(id, tiles_.size());
  if (is_new) {
    tiles_.push_back({id});
    has_stale_edges_ = true;
  }
  return entry->second;
}

void LoadModel::store_measurements(const LoadWindow& window) {
  const auto position_count = static_cast<double>(window.position_count);
  const std::vector<std::uint32_t> phases = select_phases(window);
  for (Tile& tile : tiles_) {
    tile.previous_seconds = std::exchange(tile.latest, {}).seconds;
    tile.previous_node = tile.node;
  }
  for (const NodeLoad& node : window.nodes) {
    nodes_[node.node].totals = node;
    nodes_[node.node].vertices.clear();
    nodes_[node.node].task_rate = 0;
    for (const TileLoad& load : node.tiles) {
      Tile& tile = tiles_[get_vertex(load.tile)];
      const auto phase = std::ranges::find(phases, load.phase);
      tile.node = node.node;
      tile.latest.seconds += load.seconds / position_count;
      tile.latest.task_rate += load.task_count / position_count;
      tile.latest.sample_count += load.sample_count;
      tile.latest.phase_seconds[phase == phases.end() ? 0 : phase - phases.begin()] += load.seconds / position_count;
    }
  }
  for (std::uint32_t vertex = 0; vertex < tiles_.size(); ++vertex) {
    Tile& tile = tiles_[vertex];
    nodes_[tile.node].vertices.push_back(vertex);
    nodes_[tile.node].task_rate += tile.latest.task_rate;
    // The ends of the window change a count by a few tasks, and sampling by a few standard deviations.
    const double task_count = std::max(tile.task_rate, tile.latest.task_rate) * position_count;
    const double stride = task_count / std::max({tile.sample_count, tile.latest.sample_count, 1.0});
    const double tolerance = 0.2 * task_count + 6 + 4 * std::sqrt(task_count * std::max(stride - 1, 0.0));
    tile.has_new_rate = std::abs(tile.latest.task_rate - tile.task_rate) * position_count > tolerance;
  }
}

void LoadModel::store_traffic(const LoadWindow& window) {
  const auto position_count = static_cast<double>(window.position_count);
  std::vector<bool> is_measured;
  for (const NodeLoad& node : window.nodes) {
    for (const TileTraffic& traffic : node.traffic) {
      const Neighbor measured{get_vertex(traffic.other_tile), traffic.access_count / position_count,
                              traffic.volume / position_count};
      const std::uint32_t vertex = get_vertex(traffic.tile);
      std::vector<Neighbor>& neighbors = tiles_[vertex].neighbors;
      is_measured.resize(tiles_.size());
      if (!is_measured[vertex]) {
        for (Neighbor& neighbor : neighbors) ++neighbor.miss_count;
        std::erase_if(neighbors, [](const Neighbor& neighbor) { return neighbor.miss_count > 3; });
        is_measured[vertex] = has_stale_edges_ = true;
      }
      if (const auto entry = std::ranges::find(neighbors, measured.vertex, &Neighbor::vertex);
          entry != neighbors.end()) {
        *entry = {measured.vertex, (entry->access_rate + measured.access_rate) / 2,
                  (entry->volume_rate + measured.volume_rate) / 2};
      } else if (neighbors.size() <= max_degree) {
        neighbors.push_back(measured);
      }
    }
  }
}

/// Tasks that are longer than most are explained half by their tiles and half by their node.
void LoadModel::initialize_speeds() {
  const auto list_durations = [this](const Node& node, WeightedValues& durations) {
    for (const std::uint32_t vertex : node.vertices) {
      const Measurement& latest = tiles_[vertex].latest;
      if (latest.seconds > 0) durations.emplace_back(latest.seconds / latest.task_rate, latest.seconds);
    }
  };
  WeightedValues durations;
  for (const Node& node : nodes_) list_durations(node, durations);
  const double typical_duration = get_weighted_median(durations);
  for (Node& node : nodes_) {
    durations.clear();
    list_durations(node, durations);
    const double duration = get_weighted_median(durations);
    node.latest_slowness = duration > typical_duration ? std::sqrt(duration / typical_duration) : 1;
    node.slowness.reset(node.latest_slowness);
  }
}

void LoadModel::update_noise() {
  WeightedValues errors;
  for (const Node& node : nodes_) {
    double error = 0;
    for (const std::uint32_t vertex : node.vertices) {
      const Tile& tile = tiles_[vertex];
      if (tile.has_new_rate || tile.node != tile.previous_node) continue;
      error += tile.latest.seconds - tile.work * node.slowness.get_value();
    }
    errors.emplace_back(error / node.totals.worker_count, 1);
  }
  const double common_error = get_weighted_median(errors);
  for (auto& [error, weight] : errors) error = std::abs(error - common_error);
  // One error is the common one, so its deviation of 0 says nothing.
  std::ranges::min_element(errors)->second = 0;
  // A sudden large error is a change of speed, not noise.
  const double max_error = window_count_ <= 4 ? elapsed_seconds_ : 2 * noise_seconds_ + 0.01 * elapsed_seconds_;
  const double error = std::min(get_weighted_median(errors), max_error);
  noise_seconds_ += (error - noise_seconds_) /
                    std::min(static_cast<double>(window_count_ - 1), 2 * error < noise_seconds_ ? 3.0 : 8.0);
}

void LoadModel::update_speeds() {
  // The noisier the speeds, the less one window says about the next.
  const double weight = node_weight / std::clamp(20 * noise_seconds_ / elapsed_seconds_, 1.0, 4.0);
  WeightedValues ratios;
  for (Node& node : nodes_) {
    ratios.clear();
    for (const std::uint32_t vertex : node.vertices) {
      const Tile& tile = tiles_[vertex];
      if (tile.has_new_rate || tile.node != tile.previous_node || tile.work <= min_timed_work_ ||
          tile.latest.sample_count < 4)
        continue;
      ratios.emplace_back(tile.latest.seconds / tile.work, tile.work);
    }
    const double slowness = node.slowness.get_value();
    node.latest_slowness =
        ratios.empty() ? slowness : std::clamp(get_weighted_median(ratios), slowness / 8, slowness * 8);
    node.slowness.add_sample(node.latest_slowness, weight);
  }
}

void LoadModel::correct_speeds_by_moves() {
  const auto has_moved = [this](const Tile& tile) {
    return tile.node != tile.previous_node && !tile.has_new_rate && tile.work > min_timed_work_ &&
           tile.latest.sample_count >= 4 && tile.latest.seconds > 0;
  };
  // The work that a node has exchanged, and a share of its own as the weight of what was known before.
  std::vector<double> moved_work(nodes_.size());
  std::vector<double> prior_work(nodes_.size());
  for (const Tile& tile : tiles_) {
    prior_work[tile.node] += 0.05 * tile.work;
    if (!has_moved(tile)) continue;
    moved_work[tile.node] += tile.work;
    moved_work[tile.previous_node] += tile.work;
  }
  WeightedValues logarithms;
  for (const Node& node : nodes_) logarithms.emplace_back(std::log(node.slowness.get_value()), 1);
  const double median = get_weighted_median(logarithms);
  std::vector<double> corrections;
  corrections.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    const double decay = std::min(node.totals.elapsed_seconds / slowness_decay_seconds, 0.05);
    corrections.push_back(-median - decay * (std::log(node.slowness.get_value()) - median));
  }
  // Of the two nodes, the one that has exchanged more work gets more of the error.
  for (const Tile& tile : tiles_) {
    if (!has_moved(tile)) continue;
    const double error =
        std::clamp(std::log(tile.latest.seconds / (tile.work * nodes_[tile.node].latest_slowness)), -2.0, 2.0);
    const double weight = tile.work / (moved_work[tile.node] + moved_work[tile.previous_node] + prior_work[tile.node] +
                                       prior_work[tile.previous_node]);
    corrections[tile.node] += weight * error;
    corrections[tile.previous_node] -= weight * error;
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    corrections[index] = std::max(std::exp(corrections[index]), min_slowness / nodes_[index].slowness.get_value());
    nodes_[index].slowness.scale(corrections[index]);
    nodes_[index].latest_slowness *= corrections[index];
  }
  for (Tile& tile : tiles_) tile.work /= corrections[tile.previous_node];
}

void LoadModel::update_work(std::uint64_t position_count) {
  min_timed_work_ = 0;
  for (Tile& tile : tiles_) {
    const Node& node = nodes_[tile.node];
    // A few tasks in one window, such as those of an output step, are no lasting load.
    const bool is_rare = tile.latest.task_rate * static_cast<double>(position_count) < 3.5;
    const double seconds = is_rare ? std::min(tile.latest.seconds, tile.previous_seconds) : tile.latest.seconds;
    const bool is_replaced = tile.has_new_rate || tile.work <= 0 || (tile.node != tile.previous_node && !is_rare);
    const double weight = is_replaced ? 1 : work_weight;
    const double work = seconds / node.latest_slowness;
    const double lasting_work = std::max(2 * tile.work, tile.previous_seconds / node.latest_slowness);
    tile.work += weight * ((is_replaced ? work : std::min(work, lasting_work)) - tile.work);
    tile.task_rate += weight * (tile.latest.task_rate - tile.task_rate);
    tile.sample_count = tile.latest.sample_count;
    min_timed_work_ += min_timed_work_share * tile.work / static_cast<double>(tiles_.size());
  }
}

bool LoadModel::has_stream_changed() const {
  return std::ranges::any_of(tiles_, [this](const Tile& tile) {
    return tile.has_new_rate && std::abs(tile.latest.seconds - tile.previous_seconds) > 0.03 * elapsed_seconds_;
  });
}

std::vector<std::uint32_t> LoadModel::list_homes(const TileMap& tile_map) const {
  std::vector<std::uint32_t> homes(tiles_.size());
  std::ranges::transform(tiles_, homes.begin(), [&](const Tile& tile) {
    return tile_map.get_home(get_tile_index(tile.id), get_tile_count(tile.id));
  });
  return homes;
}

const CostModel& LoadModel::update_cost_model(const std::vector<std::uint32_t>& homes, double wait_share) {
  cost_model_.work.assign(tiles_.size(), {});
  cost_model_.penalty_exponent =
      static_cast<int>(std::lerp(max_penalty_exponent, min_penalty_exponent, std::min(2 * wait_share, 1.0)));
  cost_model_.nodes.clear();
  for (Node& node : nodes_)
    cost_model_.nodes.push_back({estimate_slowness(node, wait_share), static_cast<double>(node.totals.worker_count)});
  // The only tile of a partition stays on node 0, where programs run the tasks that need the coordinator's files.
  if (const auto entry = vertices_.find(get_tile_id(0, 1)); entry != vertices_.end())
    cost_model_.pinned_vertex = entry->second;
  if (std::exchange(has_stale_edges_, false)) build_edges();
  calibrate_overheads(homes);
  return cost_model_;
}

double LoadModel::estimate_slowness(Node& node, double wait_share) const {
  const double slowness = node.slowness.get_value();
  const double weight =
      std::clamp(node.totals.elapsed_seconds / penalty_memory_seconds, 1 / static_cast<double>(window_count_), 1.0);
  const double sample = std::min(node.latest_slowness, max_slowness_jump * slowness);
  node.mean_penalty += weight * (std::pow(sample, min_penalty_exponent) - node.mean_penalty);
  node.mean_penalty = std::min(node.mean_penalty, std::pow(max_slowness_jump * slowness, min_penalty_exponent));
  return std::lerp(slowness, std::pow(node.mean_penalty, risk_aversion / min_penalty_exponent), wait_share);
}

void LoadModel::build_edges() {
  struct Arc {
    std::pair<std::uint32_t, std::uint32_t> ends;
    double volume;
    bool is_frequent;
  };
  std::vector<std::size_t> reader_counts(tiles_.size());
  for (const Tile& tile : tiles_) {
    for (const Neighbor& neighbor : tile.neighbors) ++reader_counts[neighbor.vertex];
  }
  std::vector<Arc> arcs;
  for (std::uint32_t vertex = 0; vertex < tiles_.size(); ++vertex) {
    const Tile& tile = tiles_[vertex];
    for (const Neighbor& neighbor : tile.neighbors) {
      if (std::max(tile.neighbors.size(), reader_counts[neighbor.vertex]) > max_degree) continue;
      // A copy stays valid until it is overwritten, which usually takes a task of its tile.
      const double other_task_rate = tiles_[neighbor.vertex].task_rate;
      const double rate = std::min(neighbor.access_rate, other_task_rate);
      const double volume = neighbor.volume_rate * rate / neighbor.access_rate;
      const bool is_frequent = rate > 0.01 * std::max(tile.task_rate, other_task_rate);
      arcs.push_back({{vertex, neighbor.vertex}, volume, is_frequent});
      arcs.push_back({{neighbor.vertex, vertex}, volume, is_frequent});
    }
  }
  std::ranges::stable_sort(arcs, {}, &Arc::ends);
  cost_model_.edge_offsets.clear();
  cost_model_.edges.clear();
  edge_volumes_.clear();
  for (std::size_t index = 0; index < arcs.size(); ++index) {
    const Arc& arc = arcs[index];
    if (index == 0 || arcs[index - 1].ends != arc.ends) {
      cost_model_.edge_offsets.resize(arc.ends.first + 1, cost_model_.edges.size());
      cost_model_.edges.push_back({arc.ends.second});
      edge_volumes_.push_back(0);
    }
    cost_model_.edges.back().is_frequent |= arc.is_frequent;
    edge_volumes_.back() += arc.volume;
  }
  cost_model_.edge_offsets.resize(tiles_.size() + 1, cost_model_.edges.size());
}

/// Divides the measured overheads among peers, volume and tasks, and leaves the rest with each node.
void LoadModel::calibrate_overheads(const std::vector<std::uint32_t>& homes) {
  for (std::size_t edge = 0; edge < edge_volumes_.size(); ++edge) cost_model_.edges[edge].seconds = edge_volumes_[edge];
  const Assignment volumes(cost_model_, homes);
  const auto get_rate = [this](const Node& node, float seconds) {
    return seconds / std::max<double>(node.totals.elapsed_seconds, 1e-9) * elapsed_seconds_;
  };
  const auto sum_nodes = [this](const auto& get_term) {
    double total = 0;
    for (const Node& node : nodes_) total += get_term(node);
    return total;
  };
  const auto divide = [](double total, double count) { return count > 0 ? total / count : 0; };
  // Peers and volume rise and fall together, so each explains half of the time for messages.
  const double message_seconds =
      std::max(0.0, message_cost_factor * sum_nodes([&](const Node& node) {
                      return get_rate(node, node.totals.message_seconds) / node.latest_slowness;
                    }));
  const double peer_seconds = divide(
      message_seconds / 2, sum_nodes([&](const Node& node) { return volumes.get_peer_count(node.totals.node); }));
  const double volume_seconds = divide(
      message_seconds / 2, sum_nodes([&](const Node& node) { return volumes.get_cut_seconds(node.totals.node); }));
  const auto get_remainder = [&](const Node& node) {
    return get_rate(node, node.totals.overhead_seconds - node.totals.message_seconds);
  };
  const double task_seconds = std::clamp(divide(sum_nodes(get_remainder), sum_nodes(std::mem_fn(&Node::task_rate))),
                                         0.0, max_task_overhead_seconds);

  for (CostModel::Edge& edge : cost_model_.edges) edge.seconds *= volume_seconds;
  for (Node& node : nodes_) {
    const double fixed_share = divide(get_remainder(node) - task_seconds * node.task_rate, elapsed_seconds_);
    if (window_count_ == 1) node.fixed_share.reset(fixed_share);
    node.fixed_share.add_sample(fixed_share, node_weight);
    cost_model_.nodes[node.totals.node].fixed_seconds = std::max(0.0, node.fixed_share.get_value()) * elapsed_seconds_;
  }
  double total_work = 0;
  for (std::size_t vertex = 0; vertex < tiles_.size(); ++vertex) {
    const Tile& tile = tiles_[vertex];
    const double work = tile.work + task_seconds * tile.task_rate;
    total_work += cost_model_.work[vertex][0] = work;
    for (std::size_t phase = 0; phase < max_phase_count && tile.latest.seconds > 0; ++phase) {
      cost_model_.work[vertex][phase] = work * tile.latest.phase_seconds[phase] / tile.latest.seconds;
    }
  }
  cost_model_.peer_seconds = peer_seconds + peer_wait_share * total_work / static_cast<double>(nodes_.size());
}

}  // namespace reprise
