// Each rank has a block of at least one grid row, so its halo is the last row of one rank and the first of another.
#include <mpi.h>

#include <cstdio>

#include "poisson_kernels.hpp"

using namespace poisson;

namespace {

double sum_over_ranks(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

void exchange_halo(Block block, int rank, int rank_count, double* p) {
  const int length = static_cast<int>(block.side);
  const int below = rank > 0 ? rank - 1 : MPI_PROC_NULL;
  const int above = rank + 1 < rank_count ? rank + 1 : MPI_PROC_NULL;
  double* halo = p + (block.end - block.begin);
  std::array<MPI_Request, 4> requests{};
  MPI_Irecv(halo, length, MPI_DOUBLE, below, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Irecv(halo + (rank > 0 ? length : 0), length, MPI_DOUBLE, above, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Isend(p, length, MPI_DOUBLE, below, 0, MPI_COMM_WORLD, &requests[2]);
  MPI_Isend(halo - length, length, MPI_DOUBLE, above, 0, MPI_COMM_WORLD, &requests[3]);
  MPI_Waitall(4, requests.data(), MPI_STATUSES_IGNORE);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const std::span arguments(argv, argc);
  const std::size_t side = get_argument(arguments, 1, 128);
  const std::size_t solve_count = get_argument(arguments, 2, 1);
  const Block block{side, side * side * rank / rank_count, side * side * (rank + 1) / rank_count};
  const std::size_t size = block.end - block.begin;
  if (size < side) {
    std::fputs("each rank needs at least one grid row\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  std::vector<MatrixRow> rows(size);
  std::vector<double> x(size), r(size), q(size), p(size + 2 * side);
  assemble_rows(block, rows);

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  int iteration_count = 0;
  for (std::size_t solve = 0; solve < solve_count; ++solve) {
    double rr = sum_over_ranks(start_solve(block, x, r, p));
    const double limit = tolerance * rr;
    do {
      exchange_halo(block, rank, rank_count, p.data());
      const double pq = sum_over_ranks(multiply_rows(rows, p, q));
      const double next_rr = sum_over_ranks(update_solution(rr / pq, p, q, x, r));
      update_direction(next_rr / rr, r, p);
      rr = next_rr;
    } while (++iteration_count % iterations_per_test != 0 || rr > limit);
  }
  const double seconds = MPI_Wtime() - start_time;
  const double result = sum_over_ranks(sum_values(x));
  if (rank == 0) print_summary(result, iteration_count, seconds);
  MPI_Finalize();
}
