#include "solver/conjugate_gradient.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <vector>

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
  Read<Cell> cells;
  std::span<const double> inverse_diagonal;
  const NeighborBlock *neighbors, *halo_neighbors;
  const SideBlock<float>*conductances, *halo_conductances;
  LayerOffsets layer_offsets;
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

/// One step of Horner's rule, for the tile and the first `halo_count` cells of the halo.
COASTAL_VECTORIZED void apply_jacobi_matrix(const TileMatrix& matrix, std::size_t halo_count,
                                            const double* __restrict values, const double* __restrict residuals,
                                            double coefficient, double* __restrict next) {
  const auto apply_range = [&](std::size_t first, std::size_t end, const NeighborBlock* neighbors,
                               const SideBlock<float>* conductances) {
    const double* __restrict inverse_diagonal = matrix.inverse_diagonal.data();
    for (; first < end; first += block_size, ++neighbors, ++conductances) {
      alignas(64) SideBlock<double> outside;
      gather_neighbors(*neighbors, values, matrix.inverse_diagonal.size(), outside);
      for (std::size_t lane = 0, count = std::min(block_size, end - first); lane < count; ++lane) {
        double sum = coefficient * residuals[first + lane];
#pragma GCC unroll 3
        for (std::size_t side = 0; side < 3; ++side) sum += (*conductances)[side][lane] * outside[side][lane];
        next[first + lane] = inverse_diagonal[first + lane] * sum;
      }
    }
  };
  apply_range(0, matrix.cells.size(), matrix.neighbors, matrix.conductances);
  apply_range(matrix.cells.size(), matrix.cells.size() + halo_count, matrix.halo_neighbors, matrix.halo_conductances);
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
  thread_local std::vector<double> buffer;
  buffer.resize(std::max(buffer.size(), 2 * (count + 1)));
  double* values = buffer.data();
  double* next = values + count + 1;
  values[count] = next[count] = 0;
  std::ranges::transform(residuals, matrix.inverse_diagonal, values, std::multiplies());
  std::size_t layer_count = halo_depth;
  for (const double coefficient : polynomial_coefficients) {
    apply_jacobi_matrix(matrix, matrix.layer_offsets[--layer_count], values, residuals.data(), coefficient, next);
    std::swap(values, next);
  }
  std::copy_n(values, matrix.cells.size() + matrix.layer_offsets[1], preconditioned.begin());
  DotProducts result = multiply_matrix(matrix, values, residuals.data(), products);
  result[0] /= tolerance * tolerance;
  return result;
}

DotProducts start_iteration(Write<KrylovScalars> scalars, Write<double> products, Write<double> solution,
                            Write<double> residuals, Write<double> preconditioned, Write<double> directions,
                            Write<double> direction_products, Write<double> inverse_diagonal,
                            Write<SideBlock<float>> conductances, Write<SideBlock<float>> halo_conductances,
                            Read<Equation> equations, Read<Equation> halo, Read<Cell> cells,
                            Read<NeighborBlock> neighbors, Read<NeighborBlock> halo_neighbors,
                            Read<LayerOffsets> layer_offsets, Read<std::uint32_t> halo_ordinals) {
  const Neighborhood<Equation> all_equations{equations, halo, {}, halo_ordinals};
  for (std::size_t index = 0; index < residuals.size(); ++index) {
    const auto& [right_side, sides, area] = all_equations[index];
    solution[index] = directions[index] = direction_products[index] = 0;
    residuals[index] = right_side;
    inverse_diagonal[index] = 1 / std::accumulate(sides.begin(), sides.end(), static_cast<double>(area));
    if (index >= cells.size() + layer_offsets[0][halo_depth - 1]) continue;
    for (std::size_t side = 0; side < 3; ++side) {
      (index < cells.size() ? get_side(conductances, index, side)
                            : get_side(halo_conductances, index - cells.size(), side)) = sides[side];
    }
  }
  scalars[0] = {absolute_tolerance, 0, 1};
  return precondition_and_multiply({cells, inverse_diagonal, neighbors.data(), halo_neighbors.data(),
                                    conductances.data(), halo_conductances.data(), layer_offsets[0]},
                                   residuals, preconditioned, products.data(), absolute_tolerance);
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
                              Read<double> inverse_diagonal, Read<SideBlock<float>> conductances,
                              Read<SideBlock<float>> halo_conductances, Read<double> products, Read<double> halo,
                              Read<Cell> cells, Read<NeighborBlock> neighbors, Read<NeighborBlock> halo_neighbors,
                              Read<LayerOffsets> layer_offsets, Read<std::uint32_t> halo_ordinals,
                              const DotProducts& dot_products) {
  const auto [squared_error, residual_product, matrix_product] = dot_products;
  auto& [tolerance, previous_residual_product, step_length] = scalars[0];
  const bool is_first = previous_residual_product == 0;
  if (is_first) tolerance += relative_tolerance * std::sqrt(squared_error) * tolerance;
  const double weight = is_first ? 0 : residual_product / previous_residual_product;
  step_length = residual_product / (matrix_product - weight * residual_product / step_length);
  previous_residual_product = residual_product;
  thread_local std::vector<double> halo_products;
  halo_products.resize(halo.size());
  for (std::size_t index = 0; index < halo.size(); ++index) halo_products[index] = halo[halo_ordinals[index]];
  advance_vector(preconditioned.first(cells.size() + layer_offsets[0][1]), directions.data(), solution.data(), weight,
                 step_length);
  advance_vector(products, direction_products.data(), residuals.data(), weight, -step_length);
  advance_vector(halo_products, direction_products.data() + cells.size(), residuals.data() + cells.size(), weight,
                 -step_length);
  return precondition_and_multiply({cells, inverse_diagonal, neighbors.data(), halo_neighbors.data(),
                                    conductances.data(), halo_conductances.data(), layer_offsets[0]},
                                   residuals, preconditioned, next_products.data(), tolerance);
}

}  // namespace

ConjugateGradient::ConjugateGradient(reprise::Runtime& runtime, const MeshFields& mesh)
    : runtime_(runtime), mesh_(mesh) {
  std::vector<std::size_t> sizes(mesh.tile_count);
  for (const reprise::Partition* tiles : {&mesh.cell_tiles, &mesh.halo.cell_tiles}) {
    for (std::size_t tile = 0; tile < sizes.size(); ++tile)
      sizes[tile] += tiles->get_offset(tile + 1) - tiles->get_offset(tile);
  }
  local_tiles_ = runtime.create_partition(sizes);
  solution_ = runtime.create_field<double>("elevation_increments", local_tiles_);
  residuals_ = runtime.create_field<double>("residuals", local_tiles_);
  preconditioned_ = runtime.create_field<double>("preconditioned_residuals", local_tiles_);
  directions_ = runtime.create_field<double>("search_directions", local_tiles_);
  direction_products_ = runtime.create_field<double>("direction_products", local_tiles_);
  inverse_diagonal_ = runtime.create_field<double>("inverse_diagonal", local_tiles_);
  products_ = {runtime.create_field<double>("matrix_products_0", mesh.cell_tiles),
               runtime.create_field<double>("matrix_products_1", mesh.cell_tiles)};
  conductances_ = runtime.create_field<SideBlock<float>>("conductances", mesh.block_tiles);
  halo_conductances_ = runtime.create_field<SideBlock<float>>("halo_conductances", mesh.halo.block_tiles);
  scalars_ = runtime.create_field<KrylovScalars>("krylov_scalars", mesh.tile_elements);
}

void ConjugateGradient::solve_system(reprise::Field<Equation> equations,
                                     const std::function<void()>& on_first_iteration) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  const reprise::Partition& blocks = mesh_.block_tiles;
  const reprise::Partition& tiles = mesh_.tile_elements;
  const reprise::Partition& local = local_tiles_;
  const HaloFields& halo = mesh_.halo;
  auto sums =
      runtime_.reduce(reprise::Reduction::sum,
                      runtime_.launch_index<start_iteration>(
                          mesh_.tile_count, scalars_[tiles], products_[0][cells], solution_[local], residuals_[local],
                          preconditioned_[local], directions_[local], direction_products_[local],
                          inverse_diagonal_[local], conductances_[blocks], halo_conductances_[halo.block_tiles],
                          equations[cells], equations[mesh_.halos], mesh_.cells[cells], mesh_.neighbors[blocks],
                          halo.neighbors[halo.block_tiles], halo.layer_offsets[tiles], halo.ordinals[halo.cell_tiles]));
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
        inverse_diagonal_[local], conductances_[blocks], halo_conductances_[halo.block_tiles], products[cells],
        products[mesh_.halos], mesh_.cells[cells], mesh_.neighbors[blocks], halo.neighbors[halo.block_tiles],
        halo.layer_offsets[tiles], halo.ordinals[halo.cell_tiles], sums);
    sums = runtime_.reduce(reprise::Reduction::sum, tile_sums);
  }
}

}  // namespace coastal::solver
