#pragma once

#include <array>
#include <functional>

#include "common/fields.hpp"

namespace coastal::solver {

/// `area * x[i] + sum over sides of conductance * (x[i] - x[neighbour]) = right_side`, with x = 0 outside the open
/// boundary.
struct Equation {
  double right_side = 0;
  std::array<float, 3> conductances{};
  float area = 0;
};

/// Each tile's copy of the scalars of the iteration.
struct KrylovScalars {
  double tolerance = 0;
  double residual_product = 0;  ///< Of the previous iteration; 0 in the first.
  double step_length = 0;
};

/// Conjugate gradients in the form of Chronopoulos and Gear, which has one reduction in an iteration. A Chebyshev
/// polynomial preconditioner uses the whole depth of the halo, and divides the iterations by four. Every tile repeats
/// the vector updates for its halo, so an iteration's halo exchange and reduction run at the same time.
class ConjugateGradient {
 public:
  /// `runtime` and `mesh` must outlive it.
  ConjugateGradient(reprise::Runtime& runtime, const MeshFields& mesh);

  /// Issues as many predicated iterations as the last system needed, and blocks only then. Throws std::runtime_error
  /// if it does not converge.
  void solve_system(reprise::Field<Equation> equations, reprise::Field<NeighborBlock> neighbors,
                    const std::function<void()>& on_first_iteration);
  /// For an index launch. A view is addressed by local index, and is valid in the tile and the first halo layer.
  [[nodiscard]] reprise::Access<double> get_solution() const { return solution_[local_tiles_]; }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  reprise::Partition local_tiles_;  ///< One element for each cell of a tile and of its halo.
  reprise::Field<double> solution_, residuals_, preconditioned_, directions_, direction_products_, inverse_diagonal_;
  std::array<reprise::Field<double>, 2> products_;  ///< The matrix times `preconditioned_`, in alternate iterations.
  reprise::Field<SideBlock<float>> conductances_, halo_conductances_;
  reprise::Field<KrylovScalars> scalars_;
  int expected_iteration_count_ = 0;
};

}  // namespace coastal::solver
