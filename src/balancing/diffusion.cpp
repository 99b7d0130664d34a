// With a few tiles on each node, single moves stop at a slope of one tile for each hop. So load travels along chains:
// each node that becomes overloaded by a vertex passes another one on, until a node has room.
#include "balancing/diffusion.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <queue>

namespace reprise {
namespace {

/// Relative to the mean load: the imbalance that is left alone, the cost of a move, and the least useful relief.
constexpr double tolerated_imbalance = 0.01;
constexpr double move_cost = 0.004;
constexpr double min_relief = 0.0005;
/// The nodes that the first and the second search for a chain may visit.
constexpr std::size_t short_search_node_count = 4, long_search_node_count = 32;
/// Edges that may be visited for each vertex and edge of the graph, with no imbalance and with one of 100% or more.
constexpr double min_budget_factor = 10, max_budget_factor = 80;

constexpr std::uint32_t no_link = ~std::uint32_t{0};

class Diffusion {
 public:
  explicit Diffusion(Assignment& assignment) : assignment_(assignment) {
    for (std::size_t phase = 0; phase < assignment.get_phase_count(); ++phase) {
      for (std::uint32_t node = 0; node < node_count_; ++node) mean_load_ += assignment.get_phase_load(node, phase);
    }
    mean_load_ /= static_cast<double>(assignment.get_phase_count() * node_count_);
  }

  void lower_max_load(double tolerance_seconds) {
    if (mean_load_ <= 0) return;
    const double imbalance = std::min(assignment_.get_load(find_extreme_nodes()) / mean_load_ - 1, 1.0);
    budget_ = std::llround(std::lerp(min_budget_factor, max_budget_factor, imbalance * imbalance) *
                           static_cast<double>(model_.work.size() + model_.edges.size() + 1000));
    // With several phases, the highest load may fall only once every node has exchanged vertices.
    if (assignment_.get_phase_count() > 1) budget_ *= 8;
    while (budget_ > 0) {
      const std::uint32_t node = find_extreme_nodes();
      const double load = assignment_.get_load(node);
      if (load <= (1 + tolerated_imbalance) * mean_load_ + tolerance_seconds) return;
      // The lower limit avoids moving a vertex again when the highest load has fallen further.
      if (!relieve_node(node, (load + mean_load_) / 2, short_search_node_count) &&
          !relieve_node(node, load - min_relief * mean_load_, long_search_node_count))
        return;
    }
  }

  /// Undoes the moves that the highest load does not need, and makes those that save more than they cost.
  void reduce_communication() {
    const double limit = assignment_.get_load(find_extreme_nodes());
    for (std::uint32_t vertex = 0; vertex < initial_homes_.size(); ++vertex) {
      list_neighbor_nodes(vertex);
      add_destination(vertex, initial_homes_[vertex]);
      for (const std::uint32_t destination : destinations_) {
        const std::uint32_t source = assignment_.get_homes()[vertex];
        if (move_vertex(vertex, destination) >= 0 || assignment_.get_load(source) > limit ||
            assignment_.get_load(destination) > limit || has_neighbor_above(vertex, source, limit)) {
          assignment_.move_vertex(vertex, source);
        }
      }
    }
  }

 private:
  /// The last move of a chain.
  struct Link {
    std::uint32_t previous = no_link;
    std::uint32_t vertex = 0;
    std::uint32_t source = 0;
    std::uint32_t destination = 0;
    double cost = 0;    ///< Of the whole chain.
    double excess = 0;  ///< Of the destination's load over the limit.
  };

  /// Returns the most loaded node, and notes the least loaded one of each phase.
  std::uint32_t find_extreme_nodes() {
    std::pair<double, std::uint32_t> highest{-1, 0};
    least_loaded_nodes_.clear();
    for (std::size_t phase = 0; phase < assignment_.get_phase_count(); ++phase) {
      std::pair<double, std::uint32_t> lowest{std::numeric_limits<double>::max(), 0};
      for (std::uint32_t node = 0; node < node_count_; ++node) {
        const std::pair entry(assignment_.get_phase_load(node, phase), node);
        highest = std::max(highest, entry);
        lowest = std::min(lowest, {(entry.first - mean_load_) / model_.nodes[node].slowness, node});
      }
      least_loaded_nodes_.push_back(lowest.second);
    }
    budget_ -= node_count_ / 8;
    return highest.second;
  }

  void add_destination(std::uint32_t vertex, std::uint32_t node) {
    if (vertex != model_.pinned_vertex && node != assignment_.get_homes()[vertex] &&
        std::ranges::count(destinations_, node) == 0) {
      destinations_.push_back(node);
    }
  }

  void list_neighbor_nodes(std::uint32_t vertex) {
    constexpr std::size_t max_count = 8;
    destinations_.clear();
    for (const CostModel::Edge& edge : model_.get_edges(vertex)) {
      if (destinations_.size() < max_count) add_destination(vertex, assignment_.get_homes()[edge.vertex]);
    }
  }

  /// Whether a third node exceeds `limit`, perhaps because the move of `vertex` from `source` gave it another peer.
  [[nodiscard]] bool has_neighbor_above(std::uint32_t vertex, std::uint32_t source, double limit) const {
    const std::vector<std::uint32_t>& homes = assignment_.get_homes();
    return std::ranges::any_of(model_.get_edges(vertex), [&](const CostModel::Edge& edge) {
      const std::uint32_t node = homes[edge.vertex];
      return node != source && node != homes[vertex] && assignment_.get_load(node) > limit;
    });
  }

  /// Returns the rise in the cost of communication and migration.
  double move_vertex(std::uint32_t vertex, std::uint32_t destination) {
    const int moved_count_change = static_cast<int>(destination != initial_homes_[vertex]) -
                                   static_cast<int>(assignment_.get_homes()[vertex] != initial_homes_[vertex]);
    const double previous_seconds = assignment_.get_communication_seconds();
    assignment_.move_vertex(vertex, destination);
    budget_ -= 1 + std::ssize(model_.get_edges(vertex));
    return assignment_.get_communication_seconds() - previous_seconds + moved_count_change * move_cost * mean_load_;
  }

  void apply_chain(std::uint32_t link) {
    if (link == no_link) return;
    apply_chain(links_[link].previous);
    assignment_.move_vertex(links_[link].vertex, links_[link].destination);
  }

  void undo_chain(std::uint32_t link) {
    for (; link != no_link; link = links_[link].previous)
      assignment_.move_vertex(links_[link].vertex, links_[link].source);
  }

  /// Roughly the most by which the load of `node` falls without `vertex`.
  [[nodiscard]] double get_max_relief(std::uint32_t vertex, std::uint32_t node) const {
    if (assignment_.get_phase_count() > 1) return std::numeric_limits<double>::max();
    double seconds = model_.work[vertex][0] * model_.nodes[node].slowness + 2 * model_.peer_seconds;
    for (const CostModel::Edge& edge : model_.get_edges(vertex)) seconds += edge.seconds;
    return seconds / model_.nodes[node].worker_count;
  }

  /// Queues the moves that take `node`, which ends the applied chain `link`, to `source_limit` or below.
  void extend_chain(std::uint32_t link, std::uint32_t node, double source_limit) {
    const double initial_load = assignment_.get_load(node);
    vertices_ = assignment_.get_vertices(node);
    for (const std::uint32_t vertex : vertices_) {
      if (initial_load - get_max_relief(vertex, node) > source_limit) continue;
      list_neighbor_nodes(vertex);
      // A vertex in the interior would become an island.
      if (destinations_.empty() && model_.get_edges(vertex).size() > 1 && assignment_.get_peer_count(node) != 0)
        continue;
      for (const std::uint32_t destination : least_loaded_nodes_) add_destination(vertex, destination);
      for (const std::uint32_t destination : destinations_) {
        if (is_visited_[destination] && destination != origin_) continue;
        double cost = move_vertex(vertex, destination);
        const double load = assignment_.get_load(node);
        const double excess = assignment_.get_load(destination) - (destination == origin_ ? origin_limit_ : limit_);
        const bool is_allowed = load <= source_limit && (destination != origin_ || excess <= 0) &&
                                !has_neighbor_above(vertex, node, max_load_ + tolerated_imbalance * mean_load_);
        assignment_.move_vertex(vertex, node);
        if (!is_allowed) continue;
        // A first move that relieves the origin less than it needs will be followed by more of its kind.
        const double repeat_count = std::clamp((initial_load - limit_) / (initial_load - load), 1.0, 8.0);
        cost += link == no_link ? (repeat_count - 1) * move_cost * mean_load_ : links_[link].cost;
        // The fuller the destination, the less likely is a cheap end of the chain.
        queue_.emplace(-(cost + (excess > 0 ? move_cost * mean_load_ : 0) + 0.02 * excess), links_.size());
        links_.push_back({link, vertex, node, destination, cost, excess});
      }
    }
  }

  /// Applies the cheapest chain that lowers the load of `origin` and leaves its other nodes at `limit` or below.
  bool relieve_node(std::uint32_t origin, double limit, std::size_t max_search_node_count) {
    origin_ = origin;
    limit_ = limit;
    max_load_ = std::min(max_load_, assignment_.get_load(origin));
    origin_limit_ = assignment_.get_load(origin) - min_relief * mean_load_;
    links_.clear();
    queue_ = {};
    is_visited_.assign(node_count_, false);
    is_visited_[origin] = true;
    extend_chain(no_link, origin, origin_limit_);
    for (std::size_t visited_count = 1; !queue_.empty();) {
      const std::uint32_t link = queue_.top().second;
      queue_.pop();
      if (links_[link].excess <= 0) {
        apply_chain(link);
        return true;
      }
      const std::uint32_t node = links_[link].destination;
      if (is_visited_[node] || visited_count == max_search_node_count || budget_ <= 0) continue;
      is_visited_[node] = true;
      ++visited_count;
      apply_chain(link);
      extend_chain(link, node, limit);
      undo_chain(link);
    }
    return false;
  }

  Assignment& assignment_;
  const CostModel& model_ = assignment_.get_model();
  const std::uint32_t node_count_ = model_.nodes.size();
  const std::vector<std::uint32_t> initial_homes_ = assignment_.get_homes();
  std::int64_t budget_ = 0;
  double mean_load_ = 0;
  std::vector<std::uint32_t> least_loaded_nodes_;
  std::vector<std::uint32_t> destinations_;
  std::vector<std::uint32_t> vertices_;

  // The search in progress.
  std::uint32_t origin_ = 0;
  double max_load_ = std::numeric_limits<double>::max();  ///< The lowest that it has been.
  double origin_limit_ = 0;
  double limit_ = 0;
  std::vector<Link> links_;
  std::priority_queue<std::pair<double, std::uint32_t>> queue_;  ///< Negated cost estimates, and indices in links_.
  std::vector<bool> is_visited_;
};

}  // namespace

void diffuse_load(Assignment& assignment, double tolerance_seconds) {
  Diffusion diffusion(assignment);
  diffusion.lower_max_load(tolerance_seconds);
  diffusion.reduce_communication();
}

}  // namespace reprise
