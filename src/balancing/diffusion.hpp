#pragma once

#include "balancing/cost_model.hpp"

namespace reprise {

/// Relieves the busiest nodes with few moves, mostly to neighbouring nodes. `wait_share` is the share of the time that
/// the loads do not explain: the higher it is, the more unevenness remains, and the more a further peer costs.
void diffuse_load(Assignment& assignment, double wait_share);

}  // namespace reprise
