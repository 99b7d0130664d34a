// Conjugate gradients for a diffusion equation on a square grid, as a sparse matrix. Neither MPI nor Reprise appears
// here. Usage: PROGRAM CELLS_PER_SIDE SOLVE_COUNT [TILE_COUNT]
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace poisson {

/// A solve ends when the squared norm of the residual has fallen by this factor.
inline constexpr double tolerance = 1e-16;
inline constexpr int iterations_per_test = 20;

/// A column is an index into the block's own elements, followed by its halo.
struct MatrixRow {
  std::array<double, 5> values;
  std::array<std::uint32_t, 5> columns;
  std::uint32_t entry_count;
};

/// The rows [begin, end) of the matrix for `side` by `side` cells.
struct Block {
  std::size_t side;
  std::size_t begin;
  std::size_t end;
};

std::size_t get_argument(std::span<char*> arguments, std::size_t index, std::size_t default_value);
/// The columns outside the block in which it has entries, ascending.
std::vector<std::size_t> list_halo(Block block);
void assemble_rows(Block block, std::span<MatrixRow> rows);

/// x = 0 and r = p = b. Returns r.r.
double start_solve(Block block, std::span<double> x, std::span<double> r, std::span<double> p);
/// q = A p. `p` includes the halo. Returns p.q.
double multiply_rows(std::span<const MatrixRow> rows, std::span<const double> p, std::span<double> q);
/// x += alpha p and r -= alpha q. Returns r.r.
double update_solution(double alpha, std::span<const double> p, std::span<const double> q, std::span<double> x,
                       std::span<double> r);
/// p = r + beta p.
void update_direction(double beta, std::span<const double> r, std::span<double> p);
double sum_values(std::span<const double> x);

void print_summary(double result, int iteration_count, double seconds);

}  // namespace poisson
