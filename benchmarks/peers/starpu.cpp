#include <algorithm>

#include "peers/starpu_stencil.hpp"

namespace {

bench::TaskKey get_key(void* argument) { return *static_cast<bench::TaskKey*>(argument); }

}  // namespace

int main(int argc, char** argv) {
  bench::Peer peer(argc, argv, "The stencil stream on StarPU. Set STARPU_NCPU and STARPU_SCHED.");
  const bench::CommonOptions& options = peer.get_options();
  bench::check_status(starpu_init(nullptr), "starpu_init");
  bench::StarpuStencil stencil(peer, bench::StarpuStencil::run_task<get_key>, 0, options.tile_count);

  // Filling in the task directly is cheaper than starpu_task_insert, and the keys of a step need no allocation.
  std::vector<bench::TaskKey> keys(std::size_t{options.tile_count} * options.phase_count);
  const auto issue_step = [&](std::uint64_t step) {
    bench::TaskKey* next_key = keys.data();
    peer.visit_step(step, [&](const bench::StencilTask& arguments) {
      starpu_task* task = starpu_task_create();
      task->cl = &stencil.codelet;
      std::ranges::copy(stencil.get_handles(arguments), task->handles);
      *next_key = arguments.key;
      task->cl_arg = next_key++;
      bench::check_status(starpu_task_submit(task), "starpu_task_submit");
    });
  };
  peer.run_steps(issue_step, starpu_task_wait_for_all, [] {});
  stencil.unregister_tiles();
  peer.print_summary(peer.hash_tiles(0, options.tile_count), starpu_cpu_worker_get_count());
  starpu_shutdown();
}
