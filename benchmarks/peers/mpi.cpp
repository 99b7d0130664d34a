#include <cstdio>

#include "peers/mpi_process.hpp"

int main(int argc, char** argv) {
  bench::Peer peer(argc, argv, "The stencil stream as hand-written MPI, with no runtime.");
  MPI_Init(nullptr, nullptr);
  const reprise::NodeLayout layout = bench::get_mpi_layout();
  const std::uint32_t tile_count = peer.get_options().tile_count;
  if (tile_count < layout.node_count) {
    std::fprintf(stderr, "--tiles (%u) must be at least the number of ranks (%u)\n", tile_count, layout.node_count);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  const reprise::IndexRange tiles = reprise::get_block_tiles(layout.node_index, tile_count, layout.node_count);
  const std::uint32_t first = tiles.begin;
  const std::uint32_t last = tiles.end - 1;
  const auto left_rank = static_cast<int>((layout.node_index + layout.node_count - 1) % layout.node_count);
  const auto right_rank = static_cast<int>((layout.node_index + 1) % layout.node_count);

  const auto run_phase = [&](std::uint64_t step, std::uint32_t phase) {
    const auto run_tiles = [&](std::uint32_t begin, std::uint32_t end) {
      peer.visit_phase(step, phase, begin, end, [&](const bench::StencilTask& task) { peer.run_task(task); });
    };
    if (layout.node_count == 1) return run_tiles(0, tile_count);
    // The ends of the block go first, and travel while the interior runs.
    run_tiles(first, first + 1);
    if (last != first) run_tiles(last, last + 1);
    bench::Tile* output = &peer.get_tile(1 - peer.get_input_field(step, phase), 0);
    std::array<bench::Tile, 2> ghosts;
    std::array<MPI_Request, 4> requests{};
    MPI_Irecv(&ghosts[0], sizeof(bench::Tile), MPI_BYTE, left_rank, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(&ghosts[1], sizeof(bench::Tile), MPI_BYTE, right_rank, 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(&output[last], sizeof(bench::Tile), MPI_BYTE, right_rank, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(&output[first], sizeof(bench::Tile), MPI_BYTE, left_rank, 1, MPI_COMM_WORLD, &requests[3]);
    run_tiles(first + 1, last);
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    output[(first + tile_count - 1) % tile_count] = ghosts[0];
    output[(last + 1) % tile_count] = ghosts[1];
  };
  const auto run_step = [&](std::uint64_t step) {
    for (std::uint32_t phase = 0; phase < peer.get_options().phase_count; ++phase) run_phase(step, phase);
  };
  peer.run_steps(
      run_step, [] {}, [] { MPI_Barrier(MPI_COMM_WORLD); });
  bench::print_mpi_summary(peer, tiles, 1);
  MPI_Finalize();
}
