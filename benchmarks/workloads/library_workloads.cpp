// Workloads on fields of doubles, with halos, temporaries, reductions and several partitions.
#include "common/digest_task.hpp"
#include "common/stencil_kernel.hpp"
#include "workloads/tile_loop.hpp"
#include "workloads/workloads.hpp"

namespace bench {
namespace {

using reprise::PointIndex;
using Read = reprise::Read<double>;
using Write = reprise::Write<double>;
using ReadWrite = reprise::ReadWrite<double>;

constexpr std::size_t tile_size = 16;

void compute_increment(Read tile, Read halo, Write increment, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(tile).add_input(halo).write_output(increment);
}

void apply_increment(Read increment, ReadWrite tile, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(increment).update_output(tile);
}

double apply_correction(Read correction, ReadWrite tile, PointIndex point, TaskKey key) {
  return DigestTask(point, key).add_input(correction).update_output(tile).get_result();
}

void scatter_load(Read elements, reprise::Sum<double> load, PointIndex point, TaskKey key) {
  DigestTask task(point, key);
  task.add_input(elements);
  for (std::size_t index = 0; index < load.size(); ++index) {
    load.accumulate(index, task.add_input(static_cast<double>(index)).get_result());
  }
}

void absorb_load(ReadWrite tile, ReadWrite load, PointIndex point, TaskKey key) {
  DigestTask(point, key).add_input(load).update_output(tile);
  std::fill(load.begin(), load.end(), 0.0);
}

/// For each tile of a ring, the nearest element of both neighbours.
TileSubsets create_halos(reprise::Runtime& runtime, const reprise::Partition& partition) {
  const std::size_t element_count = partition.get_element_count();
  std::vector<reprise::Subset> halos;
  for (std::size_t tile = 0; tile < partition.get_tile_count(); ++tile) {
    halos.push_back(runtime.create_subset(std::array{(partition.get_offset(tile) + element_count - 1) % element_count,
                                                     partition.get_offset(tile + 1) % element_count}));
  }
  return {runtime, std::move(halos)};
}

/// A runtime with one tiled field.
struct TiledProgram {
  explicit TiledProgram(const RingOptions& options)
      : loop(options),
        partition(runtime.create_partition(options.tile_count * tile_size, options.tile_count)),
        tile_loop(runtime, options.tile_count, options.is_index_launch) {}

  StepLoop loop;
  reprise::Runtime& runtime = loop.get_runtime();
  reprise::Partition partition;
  TileLoop tile_loop;
  TileSubsets tiles{partition};
  reprise::Field<double> state = runtime.create_field<double>("state", partition);
};

}  // namespace

void run_temporaries(const RingOptions& options) {
  TiledProgram program(options);
  const TileAccess state(program.state, program.tiles);
  program.loop.run_steps([&](std::uint64_t step) {
    program.tile_loop.reset(get_step_salt(options, step));
    const TileSubsets halos = create_halos(program.runtime, program.partition);
    for (std::uint32_t phase = 0; phase < options.phase_count; phase += 2) {
      const TileAccess increment(program.runtime.create_field<double>("increment", program.partition), program.tiles);
      program.tile_loop.launch<compute_increment>(phase, state, TileAccess(program.state, halos), increment);
      program.tile_loop.launch<apply_increment>(phase + 1, increment, state);
      program.runtime.destroy(increment.field);
    }
    program.runtime.destroy(halos.list);
    for (const reprise::Subset halo : halos.subsets) program.runtime.destroy(halo);
    return program.tile_loop.get_task_count();
  });
  program.loop.print_summary();
}

void run_convergence(const RingOptions& options) {
  TiledProgram program(options);
  const TileSubsets halos = create_halos(program.runtime, program.partition);
  const TileAccess state(program.state, program.tiles);
  const TileAccess correction(program.runtime.create_field<double>("correction", program.partition), program.tiles);
  program.loop.run_steps([&](std::uint64_t step) {
    TileLoop& tile_loop = program.tile_loop;
    tile_loop.reset(get_step_salt(options, step));
    for (std::uint32_t iteration_count = 1;; ++iteration_count) {
      tile_loop.launch<compute_increment>(0, state, TileAccess(program.state, halos), correction);
      const double residual = program.runtime.wait(
          tile_loop.launch_and_reduce<apply_correction>(1, reprise::Reduction::sum, correction, state));
      tile_loop.mix_salt(residual);
      if (has_converged(iteration_count, residual)) return tile_loop.get_task_count();
    }
  });
  program.loop.print_summary();
}

void run_scatter(const RingOptions& options) {
  TiledProgram program(options);
  // The second library has its own tile count, and each of its tiles scatters beyond both of its ends.
  constexpr std::size_t overlap = 3;
  const std::size_t element_count = program.partition.get_element_count();
  const std::uint32_t patch_count = options.tile_count * 7 / 10 + 1;
  const reprise::Partition patch_partition = program.runtime.create_partition(element_count, patch_count);
  std::vector<reprise::Subset> targets;
  for (std::size_t patch = 0; patch < patch_count; ++patch) {
    const std::size_t begin = std::max(patch_partition.get_offset(patch), overlap) - overlap;
    std::vector<std::size_t> indices;
    for (std::size_t end = std::min(patch_partition.get_offset(patch + 1) + overlap, element_count); end > begin;) {
      indices.push_back(--end);
    }
    targets.push_back(program.runtime.create_subset(indices));
  }
  const TileSubsets patches(patch_partition);
  const TileSubsets scatter_targets(program.runtime, std::move(targets));
  const auto load = program.runtime.create_field<double>("load", program.partition);
  TileLoop patch_loop(program.runtime, patch_count, options.is_index_launch);
  program.loop.run_steps([&](std::uint64_t step) {
    patch_loop.reset(get_step_salt(options, step));
    program.tile_loop.reset(get_step_salt(options, step));
    for (std::uint32_t phase = 0; phase < options.phase_count; phase += 2) {
      patch_loop.launch<scatter_load>(phase, TileAccess(program.state, patches), TileAccess(load, scatter_targets));
      program.tile_loop.launch<absorb_load>(phase + 1, TileAccess(program.state, program.tiles),
                                            TileAccess(load, program.tiles));
    }
    return patch_loop.get_task_count() + program.tile_loop.get_task_count();
  });
  program.loop.print_summary();
}

}  // namespace bench
