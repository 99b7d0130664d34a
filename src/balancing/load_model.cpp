#include "balancing/load_model.hpp"

#include <cmath>
#include <functional>
#include <map>

namespace reprise {
namespace {

/// The weight of the latest window in the moving averages.
constexpr double work_weight = 0.4;
constexpr double node_weight = 0.5;
/// The assumed noise, as a share of the mean load, until there are two windows to compare.
constexpr double initial_noise_share = 0.08;
/// A tile counts towards its node's speed with at most this factor from the median tile's change.
constexpr double max_tile_deviation = 3;
/// Variances of logarithms: of a tile's task duration from one node to another, and of the speeds of ordinary nodes.
constexpr double typical_tile_variance = 0.02;
constexpr double typical_slowness_variance = 0.01;
/// A change of speed by this factor is followed as soon as two windows show it.
constexpr double slowness_step_factor = 1.5;
/// The windows that set the speeds without a filter.
constexpr std::uint64_t initial_window_count = 2;
/// A node's slowness returns to 1 with this time constant unless moves confirm it.
constexpr double slowness_decay_seconds = 120;
/// The same for a node that has no timed tile, so that an emptied node is tried again.
constexpr double untimed_decay_seconds = 4;
constexpr double emptied_node_slowness = 3;
/// A node that shares its core is preempted mostly while it is idle, so it seems fast once it has been relieved. A
/// large slowness therefore falls with this time constant at most.
constexpr double recovery_seconds = 3;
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
/// Node 0 is the root of the trees, and shares its machine with the coordinator. It counts as slower by this share for
/// each node of the run, up to the limit.
constexpr double root_slowness_per_node = 0.005;
constexpr double max_root_slowness = 1.5;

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

double LoadModel::Node::get_reliability() const { return 1 / (1 + tile_variance / typical_tile_variance); }

void LoadModel::add_window(const LoadWindow& window) {
  nodes_.resize(window.nodes.size());
  // Operations finish out of order, so one window's positions say little about the time that they took.
  recent_seconds_ = 0.7 * recent_seconds_ + window.elapsed_seconds;
  recent_position_count_ = 0.7 * recent_position_count_ + static_cast<double>(window.position_count);
  elapsed_seconds_ = recent_seconds_ / recent_position_count_;
  store_measurements(window);
  store_traffic(window);
  ++window_count_ == 1 ? initialize_noise() : update_noise();
  if (window_count_ <= initial_window_count) {
    initialize_speeds();
  } else {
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
    tile.previous = std::exchange(tile.latest, {});
    tile.previous_node = tile.node;
  }
  for (const NodeLoad& node : window.nodes) {
    nodes_[node.node].totals = node;
    has_high_latency_ |= node.round_trip_seconds > 0;
    nodes_[node.node].vertices.clear();
    nodes_[node.node].task_rate = 0;
    for (auto load = node.tiles.begin(); load != node.tiles.end();) {
      Tile& tile = tiles_[get_vertex(load->tile)];
      TileLoad timed;
      for (; load != node.tiles.end() && load->tile == tile.id; ++load) {
        tile.latest.task_rate += load->task_count / position_count;
        const auto phase = std::ranges::find(phases, load->phase);
        const std::size_t index = phase == phases.end() ? 0 : phase - phases.begin();
        tile.latest.phase_task_rates[index] += load->task_count / position_count;
        if (load->sample_count == 0) continue;
        if (phase != phases.end()) tile.latest.phase_task_seconds[index] = load->seconds / load->task_count;
        timed.task_count += load->task_count;
        timed.sample_count += load->sample_count;
        timed.seconds += load->seconds;
      }
      // A tile that has moved during the window is timed on the node that has more samples.
      if (timed.sample_count <= tile.latest.sample_count) continue;
      tile.node = node.node;
      tile.latest.task_seconds = timed.seconds / timed.task_count;
      tile.latest.sample_count = timed.sample_count;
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
    tile.transition_window_count =
        tile.has_new_rate && window_count_ != 0 ? 3 : std::max(tile.transition_window_count - 1, 0);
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

bool LoadModel::is_speed_sample(const Tile& tile) const {
  return tile.transition_window_count == 0 && tile.get_work() > min_timed_work_ && tile.latest.sample_count >= 4 &&
         tile.latest.task_seconds > 0;
}

/// Tasks that are longer than most are explained half by their tiles and half by their node.
void LoadModel::initialize_speeds() {
  // Other processes often delay one node at the start of a run.
  for (Tile& tile : tiles_) {
    if (tile.previous.task_seconds > 0)
      tile.latest.task_seconds = std::min(tile.latest.task_seconds, tile.previous.task_seconds);
  }
  const auto list_durations = [this](const Node& node, WeightedValues& durations) {
    for (const std::uint32_t vertex : node.vertices) {
      const Measurement& latest = tiles_[vertex].latest;
      if (latest.task_seconds > 0) durations.emplace_back(latest.task_seconds, latest.get_seconds());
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
    // The map that a recovery restores has emptied this node for being slow.
    if (node.vertices.empty() && tiles_.size() >= 2 * nodes_.size()) node.latest_slowness = emptied_node_slowness;
    node.slowness.reset(node.latest_slowness);
  }
}

/// One window cannot tell whether a node's tasks stay longer than the others', so only task counts can justify a move.
void LoadModel::initialize_noise() {
  double total_seconds = 0;
  double total_task_rate = 0;
  std::vector<double> seconds(nodes_.size());
  for (const Tile& tile : tiles_) {
    seconds[tile.node] += tile.latest.get_seconds();
    total_seconds += tile.latest.get_seconds();
    total_task_rate += tile.latest.task_rate;
  }
  const double error = initial_noise_share * total_seconds / static_cast<double>(nodes_.size());
  for (const Node& node : nodes_) {
    const double excess_seconds = seconds[node.totals.node] - total_seconds * node.task_rate / total_task_rate;
    noise_seconds_ = std::max(noise_seconds_, std::max(error, excess_seconds / 2) / node.totals.worker_count);
  }
}

void LoadModel::update_noise() {
  WeightedValues errors;
  for (const Node& node : nodes_) {
    double error = 0;
    for (const std::uint32_t vertex : node.vertices) {
      const Tile& tile = tiles_[vertex];
      if (!is_speed_sample(tile) || tile.node != tile.previous_node) continue;
      error += tile.latest.get_seconds() - tile.get_work() * node.slowness.get_value();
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
      if (is_speed_sample(tile) && tile.node == tile.previous_node)
        ratios.emplace_back(tile.latest.task_seconds / tile.task_seconds, tile.get_work());
    }
    node.latest_slowness = node.slowness.get_value();
    node.is_timed = !ratios.empty();
    if (node.is_timed) {
      // Preemptions hit some tiles and miss others, so the median alone would underestimate them.
      const double median = get_weighted_median(ratios);
      double total = 0;
      double total_work = 0;
      for (auto& [ratio, work] : ratios) {
        total += work * std::clamp(ratio, median / max_tile_deviation, median * max_tile_deviation);
        total_work += work;
      }
      const double mean = total / total_work;
      for (auto& [ratio, work] : ratios) ratio = std::abs(ratio / mean - 1);
      const double variance = 2 * std::pow(get_weighted_median(ratios), 2);
      // One or two tiles always agree.
      if (ratios.size() > 2) node.tile_variance = std::max(variance, 0.7 * node.tile_variance);
      node.latest_slowness = std::clamp(mean, node.latest_slowness / 8, node.latest_slowness * 8);
    }
    node.slowness.add_sample(node.latest_slowness, weight, slowness_step_factor);
  }
}

void LoadModel::correct_speeds_by_moves() {
  // The more unusual a node seems, the likelier it is that its tiles are the cause.
  const auto get_variance = [this](std::uint32_t node) {
    return typical_slowness_variance + std::pow(std::log(nodes_[node].slowness.get_value()), 2) / 2;
  };
  std::vector<double> errors(nodes_.size());
  std::vector<double> weights(nodes_.size());
  for (const Tile& tile : tiles_) {
    if (tile.node == tile.previous_node || !is_speed_sample(tile)) continue;
    const double error = std::clamp(
        std::log(tile.latest.task_seconds / (tile.task_seconds * nodes_[tile.node].latest_slowness)), -2.0, 2.0);
    const double tile_variance =
        typical_tile_variance + nodes_[tile.node].tile_variance + nodes_[tile.previous_node].tile_variance;
    const auto add_error = [&](std::uint32_t node, std::uint32_t other_node, double node_error) {
      const double weight = get_variance(node) / (tile_variance + get_variance(other_node));
      errors[node] += weight * node_error;
      weights[node] += weight;
    };
    add_error(tile.node, tile.previous_node, error);
    add_error(tile.previous_node, tile.node, -error);
  }
  WeightedValues logarithms;
  for (const Node& node : nodes_) logarithms.emplace_back(std::log(node.slowness.get_value()), 1);
  const double median = get_weighted_median(logarithms);
  std::vector<double> corrections(nodes_.size());
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const double slowness = nodes_[index].slowness.get_value();
    const double decay = std::min(nodes_[index].totals.elapsed_seconds /
                                      (nodes_[index].is_timed ? slowness_decay_seconds : untimed_decay_seconds),
                                  0.05);
    const double logarithm = errors[index] / (1 + weights[index]) - std::lerp(median, std::log(slowness), decay);
    corrections[index] = std::max(std::exp(logarithm), min_slowness / slowness);
    nodes_[index].slowness.scale(corrections[index]);
    nodes_[index].latest_slowness *= corrections[index];
  }
  for (Tile& tile : tiles_) tile.task_seconds /= corrections[tile.previous_node];
}

void LoadModel::update_work(std::uint64_t position_count) {
  const bool is_initial = window_count_ <= initial_window_count;
  min_timed_work_ = 0;
  for (Tile& tile : tiles_) {
    const Node& node = nodes_[tile.node];
    // A few tasks in one window, such as those of an output step, are no lasting load.
    const bool is_rare = tile.latest.task_rate * static_cast<double>(position_count) < 3.5;
    const double task_rate = is_rare ? std::min(tile.latest.task_rate, tile.previous.task_rate) : tile.latest.task_rate;
    tile.task_rate += (tile.has_new_rate || tile.task_rate <= 0 ? 1 : work_weight) * (task_rate - tile.task_rate);
    if (tile.latest.sample_count != 0) {
      const double seconds = tile.latest.task_seconds / node.latest_slowness;
      const double lasting_seconds = std::max(2 * tile.task_seconds, tile.previous.task_seconds / node.latest_slowness);
      if (tile.transition_window_count != 0 || is_initial) tile.confidence = 0;
      if (tile.node != tile.previous_node && !is_rare) tile.confidence /= 8;
      // The first windows cannot tell how reliable they are.
      const double weight = is_initial ? 0.1 : node.get_reliability();
      tile.task_seconds = tile.confidence == 0 ? seconds
                                               : std::lerp(tile.task_seconds, std::min(seconds, lasting_seconds),
                                                           weight / (tile.confidence + weight));
      tile.confidence = std::min(tile.confidence + weight, 1 / work_weight - 1);
    }
    tile.sample_count = tile.latest.sample_count;
    min_timed_work_ += min_timed_work_share * tile.get_work() / static_cast<double>(tiles_.size());
  }
}

bool LoadModel::has_stream_changed() const {
  return window_count_ > 1 && std::ranges::any_of(tiles_, [this](const Tile& tile) {
           return tile.has_new_rate && std::abs(tile.latest.task_rate - tile.previous.task_rate) * tile.task_seconds >
                                           0.03 * elapsed_seconds_;
         });
}

double LoadModel::get_worker_task_rate() const {
  double total = 0;
  for (const Node& node : nodes_) total += node.task_rate / node.totals.worker_count;
  return total / static_cast<double>(nodes_.size());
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
  std::vector<std::size_t> tile_counts(nodes_.size());
  for (const std::uint32_t home : homes) ++tile_counts[home];
  for (Node& node : nodes_)
    cost_model_.nodes.push_back({estimate_slowness(node, tile_counts[node.totals.node], wait_share),
                                 static_cast<double>(node.totals.worker_count)});
  // The only tile of a partition stays on node 0, where programs run the tasks that need the coordinator's files.
  if (const auto entry = vertices_.find(get_tile_id(0, 1)); entry != vertices_.end())
    cost_model_.pinned_vertex = entry->second;
  if (std::exchange(has_stale_edges_, false)) build_edges();
  calibrate_overheads(homes);
  if (has_high_latency_) add_unmeasured_costs(wait_share);
  return cost_model_;
}

double LoadModel::estimate_slowness(Node& node, std::size_t tile_count, double wait_share) const {
  const double slowness = node.slowness.get_value();
  const std::uint64_t count = std::max(window_count_, initial_window_count) - initial_window_count + 1;
  const double weight =
      std::clamp(node.totals.elapsed_seconds / penalty_memory_seconds, 1 / static_cast<double>(count), 1.0);
  const double sample = std::min(node.latest_slowness, max_slowness_jump * slowness);
  node.mean_penalty += weight * (std::pow(sample, min_penalty_exponent) - node.mean_penalty);
  node.mean_penalty = std::min(node.mean_penalty, std::pow(max_slowness_jump * slowness, min_penalty_exponent));
  const bool is_held = tile_count < node.peak_tile_count && node.peak_slowness > slowness_step_factor;
  const double retention = is_held ? std::exp(-node.totals.elapsed_seconds / recovery_seconds) : 0;
  node.peak_slowness = std::max(slowness, retention * node.peak_slowness);
  if (!is_held) node.peak_tile_count = tile_count;
  return std::lerp(node.peak_slowness, std::pow(node.mean_penalty, risk_aversion / min_penalty_exponent), wait_share);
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
    const double work = tile.get_work() + task_seconds * tile.task_rate;
    total_work += cost_model_.work[vertex][0] = work;
    PhaseTimes times = tile.latest.phase_task_rates;
    for (std::size_t phase = 0; phase < max_phase_count; ++phase) {
      const double seconds = tile.latest.phase_task_seconds[phase];
      times[phase] *=
          std::lerp(tile.latest.task_seconds, seconds, seconds > 0 ? nodes_[tile.node].get_reliability() : 0);
    }
    const double timed_seconds = sum_phases(times);
    for (std::size_t phase = 0; phase < max_phase_count && timed_seconds > 0; ++phase) {
      cost_model_.work[vertex][phase] = work * times[phase] / timed_seconds;
    }
  }
  cost_model_.peer_seconds = peer_seconds + peer_wait_share * total_work / static_cast<double>(nodes_.size());
}

/// These costs grow with the share of the time for which the nodes wait for messages.
void LoadModel::add_unmeasured_costs(double wait_share) {
  // One thread at a time handles a node's messages, and the other workers wait for them.
  for (CostModel::Node& node : cost_model_.nodes)
    node.blocked_worker_count = std::lerp(1.0, node.worker_count, wait_share);
  // A tile with short tasks still has operations to issue, and bytes in each checkpoint, output and recovery.
  std::map<std::uint32_t, double> mean_work_by_tile_count;
  for (std::size_t vertex = 0; vertex < tiles_.size(); ++vertex) {
    const std::uint32_t tile_count = get_tile_count(tiles_[vertex].id);
    mean_work_by_tile_count[tile_count] += sum_phases(cost_model_.work[vertex]) / tile_count;
  }
  for (std::size_t vertex = 0; vertex < tiles_.size(); ++vertex) {
    const double min_work = wait_share * wait_share * mean_work_by_tile_count[get_tile_count(tiles_[vertex].id)];
    cost_model_.work[vertex][0] += std::max(0.0, min_work - sum_phases(cost_model_.work[vertex]));
  }
  const double root_slowness = 1 + root_slowness_per_node * static_cast<double>(nodes_.size());
  cost_model_.nodes[0].slowness *= std::lerp(1.0, std::min(root_slowness, max_root_slowness), wait_share);
}

}  // namespace reprise
