#include "solver/conjugate_gradient.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <stdexcept>

#include "common/neighborhood.hpp"
#include "common/vectorize.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

// The test uses residual over area, which is an error of elevation. The usual preconditioned norm weights cells by
// area, and would ignore the small cells of an inlet, where the system is stiff.
constexpr double relative_tolerance = 1e-4;
constexpr double absolute_tolerance = 1e-12;  // In metres.
constexpr int maximum_iteration_count = 1000;

/// With r the residual and u its preconditioned form: (r, u), (Au, u) and the squared norm of r / area.
using DotProducts = std::array<double, 3>;

DotProducts multiply_matrix(Write<double> products, Read<double> residuals, Read<double> values, Read<double> halo,
                            Read<Cell> cells, Read<NeighborBlock> neighbors, Read<SideBlock<float>> conductances) {
  const Neighborhood<double> all_values{values, halo};
  DotProducts sums{};
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double value = values[cell];
    double product = cells[cell].area * value;
#pragma GCC unroll 3
    for (std::size_t side = 0; side < 3; ++side) {
      product += get_side(conductances, cell, side) * (value - all_values[get_side(neighbors, cell, side)]);
    }
    const double error = residuals[cell] / cells[cell].area;
    sums[0] += residuals[cell] * value;
    sums[1] += product * value;
    sums[2] += error * error;
    products[cell] = product;
  }
  return sums;
}

void update_iterate(ReadWrite<KrylovCell> krylov, ReadWrite<double> residuals, ReadWrite<double> preconditioned,
                    ReadWrite<double> solution, Read<double> products, double step_length, double direction_weight) {
  for (std::size_t index = 0; index < krylov.size(); ++index) {
    KrylovCell& cell = krylov[index];
    cell.direction = preconditioned[index] + direction_weight * cell.direction;
    cell.direction_product = products[index] + direction_weight * cell.direction_product;
    residuals[index] -= step_length * cell.direction_product;
    solution[index] += step_length * cell.direction;
    preconditioned[index] = cell.inverse_diagonal * residuals[index];
  }
}

}  // namespace

void solve_system(reprise::Runtime& runtime, const MeshFields& mesh, const LinearSystem& system,
                  const std::function<void()>& on_first_iteration) {
  const reprise::Partition& cells = mesh.cell_tiles;
  double tolerance = 0;
  double step_length = 1;
  double previous_residual_product = 0;
  for (int iteration = 0;; ++iteration) {
    const auto tile_products = runtime.launch_index<multiply_matrix>(
        mesh.tile_count, system.products[cells], system.residuals[cells], system.preconditioned[cells],
        system.preconditioned[mesh.halos], mesh.cells[cells], mesh.neighbors[mesh.block_tiles],
        system.conductances[mesh.block_tiles]);
    if (iteration == 0) on_first_iteration();
    const auto [residual_product, matrix_product, squared_error] =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, tile_products));
    const double error = std::sqrt(squared_error);
    if (iteration == 0) tolerance = relative_tolerance * error + absolute_tolerance;
    if (!std::isfinite(error) || iteration == maximum_iteration_count) {
      throw std::runtime_error(fmt::format("conjugate gradients: residual {} exceeds tolerance {} after {} iterations",
                                           error, tolerance, iteration));
    }
    if (error <= tolerance) return;
    const double direction_weight = iteration == 0 ? 0 : residual_product / previous_residual_product;
    step_length = residual_product / (matrix_product - direction_weight * residual_product / step_length);
    previous_residual_product = residual_product;
    runtime.launch_index<update_iterate>(mesh.tile_count, system.krylov[cells], system.residuals[cells],
                                         system.preconditioned[cells], system.solution[cells], system.products[cells],
                                         step_length, direction_weight);
  }
}

}  // namespace coastal::solver
