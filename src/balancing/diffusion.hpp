#pragma once

#include "balancing/cost_model.hpp"

namespace reprise {

/// Lowers the highest load by moving few vertices, mostly across the boundaries between neighbouring nodes. The work is
/// bounded by a multiple of the graph's size, so a large imbalance may take several calls. It stops within
/// `tolerance_seconds` of the mean load.
void diffuse_load(Assignment& assignment, double tolerance_seconds);

}  // namespace reprise
