// poisson_mpi.cpp on Reprise. The dot products reach the next tasks as futures, so only the convergence test blocks.
#include <reprise/reprise.hpp>

#include "poisson_kernels.hpp"

namespace poisson {

using reprise::Read, reprise::ReadWrite, reprise::Write;

void assemble_tile(Write<MatrixRow> rows, Read<Block> block) { assemble_rows(block[0], rows); }
double start_tile(Read<Block> block, Write<double> x, Write<double> r, Write<double> p) {
  return start_solve(block[0], x, r, p);
}
double multiply_tile(Read<MatrixRow> rows, Read<double> p, Write<double> q) { return multiply_rows(rows, p, q); }
double advance_tile(Read<double> p, Read<double> q, ReadWrite<double> x, ReadWrite<double> r, double rr, double pq) {
  return update_solution(rr / pq, p, q, x, r);
}
void redirect_tile(Read<double> r, ReadWrite<double> p, double rr, double next_rr) {
  update_direction(next_rr / rr, r, p);
}
double sum_tile(Read<double> x) { return sum_values(x); }

}  // namespace poisson

int main(int argc, char** argv) {
  using namespace poisson;
  reprise::Runtime runtime;
  const std::span arguments(argv, argc);
  const std::size_t side = get_argument(arguments, 1, 128);
  const std::size_t solve_count = get_argument(arguments, 2, 1);
  const std::size_t tile_count = get_argument(arguments, 3, 8);
  const auto tiles = runtime.create_partition(side * side, tile_count);
  const auto points = runtime.create_partition(tile_count, tile_count);
  const auto blocks = runtime.create_field<Block>("blocks", points);
  std::vector<reprise::Subset> halos;
  for (std::size_t tile = 0; tile < tile_count; ++tile) {
    const Block block{side, tiles.get_offset(tile), tiles.get_offset(tile + 1)};
    runtime.write(blocks[points[tile]], {&block, 1});
    halos.push_back(runtime.create_subset(list_halo(block)));
  }
  const auto mesh = runtime.add_ghost_cells(tiles, runtime.create_subset_list(halos));
  const auto rows = runtime.create_field<MatrixRow>("matrix", tiles);
  const auto x = runtime.create_field<double>("x", tiles);
  const auto r = runtime.create_field<double>("r", tiles);
  const auto q = runtime.create_field<double>("q", tiles);
  const auto p = runtime.create_field<double>("p", mesh);
  runtime.launch_index<assemble_tile>(tile_count, rows[tiles], blocks[points]);
  const auto sum_over_tiles = [&](const auto& parts) { return runtime.reduce(reprise::Reduction::sum, parts); };

  runtime.mark_time();
  int iteration_count = 0;
  for (std::size_t solve = 0; solve < solve_count; ++solve) {
    auto rr =
        sum_over_tiles(runtime.launch_index<start_tile>(tile_count, blocks[points], x[tiles], r[tiles], p[tiles]));
    const double limit = tolerance * runtime.wait(rr);
    do {
      const auto pq = sum_over_tiles(
          runtime.launch_index<multiply_tile>(tile_count, rows[tiles], p[mesh.get_padded_tiles()], q[tiles]));
      const auto next_rr = sum_over_tiles(
          runtime.launch_index<advance_tile>(tile_count, p[tiles], q[tiles], x[tiles], r[tiles], rr, pq));
      runtime.launch_index<redirect_tile>(tile_count, r[tiles], p[tiles], rr, next_rr);
      rr = next_rr;
    } while (++iteration_count % iterations_per_test != 0 || runtime.wait(rr) > limit);
  }
  runtime.mark_time();
  const std::vector<double> times = runtime.collect_times();  // A resume skips marks.
  const double result = runtime.wait(sum_over_tiles(runtime.launch_index<sum_tile>(tile_count, x[tiles])));
  print_summary(result, iteration_count, times.size() == 2 ? times[1] - times[0] : 0);
}
