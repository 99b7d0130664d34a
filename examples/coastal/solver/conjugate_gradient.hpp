#pragma once

#include <functional>

#include "common/fields.hpp"

namespace coastal::solver {

/// The values of one cell that its neighbours do not read.
struct KrylovCell {
  double residual = 0;
  double inverse_diagonal = 0;
  double direction = 0;
  double direction_product = 0;       ///< The matrix times `direction`.
  double preconditioned_product = 0;  ///< The matrix times the preconditioned residual.
};

/// The system `area[i] * x[i] + sum over edges of conductance * (x[i] - x[neighbour]) = b[i]`, with x = 0 outside the
/// open boundary. Before solving, store b in `residual`, set `inverse_diagonal`, store their product in
/// `preconditioned`, and zero everything else.
struct LinearSystem {
  reprise::Field<double> conductances;
  reprise::Field<KrylovCell> krylov;
  reprise::Field<double> preconditioned;
  reprise::Field<double> solution;
};

/// Jacobi-preconditioned conjugate gradients in the form of Chronopoulos and Gear, which needs one halo exchange and
/// one blocking reduction an iteration. Throws std::runtime_error if it does not converge.
void solve_system(reprise::Runtime& runtime, const MeshFields& mesh, const LinearSystem& system,
                  const std::function<void()>& on_first_iteration);

}  // namespace coastal::solver
