#pragma once

#include <stop_token>

#include "balancing/cost_model.hpp"

namespace reprise {

/// Whether the nodes have so few vertices that diffusion is not enough, and all vertices can be annealed in time.
bool is_worth_annealing(const CostModel& model);

/// Lowers the sum of the nodes' penalties by simulated annealing. With few vertices on each node, a better assignment
/// is several moves away, of which the first add peers, so diffuse_load() does not find it. This takes up to about a
/// second, or until `stop_token` is set. Equal inputs give equal results.
void anneal_assignment(Assignment& assignment, const std::stop_token& stop_token);

}  // namespace reprise
