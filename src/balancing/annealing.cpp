#include "balancing/annealing.hpp"

#include <algorithm>
#include <cmath>
#include <random>
#include <span>
#include <vector>

namespace reprise {
namespace {

constexpr std::size_t max_vertices_per_node = 16;
constexpr std::size_t min_sweep_count = 100;
constexpr std::size_t max_sweep_count = 300;
constexpr std::size_t max_trial_count = 1'200'000;
// These three are in units of the penalty that one vertex adds to a typical node.
constexpr double initial_temperature = 0.2;
constexpr double final_temperature = 0.015;
constexpr double moved_vertex_cost = 0.1;
/// The shares of the trials that move a vertex to any node, which may be an empty one, and back to its initial home.
constexpr double distant_trial_share = 0.1;
constexpr double return_trial_share = 0.05;
constexpr std::size_t max_seed_vertex_count = 7;

class Annealing {
 public:
  explicit Annealing(Assignment& assignment) : assignment_(assignment) {}

  /// Tries one move of each vertex.
  void run_sweep(double temperature) {
    reference_load_ = assignment_.get_run_seconds();
    if (reference_load_ <= 0) return;
    for (std::uint32_t node = 0; node < penalties_.size(); ++node)
      penalties_[node] = assignment_.get_penalty(node, reference_load_);
    for (std::uint32_t vertex = 0; vertex < initial_homes_.size(); ++vertex) {
      const std::uint32_t destination = choose_destination(vertex);
      if (destination != assignment_.get_homes()[vertex] && vertex != model_.pinned_vertex)
        try_move(vertex, destination, -temperature * vertex_penalty_ * std::log(1 - draw_uniform()));
    }
  }

 private:
  double draw_uniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

  std::uint32_t choose_destination(std::uint32_t vertex) {
    const std::span edges = model_.get_edges(vertex);
    const double choice = draw_uniform();
    if (choice < distant_trial_share || edges.empty()) return random_() % penalties_.size();
    if (choice < distant_trial_share + return_trial_share) return initial_homes_[vertex];
    return assignment_.get_homes()[edges[random_() % edges.size()].vertex];
  }

  /// An empty node gets the neighbours of `vertex` too. One vertex alone would cost the others more in peers than it
  /// takes from them.
  void select_vertices(std::uint32_t vertex, std::uint32_t destination) {
    moves_ = {{vertex, assignment_.get_homes()[vertex]}};
    if (!assignment_.get_vertices(destination).empty()) return;
    const std::size_t max_count = 1 + random_() % max_seed_vertex_count;
    for (const CostModel::Edge& edge : model_.get_edges(vertex)) {
      if (moves_.size() < max_count && edge.vertex != model_.pinned_vertex)
        moves_.push_back({edge.vertex, assignment_.get_homes()[edge.vertex]});
    }
  }

  void add_affected_node(std::uint32_t node) {
    if (std::ranges::count(affected_nodes_, node, &NodePenalty::node) == 0) affected_nodes_.push_back({node, 0});
  }

  /// Keeps the moves if they raise the penalties by less than `max_cost`.
  void try_move(std::uint32_t first_vertex, std::uint32_t destination, double max_cost) {
    select_vertices(first_vertex, destination);
    affected_nodes_ = {{destination, 0}};
    double cost = 0;
    for (const auto [vertex, source] : moves_) {
      add_affected_node(source);
      for (const CostModel::Edge& edge : model_.get_edges(vertex))
        add_affected_node(assignment_.get_homes()[edge.vertex]);
      assignment_.move_vertex(vertex, destination);
      if (source == initial_homes_[vertex]) cost += moved_vertex_cost * vertex_penalty_;
      if (destination == initial_homes_[vertex]) cost -= moved_vertex_cost * vertex_penalty_;
    }
    for (auto& [node, penalty] : affected_nodes_) {
      penalty = assignment_.get_penalty(node, reference_load_);
      cost += penalty - penalties_[node];
    }
    if (cost < max_cost) {
      for (const auto [node, penalty] : affected_nodes_) penalties_[node] = penalty;
    } else {
      for (const auto [vertex, source] : moves_) assignment_.move_vertex(vertex, source);
    }
  }

  struct Move {
    std::uint32_t vertex;
    std::uint32_t source;
  };
  struct NodePenalty {
    std::uint32_t node;
    double penalty;
  };

  Assignment& assignment_;
  const CostModel& model_ = assignment_.get_model();
  const std::vector<std::uint32_t> initial_homes_ = assignment_.get_homes();
  const double vertex_penalty_ = model_.penalty_exponent * static_cast<double>(model_.nodes.size()) /
                                 static_cast<double>(std::max(model_.nodes.size(), model_.work.size()));
  std::mt19937_64 random_{1};
  double reference_load_ = 0;
  std::vector<double> penalties_ = std::vector<double>(model_.nodes.size());
  std::vector<Move> moves_;
  std::vector<NodePenalty> affected_nodes_;
};

}  // namespace

bool is_worth_annealing(const CostModel& model) {
  return model.work.size() <= std::min(max_vertices_per_node * model.nodes.size(), max_trial_count / min_sweep_count);
}

void anneal_assignment(Assignment& assignment, const std::stop_token& stop_token) {
  const std::size_t vertex_count = std::max<std::size_t>(assignment.get_homes().size(), 1);
  const std::size_t sweep_count = std::min(max_sweep_count, max_trial_count / vertex_count);
  Annealing annealing(assignment);
  for (std::size_t sweep = 0; sweep < sweep_count && !stop_token.stop_requested(); ++sweep) {
    const double progress = static_cast<double>(sweep) / static_cast<double>(sweep_count);
    annealing.run_sweep(initial_temperature * std::pow(final_temperature / initial_temperature, progress));
  }
}

}  // namespace reprise
