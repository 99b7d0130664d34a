// Rivers and weirs. Both schemes treat their sides as walls, and this moves water through them after each step.
#pragma once

#include <span>

#include "common/fields.hpp"

namespace coastal::solver {

class Structures {
 public:
  /// `runtime` and `mesh` must outlive it.
  Structures(reprise::Runtime& runtime, const MeshFields& mesh);

  /// Changes `fields.flow`, and adds to `fields.transports`. `discharges` has one value for each river.
  void exchange_water(const FlowFields& fields, double duration, std::span<const double> discharges);

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  reprise::Field<double> volumes_;  ///< That leave through each structure side.
};

}  // namespace coastal::solver
