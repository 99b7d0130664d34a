// Both schemes treat the sides of rivers as walls, and this adds their water after each step.
#pragma once

#include <span>

#include "common/fields.hpp"

namespace coastal::solver {

/// Changes `fields.flow`, and adds to `fields.transports`. `discharges` has one value for each river.
void add_river_water(reprise::Runtime& runtime, const MeshFields& mesh, const FlowFields& fields, double duration,
                     std::span<const double> discharges);

}  // namespace coastal::solver
