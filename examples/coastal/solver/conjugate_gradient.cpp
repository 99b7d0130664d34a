#include "solver/conjugate_gradient.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <stdexcept>

#include "common/edge_loop.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;

// The test uses residual over area, which is an error of elevation. The usual preconditioned norm weights cells by
// area, and would ignore the small cells of an inlet, where the system is stiff.
constexpr double relative_tolerance = 1e-4;
constexpr double absolute_tolerance = 1e-12;  // In metres.
constexpr int maximum_iteration_count = 1000;

/// With r the residual and u its preconditioned form: (r, u), (Au, u) and the squared norm of r / area.
using DotProducts = std::array<double, 3>;

DotProducts multiply_matrix(ReadWrite<KrylovCell> krylov, Read<double> values, Read<double> halo, Read<Cell> cells,
                            Read<EdgeRanges> ranges, Read<Edge> edges, Read<double> conductances) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    krylov[cell].preconditioned_product = cells[cell].area * values[cell];
  }
  const auto add_edge = [&](std::size_t edge, std::uint32_t left, RightCell right, double right_value) {
    const double transport = conductances[edge] * (values[left] - right_value);
    krylov[left].preconditioned_product += transport;
    if (right) krylov[*right].preconditioned_product -= transport;
  };
  visit_edges(ranges[0], edges, add_edge, Neighborhood<double>{values, halo});
  DotProducts products{};
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double error = krylov[cell].residual / cells[cell].area;
    products[0] += krylov[cell].residual * values[cell];
    products[1] += krylov[cell].preconditioned_product * values[cell];
    products[2] += error * error;
  }
  return products;
}

void update_iterate(ReadWrite<KrylovCell> krylov, ReadWrite<double> preconditioned, ReadWrite<double> solution,
                    double step_length, double direction_weight) {
  for (std::size_t index = 0; index < krylov.size(); ++index) {
    KrylovCell& cell = krylov[index];
    cell.direction = preconditioned[index] + direction_weight * cell.direction;
    cell.direction_product = cell.preconditioned_product + direction_weight * cell.direction_product;
    cell.residual -= step_length * cell.direction_product;
    solution[index] += step_length * cell.direction;
    preconditioned[index] = cell.inverse_diagonal * cell.residual;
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
        mesh.tile_count, system.krylov[cells], system.preconditioned[cells], system.preconditioned[mesh.halos],
        mesh.cells[cells], mesh.edge_ranges[mesh.tile_elements], mesh.edges[mesh.edge_tiles],
        system.conductances[mesh.edge_tiles]);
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
    runtime.launch_index<update_iterate>(mesh.tile_count, system.krylov[cells], system.preconditioned[cells],
                                         system.solution[cells], step_length, direction_weight);
  }
}

}  // namespace coastal::solver
