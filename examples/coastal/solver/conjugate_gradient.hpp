#pragma once

#include <functional>

#include "common/fields.hpp"

namespace coastal::solver {

/// The search direction in one cell.
struct KrylovCell {
  double direction = 0;
  double direction_product = 0;  ///< The matrix times `direction`.
};

/// The system `area[i] * x[i] + sum over sides of conductance * (x[i] - x[neighbour]) = b[i]`, with x = 0 outside the
/// open boundary. Before solving, store b in `residuals`, set `inverse_diagonal`, store their product in
/// `preconditioned`, and zero everything else.
struct LinearSystem {
  reprise::Field<SideBlock<float>> conductances;
  reprise::Field<KrylovCell> krylov;
  reprise::Field<double> inverse_diagonal;
  reprise::Field<double> residuals;
  reprise::Field<double> preconditioned;
  reprise::Field<double> products;  ///< The matrix times `preconditioned`.
  reprise::Field<double> solution;
};

/// Jacobi-preconditioned conjugate gradients in the form of Chronopoulos and Gear, which needs one halo exchange and
/// one blocking reduction an iteration. Throws std::runtime_error if it does not converge.
void solve_system(reprise::Runtime& runtime, const MeshFields& mesh, const LinearSystem& system,
                  const std::function<void()>& on_first_iteration);

}  // namespace coastal::solver
