// Each move lowers the sum of the nodes' penalties, which grow steeply with their loads. So the busiest nodes are
// relieved, and the others stay uneven.
#include "balancing/diffusion.hpp"

#include <algorithm>
#include <queue>

namespace reprise {
namespace {

constexpr std::size_t max_destination_count = 8;
/// A move must relieve a typical node of this share of a vertex, or busier ones of less.
constexpr double min_relief = 0.02;
/// The same in addition, and the weight of communication, if the nodes only wait. Each peer is a cause of waits.
constexpr double waiting_min_relief = 1;
constexpr double waiting_communication_weight = 4;
/// A pass that gains a smaller share is the last.
constexpr double min_pass_gain = 0.003;

class Diffusion {
 public:
  Diffusion(Assignment& assignment, double wait_share)
      : assignment_(assignment),
        move_penalty_(model_.penalty_exponent * (min_relief + waiting_min_relief * wait_share) *
                      static_cast<double>(model_.nodes.size()) /
                      static_cast<double>(std::max(model_.nodes.size(), model_.work.size()))),
        communication_penalty_(model_.penalty_exponent * waiting_communication_weight * wait_share) {}

  /// Relieves the nodes whose load exceeds `reference_load`, the busiest first.
  void run_pass(double reference_load) {
    reference_load_ = reference_load;
    std::priority_queue<std::pair<double, std::uint32_t>> queue;
    for (std::uint32_t node = 0; node < penalties_.size(); ++node) {
      penalties_[node] = assignment_.get_penalty(node, reference_load_);
      if (penalties_[node] > 1) queue.emplace(penalties_[node], node);
    }
    find_least_loaded_nodes();
    while (!queue.empty()) {
      const std::uint32_t node = queue.top().second;
      queue.pop();
      if (penalties_[node] > 1 && relieve_node(node)) queue.emplace(penalties_[node], node);
    }
  }

 private:
  struct Move {
    double cost;
    std::uint32_t vertex;
    std::uint32_t destination;
  };

  void find_least_loaded_nodes() {
    least_loaded_nodes_.clear();
    for (std::size_t phase = 0; phase < assignment_.get_phase_count(); ++phase) {
      std::pair<double, std::uint32_t> lowest{0, 0};
      for (std::uint32_t node = 0; node < penalties_.size(); ++node) {
        lowest = std::min(
            lowest, {(assignment_.get_phase_load(node, phase) - reference_load_) / model_.nodes[node].slowness, node});
      }
      least_loaded_nodes_.push_back(lowest.second);
    }
  }

  static void add_unique(std::vector<std::uint32_t>& nodes, std::uint32_t node) {
    if (std::ranges::find(nodes, node) == nodes.end()) nodes.push_back(node);
  }

  /// The home of `vertex`, then those of its neighbours.
  void list_adjacent_nodes(std::uint32_t vertex, std::vector<std::uint32_t>& nodes) const {
    nodes.assign(1, assignment_.get_homes()[vertex]);
    for (const CostModel::Edge& edge : model_.get_edges(vertex))
      add_unique(nodes, assignment_.get_homes()[edge.vertex]);
  }

  /// Returns the rise of the penalties plus the cost of the move. It is kept if `may_keep` and that is negative.
  double try_move(std::uint32_t vertex, std::uint32_t destination, bool may_keep) {
    const std::uint32_t source = assignment_.get_homes()[vertex];
    list_adjacent_nodes(vertex, affected_nodes_);
    add_unique(affected_nodes_, destination);
    const double communication_seconds = assignment_.get_communication_seconds();
    assignment_.move_vertex(vertex, destination);
    double cost = move_penalty_ * (source == initial_homes_[vertex] ? 1 : 0.25);
    cost +=
        communication_penalty_ * (assignment_.get_communication_seconds() - communication_seconds) / reference_load_;
    for (const std::uint32_t node : affected_nodes_)
      cost += assignment_.get_penalty(node, reference_load_) - penalties_[node];
    if (may_keep && cost < 0) {
      for (const std::uint32_t node : affected_nodes_)
        penalties_[node] = assignment_.get_penalty(node, reference_load_);
      if (std::ranges::count(least_loaded_nodes_, destination) != 0) find_least_loaded_nodes();
    } else {
      assignment_.move_vertex(vertex, source);
    }
    return cost;
  }

  /// Makes the best few moves from `node`, and returns whether there was one.
  bool relieve_node(std::uint32_t node) {
    moves_.clear();
    vertices_ = assignment_.get_vertices(node);
    const bool has_peers = assignment_.get_peer_count(node) != 0;
    for (const std::uint32_t vertex : vertices_) {
      if (vertex == model_.pinned_vertex) continue;
      list_adjacent_nodes(vertex, destinations_);
      // A vertex in the interior would become an island, whose cost is unknown while no messages have been measured.
      if (has_peers && destinations_.size() == 1 && model_.get_edges(vertex).size() > 1) continue;
      destinations_.resize(std::min(destinations_.size(), max_destination_count));
      for (const std::uint32_t destination : least_loaded_nodes_) add_unique(destinations_, destination);
      for (const std::uint32_t destination : std::span(destinations_).subspan(1)) {
        if (const double cost = try_move(vertex, destination, false); cost < 0)
          moves_.push_back({cost, vertex, destination});
      }
    }
    std::ranges::stable_sort(moves_, {}, &Move::cost);
    moves_.resize(std::min(moves_.size(), has_peers ? 1 + vertices_.size() / 32 : 1));
    for (const Move& move : moves_) {
      if (assignment_.get_homes()[move.vertex] == node) try_move(move.vertex, move.destination, true);
    }
    return !moves_.empty();
  }

  Assignment& assignment_;
  const CostModel& model_ = assignment_.get_model();
  const std::vector<std::uint32_t> initial_homes_ = assignment_.get_homes();
  double move_penalty_;
  double communication_penalty_;
  double reference_load_ = 0;
  std::vector<double> penalties_ = std::vector<double>(model_.nodes.size());
  std::vector<std::uint32_t> least_loaded_nodes_;  ///< One for each phase.
  // Scratch memory.
  std::vector<std::uint32_t> vertices_;
  std::vector<std::uint32_t> destinations_;
  std::vector<std::uint32_t> affected_nodes_;
  std::vector<Move> moves_;
};

}  // namespace

void diffuse_load(Assignment& assignment, double wait_share) {
  Diffusion diffusion(assignment, wait_share);
  for (double seconds = assignment.get_run_seconds(); seconds > 0;) {
    diffusion.run_pass(seconds);
    const double previous_seconds = std::exchange(seconds, assignment.get_run_seconds());
    if (seconds > (1 - min_pass_gain * (1 + 20 * wait_share)) * previous_seconds) return;
  }
}

}  // namespace reprise
