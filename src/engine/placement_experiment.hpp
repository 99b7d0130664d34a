// An experiment: keeps the tiles on a share of the nodes, and replaces those whose host takes their core.
#pragma once

#include <cmath>

#include "balancing/balancer.hpp"
#include "balancing/partitioner.hpp"
#include "platform/experiment.hpp"

namespace reprise {

class PlacementExperiment {
 public:
  /// `reference` has seen the windows of the warm-up.
  std::optional<TileMap> add_window(LoadWindow window, const TileMap& tile_map, double field_bytes, const Balancer& reference) {
    const int index = experiment::mode_index;
    const experiment::Mode& mode = experiment::get_modes()[index];
    State& state = states_[index];
    const std::uint32_t node_count = window.nodes.size();
    std::vector<double> scores;
    for (const Node& node : nodes_) scores.push_back(node.get_score(mode.slowness_exponent));
    std::vector<std::uint32_t> ranking(node_count - 1);
    std::iota(ranking.begin(), ranking.end(), 1);
    std::ranges::stable_sort(ranking, {}, [&](std::uint32_t node) { return scores[node]; });
    if (std::exchange(current_index_, index) != index) {
      if (state.nodes.empty()) create_partition(state, mode, node_count, reference);
      if (mode.node_share < 0.99) {
        // Nodes that are still among the best keep their regions.
        std::set<std::uint32_t> best(ranking.begin(), ranking.begin() + state.nodes.size());
        std::vector<std::uint32_t*> vacancies;
        for (std::uint32_t& node : state.nodes) if (best.erase(node) == 0) vacancies.push_back(&node);
        for (std::uint32_t* node : vacancies) *node = best.extract(best.begin()).value();
      }
      skipped_count_ = 2;
      experiment::log_line("mode", index);
      return create_map(state, tile_map);
    }
    if (skipped_count_ > 0) return --skipped_count_, std::nullopt;
    bool is_changed = false;
    const std::vector<std::uint32_t> previous_nodes = state.nodes;
    if (mode.swap_threshold != 0 && seconds_ > next_swap_seconds_) {
      std::vector<double> active_scores;
      for (const std::uint32_t node : state.nodes) active_scores.push_back(scores[node]);
      std::ranges::sort(active_scores);
      const double limit = mode.swap_threshold * active_scores[active_scores.size() / 2];
      std::vector<std::uint32_t> reserves = ranking;
      std::erase_if(reserves, [&](std::uint32_t node) { return std::ranges::count(state.nodes, node) != 0; });
      std::size_t count = 0;
      for (auto node = ranking.rbegin(); node != ranking.rend() && scores[*node] > limit && count < reserves.size(); ++node) {
        const auto entry = std::ranges::find(state.nodes, *node);
        if (entry == state.nodes.end() || 1.25 * scores[reserves[count]] > scores[*node]) continue;
        experiment::log_line("swap", *node, 100 * scores[*node], reserves[count], 100 * scores[reserves[count]]);
        *entry = reserves[count++];
        is_changed = true;
      }
      if (is_changed) next_swap_seconds_ = seconds_ + experiment::get_setting("REPRISE_SWAP_SECONDS", 1);
    }
    is_balancer_migrating_ = false;
    if (mode.is_balanced != 0 && !is_changed) {
      LoadWindow restricted = window;
      restricted.nodes.clear();
      for (const std::uint32_t node : state.nodes) {
        restricted.nodes.push_back(std::move(window.nodes[node]));
        restricted.nodes.back().node = restricted.nodes.size() - 1;
      }
      TileMap map(state.nodes.size(), 1);
      map.set_homes(state.homes.size(), state.homes);
      for (const TileMove move : state.balancer.add_window(restricted, map, field_bytes)) {
        if (move.tile_count != state.homes.size()) continue;
        state.homes[move.tile] = move.destination;
        is_changed = is_balancer_migrating_ = true;
      }
    }
    // A proposal may have been refused.
    TileMap target = create_map(state, tile_map);
    return tile_map.list_moves(target).empty() ? std::nullopt : std::optional(std::move(target));
  }

  void measure_nodes(const LoadWindow& window) {
    nodes_.resize(window.nodes.size());
    seconds_ += window.elapsed_seconds;
    std::vector<double> durations;
    for (const NodeLoad& node : window.nodes)
      for (const TileLoad& load : node.tiles) if (load.sample_count > 8) durations.push_back(load.seconds / load.task_count);
    std::ranges::sort(durations);
    const double typical = durations.size() > window.nodes.size() ? durations[durations.size() * 3 / 5] : 0;
    for (const NodeLoad& load : window.nodes) {
      Node& node = nodes_[load.node];
      for (int kind = 0; kind < 2; ++kind) {
        const double retention = std::exp(-window.elapsed_seconds / (kind == 0 ? 1.0 : 10.0));
        node.stolen[kind] = retention * node.stolen[kind] + load.stolen_seconds;
        node.running[kind] = retention * node.running[kind] + load.running_seconds;
      }
      double total = 0, count = 0;
      for (const TileLoad& tile : load.tiles) {
        if (typical == 0 || tile.sample_count <= 8 || tile.seconds / tile.task_count < 0.5 * typical) continue;
        total += std::min(tile.seconds / tile.task_count / typical, 4.0);
        ++count;
      }
      if (count != 0) node.slowness += (total / count - node.slowness) * std::min(window.elapsed_seconds / 3, 1.0);
      else node.slowness += (1 - node.slowness) * std::min(window.elapsed_seconds / 100, 1.0);
    }
  }

  bool needs_traffic() { return current_index_ >= 0 && states_[current_index_].balancer.needs_traffic() && experiment::get_modes()[current_index_].is_balanced != 0; }
  void record_migration(double seconds) {
    if (std::exchange(is_balancer_migrating_, false)) states_[current_index_].balancer.record_migration(seconds);
  }

 private:
  struct Node {
    double stolen[2]{}, running[2]{};
    double slowness = 1;
    [[nodiscard]] double get_score(double exponent) const {
      return (1 + std::max(stolen[0] / (running[0] + 0.1), stolen[1] / (running[1] + 0.1))) * std::pow(slowness, exponent);
    }
  };
  struct State {
    std::vector<std::uint32_t> nodes;
    std::vector<std::uint32_t> homes;  ///< Indices into `nodes`.
    Balancer balancer;
  };

  static void create_partition(State& state, const experiment::Mode& mode, std::uint32_t node_count, const Balancer& reference) {
    state.nodes.resize(mode.node_share == 1 ? node_count : std::min<std::size_t>(node_count - 1, mode.node_share * node_count));
    std::iota(state.nodes.begin(), state.nodes.end(), mode.node_share == 1 ? 0 : 1);
    CostModel model = reference.get_model().get_cost_model();
    model.nodes.assign(state.nodes.size(), {});
    model.pinned_vertex.reset();
    std::uint32_t tile_count = 0;
    std::vector<std::uint32_t> homes(model.work.size());
    for (std::uint32_t vertex = 0; vertex < homes.size(); ++vertex) {
      const TileId tile = reference.get_model().get_tile(vertex);
      tile_count = std::max(tile_count, get_tile_count(tile));
      homes[vertex] = get_block_home(get_tile_index(tile), get_tile_count(tile), state.nodes.size());
    }
    const Assignment partition = partition_graph(Assignment(model, homes));
    state.homes.resize(tile_count);
    for (std::uint32_t vertex = 0; vertex < homes.size(); ++vertex) {
      const TileId tile = reference.get_model().get_tile(vertex);
      if (get_tile_count(tile) == tile_count) state.homes[get_tile_index(tile)] = partition.get_homes()[vertex];
    }
  }

  static TileMap create_map(const State& state, TileMap tile_map) {
    std::vector<std::uint32_t> homes = state.homes;
    for (std::uint32_t& home : homes) home = state.nodes[home];
    tile_map.set_homes(state.homes.size(), std::move(homes));
    return tile_map;
  }

  std::vector<Node> nodes_;
  std::map<int, State> states_;
  int current_index_ = -1;
  int skipped_count_ = 0;
  bool is_balancer_migrating_ = false;
  double seconds_ = 0;
  double next_swap_seconds_ = 0;
};

}  // namespace reprise
