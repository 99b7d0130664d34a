#include "poisson_kernels.hpp"

#include <algorithm>
#include <cstdio>
#include <numeric>
#include <set>
#include <string>

namespace poisson {
namespace {

template <class Visitor>
void for_each_neighbour(std::size_t side, std::size_t cell, const Visitor& visit) {
  if (cell >= side) visit(cell - side);
  if (cell % side != 0) visit(cell - 1);
  if (cell % side != side - 1) visit(cell + 1);
  if (cell + side < side * side) visit(cell + side);
}

}  // namespace

std::size_t get_argument(std::span<char*> arguments, std::size_t index, std::size_t default_value) {
  return index < arguments.size() ? std::stoul(arguments[index]) : default_value;
}

std::vector<std::size_t> list_halo(Block block) {
  std::set<std::size_t> columns;
  for (std::size_t cell = block.begin; cell < block.end; ++cell) {
    for_each_neighbour(block.side, cell, [&](std::size_t column) {
      if (column < block.begin || column >= block.end) columns.insert(column);
    });
  }
  return {columns.begin(), columns.end()};
}

void assemble_rows(Block block, std::span<MatrixRow> rows) {
  const std::vector<std::size_t> halo = list_halo(block);
  for (std::size_t cell = block.begin; cell < block.end; ++cell) {
    MatrixRow row{{0.001}, {static_cast<std::uint32_t>(cell - block.begin)}, 1};
    for_each_neighbour(block.side, cell, [&](std::size_t column) {
      const double conductivity = 1 + 0.1 * static_cast<double>((cell + column) % 7);
      const bool is_own = column >= block.begin && column < block.end;
      row.values[0] += conductivity;
      row.values[row.entry_count] = -conductivity;
      row.columns[row.entry_count++] =
          is_own ? column - block.begin : rows.size() + (std::ranges::lower_bound(halo, column) - halo.begin());
    });
    rows[cell - block.begin] = row;
  }
}

double start_solve(Block block, std::span<double> x, std::span<double> r, std::span<double> p) {
  for (std::size_t index = 0; index < x.size(); ++index) {
    x[index] = 0;
    p[index] = r[index] = static_cast<double>((block.begin + index) % 11);
  }
  return std::inner_product(r.begin(), r.end(), r.begin(), 0.0);
}

double multiply_rows(std::span<const MatrixRow> rows, std::span<const double> p, std::span<double> q) {
  double product = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const MatrixRow& row = rows[index];
    double sum = 0;
    for (std::size_t entry = 0; entry < row.entry_count; ++entry) sum += row.values[entry] * p[row.columns[entry]];
    q[index] = sum;
    product += p[index] * sum;
  }
  return product;
}

double update_solution(double alpha, std::span<const double> p, std::span<const double> q, std::span<double> x,
                       std::span<double> r) {
  double product = 0;
  for (std::size_t index = 0; index < x.size(); ++index) {
    x[index] += alpha * p[index];
    r[index] -= alpha * q[index];
    product += r[index] * r[index];
  }
  return product;
}

void update_direction(double beta, std::span<const double> r, std::span<double> p) {
  for (std::size_t index = 0; index < r.size(); ++index) p[index] = r[index] + beta * p[index];
}

double sum_values(std::span<const double> x) { return std::accumulate(x.begin(), x.end(), 0.0); }

void print_summary(double result, int iteration_count, double seconds) {
  std::printf("{\"result\": %.17g, \"iterations\": %d, \"seconds\": %.4f}\n", result, iteration_count, seconds);
}

}  // namespace poisson
