#include <starpu_mpi.h>

#include <CLI/CLI.hpp>

#include "peers/mpi_process.hpp"
#include "peers/starpu_stencil.hpp"

namespace {

bench::TaskKey unpack_key(void* argument) {
  bench::TaskKey key;
  starpu_codelet_unpack_args(argument, &key);
  return key;
}

}  // namespace

int main(int argc, char** argv) {
  bool is_remote_only = false;
  bool is_pruned = false;
  bench::Peer peer(argc, argv, "The stencil stream on StarPU-MPI. Set STARPU_NCPU and STARPU_SCHED.",
                   [&](CLI::App& command) {
                     command.add_flag("--remote-only", is_remote_only, "Place every task on the last rank");
                     command.add_flag("--prune", is_pruned, "Submit only the tasks that touch this rank's tiles");
                   });
  int thread_support = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_SERIALIZED, &thread_support);
  const reprise::NodeLayout layout = bench::get_mpi_layout();
  bench::check_status(starpu_mpi_init_conf(nullptr, nullptr, 0, MPI_COMM_WORLD, nullptr), "starpu_mpi_init_conf");

  const std::uint32_t tile_count = peer.get_options().tile_count;
  const std::uint32_t last_rank = layout.node_count - 1;
  const reprise::IndexRange tiles = is_remote_only
                                        ? reprise::IndexRange{0, layout.node_index == last_rank ? tile_count : 0}
                                        : reprise::get_block_tiles(layout.node_index, tile_count, layout.node_count);
  bench::StarpuStencil stencil(peer, bench::StarpuStencil::run_task<unpack_key>, tiles.begin, tiles.end);
  for (std::uint32_t tag = 0; tag < 2 * tile_count; ++tag) {
    const std::uint32_t rank =
        is_remote_only ? last_rank : reprise::get_block_home(tag / 2, tile_count, layout.node_count);
    starpu_mpi_data_register(stencil.handles[tag % 2][tag / 2], tag, rank);
  }

  const auto is_local = [&](std::uint32_t tile) { return tile >= tiles.begin && tile < tiles.end; };
  const auto submit_task = [&](const bench::StencilTask& task) {
    if (is_pruned && !is_local(task.left) && !is_local(task.key.tile) && !is_local(task.right)) {
      return;
    }
    const auto [left, center, right, output] = stencil.get_handles(task);
    bench::check_status(
        starpu_mpi_task_insert(MPI_COMM_WORLD, &stencil.codelet, STARPU_R, left, STARPU_R, center, STARPU_R, right,
                               STARPU_W, output, STARPU_VALUE, &task.key, sizeof(task.key), 0),
        "starpu_mpi_task_insert");
  };
  const auto synchronize = [] {
    starpu_mpi_wait_for_all(MPI_COMM_WORLD);
    starpu_mpi_barrier(MPI_COMM_WORLD);
  };
  peer.run_steps([&](std::uint64_t step) { peer.visit_step(step, submit_task); }, starpu_task_wait_for_all,
                 synchronize);
  const std::uint32_t worker_count = starpu_cpu_worker_get_count();
  stencil.unregister_tiles();
  starpu_mpi_shutdown();
  bench::print_mpi_summary(peer, tiles, worker_count);
  MPI_Finalize();
}
