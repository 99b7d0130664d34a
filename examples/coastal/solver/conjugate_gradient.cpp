#include "solver/conjugate_gradient.hpp"

#include <fmt/format.h>

#include <algorithm>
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
constexpr int maximum_iteration_count = 250;

/// With B the Jacobi iteration matrix, the preconditioner is (1 + B)(B^2 + 1 - rho^2) over the diagonal. It is positive
/// definite for any rho < 1, and optimal for the spectral radius of B, which the CFL condition holds near 0.96. These
/// are its coefficients after the leading 1.
constexpr std::array<double, halo_depth - 1> polynomial_coefficients{1, 0.08, 0.08};

/// With r the residual and u its preconditioned form: the squared norm of r / area over the squared tolerance, which
/// is the predicate of the next iteration, (r, u) and (Au, u).
using DotProducts = std::array<double, 3>;

/// The matrix rows of a tile and of its halo.
struct TileMatrix {
  Read<Cell> cells;        ///< Without the halo.
  std::size_t thin_count;  ///< The cells of the tile and of its thin halo.
  std::span<const double> inverse_diagonal;
  const NeighborBlock* neighbors;
  const SideBlock<float>* conductances;
};

/// Indices from `boundary_index` upwards read the zero that `values` has there.
void gather_neighbors(const NeighborBlock& __restrict neighbors, const double* __restrict values,
                      std::uint32_t boundary_index, SideBlock<double>& __restrict gathered) {
  for (std::size_t side = 0; side < 3; ++side) {
    for (std::size_t lane = 0; lane < block_size; ++lane) {
      gathered[side][lane] = values[std::min(neighbors[side][lane], boundary_index)];
    }
  }
}

/// One step of Horner's rule for the first `cell_count` cells. It leaves one layer of the halo less valid.
COASTAL_VECTORIZED void apply_jacobi_matrix(const TileMatrix& matrix, std::size_t cell_count,
                                            const double* __restrict values, const double* __restrict residuals,
                                            double coefficient, double* __restrict next) {
  const double* __restrict inverse_diagonal = matrix.inverse_diagonal.data();
  for (std::size_t first = 0; first < cell_count; first += block_size) {
    const SideBlock<float>& conductances = matrix.conductances[first / block_size];
    alignas(64) SideBlock<double> outside;
    gather_neighbors(matrix.neighbors[first / block_size], values, matrix.inverse_diagonal.size(), outside);
    for (std::size_t lane = 0, count = std::min(block_size, cell_count - first); lane < count; ++lane) {
      double sum = coefficient * residuals[first + lane];
#pragma GCC unroll 3
      for (std::size_t side = 0; side < 3; ++side) sum += conductances[side][lane] * outside[side][lane];
      next[first + lane] = inverse_diagonal[first + lane] * sum;
    }
  }
}

/// Each lane of a block has its own partial sums.
COASTAL_VECTORIZED DotProducts multiply_matrix(const TileMatrix& matrix, const double* __restrict values,
                                               const double* __restrict residuals, double* __restrict products) {
  alignas(64) std::array<std::array<double, block_size>, DotProducts().size()> sums{};
  for (std::size_t first = 0; first < matrix.cells.size(); first += block_size) {
    const std::size_t count = std::min(block_size, matrix.cells.size() - first);
    const auto areas = load_column(matrix.cells.subspan(first, count), &Cell::area);
    const SideBlock<float>& conductances = matrix.conductances[first / block_size];
    alignas(64) SideBlock<double> outside;
    gather_neighbors(matrix.neighbors[first / block_size], values, matrix.inverse_diagonal.size(), outside);
    for (std::size_t lane = 0, cell = first; lane < count; ++lane, ++cell) {
      const double value = values[cell];
      double product = areas[lane] * value;
#pragma GCC unroll 3
      for (std::size_t side = 0; side < 3; ++side) product += conductances[side][lane] * (value - outside[side][lane]);
      const double error = residuals[cell] / areas[lane];
      sums[0][lane] += error * error;
      sums[1][lane] += residuals[cell] * value;
      sums[2][lane] += product * value;
      products[cell] = product;
    }
  }
  DotProducts totals{};
  std::ranges::transform(sums, totals.begin(),
                         [](const auto& lanes) { return std::accumulate(lanes.begin(), lanes.end(), 0.0); });
  return totals;
}

DotProducts precondition_and_multiply(const TileMatrix& matrix, std::span<const double> residuals,
                                      std::span<double> preconditioned, double* products, double tolerance) {
  const std::size_t count = residuals.size();
  double* values = reprise::allocate_scratch<double>(count + 1).data();
  double* next = reprise::allocate_scratch<double>(count + 1).data();
  values[count] = next[count] = 0;
  std::ranges::transform(residuals, matrix.inverse_diagonal, values, std::multiplies());
  for (std::size_t term = 0; term < polynomial_coefficients.size(); ++term) {
    apply_jacobi_matrix(matrix, term + 1 < polynomial_coefficients.size() ? count : matrix.thin_count, values,
                        residuals.data(), polynomial_coefficients[term], next);
    std::swap(values, next);
  }
  std::copy_n(values, matrix.thin_count, preconditioned.begin());
  DotProducts result = multiply_matrix(matrix, values, residuals.data(), products);
  result[0] /= tolerance * tolerance;
  return result;
}

DotProducts start_iteration(Write<KrylovScalars> scalars, Write<double> products, Write<double> solution,
                            Write<double> residuals, Write<double> preconditioned, Write<double> directions,
                            Write<double> direction_products, Write<double> inverse_diagonal,
                            Write<SideBlock<float>> conductances, Read<Equation> equations, Read<Cell> cells,
                            Read<NeighborBlock> neighbors, Read<std::uint32_t> thin_halo_size) {
  for (std::size_t index = 0; index < residuals.size(); ++index) {
    const auto& [right_side, sides, area] = equations[index];
    solution[index] = directions[index] = direction_products[index] = 0;
    residuals[index] = right_side;
    inverse_diagonal[index] = 1 / std::accumulate(sides.begin(), sides.end(), static_cast<double>(area));
    for (std::size_t side = 0; side < 3; ++side) get_side(conductances, index, side) = sides[side];
  }
  scalars[0] = {absolute_tolerance, 0, 1};
  return precondition_and_multiply(
      {cells, cells.size() + thin_halo_size[0], inverse_diagonal, neighbors.data(), conductances.data()}, residuals,
      preconditioned, products.data(), absolute_tolerance);
}

/// `directions = sources + direction_weight * directions`, and then `values += step_length * directions`.
COASTAL_VECTORIZED void advance_vector(std::span<const double> sources, double* __restrict directions,
                                       double* __restrict values, double direction_weight, double step_length) {
  for (std::size_t index = 0; index < sources.size(); ++index) {
    directions[index] = sources[index] + direction_weight * directions[index];
    values[index] += step_length * directions[index];
  }
}

DotProducts advance_iteration(ReadWrite<KrylovScalars> scalars, Write<double> next_products, ReadWrite<double> solution,
                              ReadWrite<double> residuals, ReadWrite<double> preconditioned,
                              ReadWrite<double> directions, ReadWrite<double> direction_products,
                              Read<double> inverse_diagonal, Read<SideBlock<float>> conductances, Read<double> products,
                              Read<Cell> cells, Read<NeighborBlock> neighbors, Read<std::uint32_t> thin_halo_size,
                              const DotProducts& dot_products) {
  const auto [squared_error, residual_product, matrix_product] = dot_products;
  auto& [tolerance, previous_residual_product, step_length] = scalars[0];
  const bool is_first = previous_residual_product == 0;
  if (is_first) tolerance += relative_tolerance * std::sqrt(squared_error) * tolerance;
  const double weight = is_first ? 0 : residual_product / previous_residual_product;
  step_length = residual_product / (matrix_product - weight * residual_product / step_length);
  previous_residual_product = residual_product;
  advance_vector(preconditioned.first(cells.size() + thin_halo_size[0]), directions.data(), solution.data(), weight,
                 step_length);
  advance_vector(products, direction_products.data(), residuals.data(), weight, -step_length);
  return precondition_and_multiply(
      {cells, cells.size() + thin_halo_size[0], inverse_diagonal, neighbors.data(), conductances.data()}, residuals,
      preconditioned, next_products.data(), tolerance);
}

}  // namespace

ConjugateGradient::ConjugateGradient(reprise::Runtime& runtime, const MeshFields& mesh)
    : runtime_(runtime), mesh_(mesh) {
  local_tiles_ = runtime.create_partition(mesh.local_cell_counts);
  solution_ = runtime.create_field<double>("elevation_increments", local_tiles_);
  residuals_ = runtime.create_field<double>("residuals", local_tiles_);
  preconditioned_ = runtime.create_field<double>("preconditioned_residuals", local_tiles_);
  directions_ = runtime.create_field<double>("search_directions", local_tiles_);
  direction_products_ = runtime.create_field<double>("direction_products", local_tiles_);
  inverse_diagonal_ = runtime.create_field<double>("inverse_diagonal", local_tiles_);
  products_ = {runtime.create_field<double>("matrix_products_0", mesh.deep_ghost_tiles),
               runtime.create_field<double>("matrix_products_1", mesh.deep_ghost_tiles)};
  conductances_ = runtime.create_field<SideBlock<float>>("conductances", mesh.local_block_tiles);
  scalars_ = runtime.create_field<KrylovScalars>("krylov_scalars", mesh.tile_elements);
}

void ConjugateGradient::solve_system(reprise::Field<Equation> equations, reprise::Field<NeighborBlock> neighbors,
                                     const std::function<void()>& on_first_iteration) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  const reprise::Partition& blocks = mesh_.local_block_tiles;
  const reprise::Partition& tiles = mesh_.tile_elements;
  const reprise::Partition& local = local_tiles_;
  const reprise::SubsetList padded = mesh_.deep_ghost_tiles.get_padded_tiles();
  auto sums =
      runtime_.reduce(reprise::Reduction::sum,
                      runtime_.launch_index<start_iteration>(
                          mesh_.tile_count, scalars_[tiles], products_[0][cells], solution_[local], residuals_[local],
                          preconditioned_[local], directions_[local], direction_products_[local],
                          inverse_diagonal_[local], conductances_[blocks], equations[padded], mesh_.cells[cells],
                          neighbors[blocks], mesh_.thin_halo_sizes[tiles]));
  on_first_iteration();
  for (int iteration = 0;; ++iteration) {
    if (iteration >= expected_iteration_count_) {
      const double squared_error = runtime_.wait(sums)[0];
      if (squared_error <= 1) {
        expected_iteration_count_ = squared_error == 0 ? iteration - 1 : iteration;  // A skipped iteration returns 0.
        return;
      }
      if (!std::isfinite(squared_error) || iteration == maximum_iteration_count) {
        throw std::runtime_error(
            fmt::format("conjugate gradients: the residual is {} times the tolerance after {} iterations",
                        std::sqrt(squared_error), iteration));
      }
    }
    const reprise::Field<double> products = products_[iteration % 2];
    const auto tile_sums = runtime_.launch_index_if<advance_iteration>(
        reprise::Predicate(sums, 1), mesh_.tile_count, scalars_[tiles], products_[1 - iteration % 2][cells],
        solution_[local], residuals_[local], preconditioned_[local], directions_[local], direction_products_[local],
        inverse_diagonal_[local], conductances_[blocks], products[padded], mesh_.cells[cells], neighbors[blocks],
        mesh_.thin_halo_sizes[tiles], sums);
    sums = runtime_.reduce(reprise::Reduction::sum, tile_sums);
  }
}

}  // namespace coastal::solver
