#include <omp.h>

#include "peers/peer.hpp"

int main(int argc, char** argv) {
  bench::Peer peer(argc, argv, "The stencil stream as OpenMP tasks. Set OMP_NUM_THREADS.");
  const auto submit_task = [owner = &peer](bench::StencilTask task) {
    bench::Peer* const target = owner;
    [[maybe_unused]] const bench::Tile* const input = &target->get_tile(task.input_field, 0);
    [[maybe_unused]] bench::Tile* const output = &target->get_tile(1 - task.input_field, task.key.tile);
    // clang-format off
#pragma omp task firstprivate(target, task) \
    depend(in : input[task.left], input[task.key.tile], input[task.right]) depend(out : output[0])
    // clang-format on
    target->run_task(task);
  };
  // Waiting after each step bounds the number of pending tasks, which OpenMP does not.
  const auto wait_for_step = [] {
#pragma omp taskwait
  };
#pragma omp parallel
#pragma omp single
  peer.run_steps([&](std::uint64_t step) { peer.visit_step(step, submit_task); }, wait_for_step, [] {});
  peer.print_summary(peer.hash_tiles(0, peer.get_options().tile_count), omp_get_max_threads());
}
