#pragma once

#include "balancing/cost_model.hpp"

namespace reprise {

/// Moves tiles with subcycles to nodes that have fewer, whatever their loads, so diffuse_load must follow. Returns
/// whether a tile has moved.
bool spread_subcycles(Assignment& assignment);

/// Relieves the busiest nodes with few moves, mostly to neighbouring nodes. `wait_share` is the share of the time that
/// the loads do not explain: the higher it is, the more unevenness remains, and the more a further peer costs.
void diffuse_load(Assignment& assignment, double wait_share);

}  // namespace reprise
