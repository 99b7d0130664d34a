#include "solver/conjugate_gradient.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <vector>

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

/// `values` holds the tile, its halo, and at `boundary_index` a zero. Each lane of a block has its own partial sums.
COASTAL_VECTORIZED DotProducts multiply_blocks(double* __restrict products, const double* __restrict residuals,
                                               const double* __restrict values, std::uint32_t boundary_index,
                                               Read<Cell> cells, Read<NeighborBlock> neighbors,
                                               Read<SideBlock<float>> conductances) {
  alignas(64) std::array<std::array<double, block_size>, DotProducts().size()> sums{};
  for (std::size_t block = 0; block < neighbors.size(); ++block) {
    const std::size_t count = std::min(block_size, cells.size() - block * block_size);
    const auto areas = load_column(cells.subspan(block * block_size, count), &Cell::area);
    for (std::size_t lane = 0; lane < count; ++lane) {
      const std::size_t cell = block * block_size + lane;
      const double value = values[cell];
      double product = areas[lane] * value;
#pragma GCC unroll 3
      for (std::size_t side = 0; side < 3; ++side) {
        const std::uint32_t neighbor = neighbors[block][side][lane];
        product += conductances[block][side][lane] *
                   (value - values[static_cast<std::int32_t>(neighbor < boundary_index ? neighbor : boundary_index)]);
      }
      const double error = residuals[cell] / areas[lane];
      sums[0][lane] += residuals[cell] * value;
      sums[1][lane] += product * value;
      sums[2][lane] += error * error;
      products[cell] = product;
    }
  }
  DotProducts totals{};
  std::ranges::transform(sums, totals.begin(),
                         [](const auto& lanes) { return std::accumulate(lanes.begin(), lanes.end(), 0.0); });
  return totals;
}

DotProducts multiply_matrix(Write<double> products, Read<double> residuals, Read<double> values, Read<double> halo,
                            Read<Cell> cells, Read<NeighborBlock> neighbors, Read<SideBlock<float>> conductances) {
  thread_local std::vector<double> all_values;
  all_values.assign(values.begin(), values.end());
  all_values.insert(all_values.end(), halo.begin(), halo.end());
  all_values.push_back(0);
  return multiply_blocks(products.data(), residuals.data(), all_values.data(), all_values.size() - 1, cells, neighbors,
                         conductances);
}

COASTAL_VECTORIZED void update_cells(std::span<KrylovCell> krylov, const double* __restrict inverse_diagonal,
                                     double* __restrict residuals, double* __restrict preconditioned,
                                     double* __restrict solution, const double* __restrict products, double step_length,
                                     double direction_weight) {
  for (std::size_t index = 0; index < krylov.size(); ++index) {
    KrylovCell& cell = krylov[index];
    cell.direction = preconditioned[index] + direction_weight * cell.direction;
    cell.direction_product = products[index] + direction_weight * cell.direction_product;
    residuals[index] -= step_length * cell.direction_product;
    solution[index] += step_length * cell.direction;
    preconditioned[index] = inverse_diagonal[index] * residuals[index];
  }
}

void update_iterate(ReadWrite<KrylovCell> krylov, ReadWrite<double> residuals, ReadWrite<double> preconditioned,
                    ReadWrite<double> solution, Read<double> products, Read<double> inverse_diagonal,
                    double step_length, double direction_weight) {
  update_cells(krylov, inverse_diagonal.data(), residuals.data(), preconditioned.data(), solution.data(),
               products.data(), step_length, direction_weight);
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
                                         system.inverse_diagonal[cells], step_length, direction_weight);
  }
}

}  // namespace coastal::solver
