#include "step_model/simulation.hpp"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>

#include "balancing/balancer.hpp"

namespace step_model {
namespace {

constexpr double dry_tile_share = 0.18;
constexpr double dry_work_share = 0.05;
constexpr std::uint32_t tasks_per_step = 4;
constexpr double tile_bytes = 1.8e6;
constexpr int tree_hop_count = 6;

struct Tile {
  double work_seconds = 0;
  std::vector<std::uint32_t> neighbors;
};

/// The tiles are numbered along strips of two rows, so that consecutive ones are compact. One corner is dry.
std::vector<Tile> create_tiles(const Parameters& parameters) {
  const auto width = static_cast<int>(std::sqrt(parameters.tile_count));
  const auto get_index = [=](int x, int y) {
    return static_cast<std::uint32_t>(y / 2 * 2 * width + 2 * (y / 2 % 2 == 0 ? x : width - 1 - x) + y % 2);
  };
  std::vector<Tile> tiles(parameters.tile_count);
  const auto is_tile = [&](int x, int y) { return x >= 0 && x < width && y >= 0 && get_index(x, y) < tiles.size(); };
  for (int y = 0; y < width + 4; ++y) {
    for (int x = 0; x < width; ++x) {
      if (!is_tile(x, y)) continue;
      Tile& tile = tiles[get_index(x, y)];
      const bool is_dry = x + y < width * std::sqrt(2 * dry_tile_share) - 1;
      tile.work_seconds = parameters.wet_tile_seconds * (is_dry ? dry_work_share : 1);
      const int diagonal_x = x + (y % 2 == 0 ? -1 : 1);
      for (const auto& [other_x, other_y] :
           {std::pair(x - 1, y), {x + 1, y}, {x, y - 1}, {x, y + 1}, {diagonal_x, y - 1}, {diagonal_x, y + 1}}) {
        if (is_tile(other_x, other_y)) tile.neighbors.push_back(get_index(other_x, other_y));
      }
    }
  }
  return tiles;
}

class Simulation {
 public:
  Simulation(const Machines& machines, const Parameters& parameters) : machines_(machines), parameters_(parameters) {
    for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) nodes_[hosts_[tile]].tiles.push_back(tile);
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      update_node(node);
      mean_step_seconds_ += nodes_[node].step_seconds / static_cast<double>(nodes_.size());
    }
  }

  Result run() {
    for (step_ = 0; step_ < parameters_.step_count; ++step_) {
      if (step_ % parameters_.reduction_interval == 0) start_reduction();
      if (parameters_.has_balancer) run_balancer();
      if (parameters_.lending) lend_tiles(*parameters_.lending);
      run_step();
    }
    return {parameters_.step_count / get_last_time(), moved_tile_count_};
  }

 private:
  struct Node {
    std::vector<std::uint32_t> tiles;
    std::vector<std::uint32_t> peers;
    double step_seconds = 0;
    double time = 0;          ///< When it finished its last step.
    double slowness_sum = 0;  ///< Over the steps of the balancer's window.
  };

  [[nodiscard]] double get_last_time() const { return std::ranges::max(nodes_, {}, &Node::time).time; }

  [[nodiscard]] double get_finish_time(std::uint32_t node, double time, double work_seconds) const {
    const double finish_time = machines_.get_finish_time(node, time, work_seconds);
    if (!parameters_.has_duplicates) return finish_time;
    return std::min(finish_time, machines_.get_finish_time(node + nodes_.size(), time, work_seconds));
  }

  void update_node(std::uint32_t index) {
    Node& node = nodes_[index];
    node.peers.clear();
    node.step_seconds = parameters_.fixed_seconds;
    for (const std::uint32_t tile : node.tiles) {
      node.step_seconds += tiles_[tile].work_seconds;
      for (const std::uint32_t neighbor : tiles_[tile].neighbors) {
        const std::uint32_t peer = hosts_[neighbor];
        if (peer != index && std::ranges::count(node.peers, peer) == 0) node.peers.push_back(peer);
      }
    }
    node.step_seconds += parameters_.peer_seconds * static_cast<double>(node.peers.size());
  }

  void set_host(std::uint32_t tile, std::uint32_t destination) {
    const std::uint32_t source = std::exchange(hosts_[tile], destination);
    std::erase(nodes_[source].tiles, tile);
    nodes_[destination].tiles.push_back(tile);
    update_node(source);
    update_node(destination);
    for (const std::uint32_t neighbor : tiles_[tile].neighbors) update_node(hosts_[neighbor]);
  }

  void move_tile(std::uint32_t tile, std::uint32_t destination, double cost_seconds) {
    const std::uint32_t source = hosts_[tile];
    if (source == destination) return;
    const double start_time = nodes_[source].time;
    nodes_[source].time = get_finish_time(source, start_time, cost_seconds);
    if (cost_seconds > 0) {
      double& time = nodes_[destination].time;
      time = std::max(get_finish_time(destination, std::max(time, start_time), cost_seconds),
                      nodes_[source].time + parameters_.latency_seconds);
    }
    set_host(tile, destination);
    ++moved_tile_count_;
  }

  void run_step() {
    std::vector<double> send_times(nodes_.size());
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      if (send_times_.size() == parameters_.halo_lag) {
        for (const std::uint32_t peer : node.peers)
          node.time = std::max(node.time, send_times_.front()[peer] + parameters_.latency_seconds);
      }
      const double start_time = node.time;
      send_times[index] = get_finish_time(index, start_time, parameters_.send_share * node.step_seconds);
      node.time = get_finish_time(index, start_time, node.step_seconds);
      node.slowness_sum += (node.time - start_time) / node.step_seconds;
    }
    send_times_.push_back(std::move(send_times));
    if (send_times_.size() > parameters_.halo_lag) send_times_.pop_front();
  }

  void start_reduction() {
    const double result_time =
        std::exchange(reduction_time_, get_last_time() + tree_hop_count * parameters_.latency_seconds);
    for (Node& node : nodes_) node.time = std::max(node.time, result_time);
  }

  reprise::LoadWindow take_window(double elapsed_seconds) {
    const std::uint32_t step_count = step_ - std::exchange(window_step_, step_);
    const auto count = static_cast<float>(step_count * tasks_per_step);
    reprise::LoadWindow window{std::uint64_t{step_count} * tasks_per_step * tiles_.size(), elapsed_seconds};
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      const auto scale = [&](double seconds) { return static_cast<float>(node.slowness_sum * seconds); };
      // A node measures its sends only.
      const float message_seconds = scale(parameters_.peer_seconds * static_cast<double>(node.peers.size()) / 2);
      window.nodes.push_back(
          {{index, 1, static_cast<float>(elapsed_seconds), message_seconds + scale(parameters_.fixed_seconds),
            message_seconds, 0, static_cast<float>(2 * parameters_.latency_seconds)}});
    }
    for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
      reprise::NodeLoad& load = window.nodes[homes_[tile]];
      const double slowness_sum = nodes_[homes_[tile]].slowness_sum;
      const reprise::TileId id = reprise::get_tile_id(tile, tiles_.size());
      load.tiles.push_back(
          {id, 0, step_count * tasks_per_step, count, static_cast<float>(slowness_sum * tiles_[tile].work_seconds)});
      if (!balancer_.needs_traffic()) continue;
      for (const std::uint32_t neighbor : tiles_[tile].neighbors)
        load.traffic.push_back({id, reprise::get_tile_id(neighbor, tiles_.size()), count, count * 4000});
    }
    for (Node& node : nodes_) node.slowness_sum = 0;
    return window;
  }

  void run_balancer() {
    if (!moves_.empty() && step_ >= migration_step_) apply_migration();
    const double time = nodes_[0].time;
    const double window_seconds = std::max(parameters_.window_seconds, balancer_.get_min_window_seconds());
    if (!moves_.empty() || step_ == window_step_ || time < window_time_ + window_seconds) return;
    moves_ = balancer_.add_window(take_window(time - std::exchange(window_time_, time)), tile_map_,
                                  tile_bytes * static_cast<double>(tiles_.size()));
    migration_step_ = step_ + parameters_.migration_lag;
  }

  void apply_migration() {
    std::vector<double> delays(nodes_.size());
    std::vector<bool> is_affected(nodes_.size());
    for (const reprise::TileMove& move : moves_) {
      for (const std::uint32_t node : {move.source, move.destination}) {
        delays[node] += parameters_.migration_tile_seconds;
        is_affected[node] = true;
      }
      for (const std::uint32_t neighbor : tiles_[move.tile].neighbors) is_affected[hosts_[neighbor]] = true;
      homes_[move.tile] = move.destination;
      move_tile(move.tile, move.destination, 0);
    }
    double duration = 0;
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      if (!is_affected[node]) continue;
      double& time = nodes_[node].time;
      const double finish_time = get_finish_time(node, time, delays[node] + parameters_.analysis_seconds);
      duration = std::max(duration, finish_time - std::exchange(time, finish_time));
    }
    for (const reprise::TileMove& move : moves_) {
      double& time = nodes_[move.destination].time;
      time = std::max(time, nodes_[move.source].time);
    }
    tile_map_.apply_moves(std::exchange(moves_, {}));
    balancer_.record_migration(duration);
  }

  /// Each node lends or takes back at most one tile in a step.
  void lend_tiles(const Lending& lending) {
    const double limit = lending.threshold * mean_step_seconds_;
    const auto get_load = [&](std::uint32_t node, double added_seconds) {
      return (nodes_[node].step_seconds + added_seconds) *
             machines_.get_slowness(node, nodes_[node].time - lending.reaction_seconds);
    };
    for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
      const double added_seconds = tiles_[tile].work_seconds + parameters_.peer_seconds;
      if (hosts_[tile] != homes_[tile] && get_load(homes_[tile], added_seconds) < 0.85 * limit)
        move_tile(tile, homes_[tile], lending.tile_seconds);
    }
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      if (get_load(node, 0) < limit) continue;
      double lowest_load = 0.85 * get_load(node, 0);
      std::optional<std::pair<std::uint32_t, std::uint32_t>> best_move;
      for (const std::uint32_t tile : nodes_[node].tiles) {
        if (tiles_[tile].work_seconds < parameters_.wet_tile_seconds) continue;
        for (const std::uint32_t neighbor : tiles_[tile].neighbors) {
          const double load = get_load(hosts_[neighbor], tiles_[tile].work_seconds + parameters_.peer_seconds);
          if (load >= lowest_load) continue;
          lowest_load = load;
          best_move = {tile, hosts_[neighbor]};
        }
      }
      if (best_move) move_tile(best_move->first, best_move->second, lending.tile_seconds);
    }
  }

  const Machines& machines_;
  const Parameters& parameters_;
  const std::vector<Tile> tiles_ = create_tiles(parameters_);
  std::vector<Node> nodes_ = std::vector<Node>(machines_.get_count() / (parameters_.has_duplicates ? 2 : 1));
  reprise::TileMap tile_map_{static_cast<std::uint32_t>(nodes_.size())};
  std::vector<std::uint32_t> homes_ = tile_map_.get_homes(tiles_.size());
  std::vector<std::uint32_t> hosts_ = homes_;   ///< Where each tile runs: at its home, unless it is lent.
  std::deque<std::vector<double>> send_times_;  ///< Of the last `halo_lag` steps, by node.
  double reduction_time_ = 0;
  double mean_step_seconds_ = 0;
  double moved_tile_count_ = 0;
  std::uint32_t step_ = 0;

  reprise::Balancer balancer_;
  double window_time_ = 0;
  std::uint32_t window_step_ = 0;
  std::vector<reprise::TileMove> moves_;
  std::uint32_t migration_step_ = 0;
};

}  // namespace

Result simulate_run(const Machines& machines, const Parameters& parameters) {
  return Simulation(machines, parameters).run();
}

}  // namespace step_model
