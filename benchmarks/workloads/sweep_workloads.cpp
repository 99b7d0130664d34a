// Workloads made of stencil sweeps over a ring.
#include <array>

#include "common/stencil_kernel.hpp"
#include "common/summary.hpp"
#include "workloads/ring.hpp"
#include "workloads/workloads.hpp"

namespace bench {
namespace {

/// A runtime with a ring and the two fields of the stencil.
struct StencilProgram {
  explicit StencilProgram(const RingOptions& options)
      : loop(options),
        ring(loop.get_runtime(), options, options.is_remote_only ? options.tile_count : 0),
        fields{ring.create_field("even"), ring.create_field("odd")} {}

  StepLoop loop;
  Ring ring;
  std::array<RingField, 2> fields;
  const Sweep& all_tiles = ring.get_full_sweep();
};

}  // namespace

void run_stencil(const RingOptions& options) {
  StencilProgram program(options);
  StepLoop& loop = program.loop;
  loop.run_steps(
      [&](std::uint64_t step) { return program.ring.launch_phases(program.all_tiles, program.fields, step); });
  nlohmann::ordered_json members;
  const Machine machine = loop.get_machine();
  add_work_figures(members, loop.get_steps_per_second(), get_stencil_work_us(options),
                   machine.node_count * machine.worker_count);
  loop.print_summary(members);
}

void run_intervals(const RingOptions& options) {
  StencilProgram program(options);
  std::vector<RingField> outputs(options.intervals.size());
  for (RingField& output : outputs) output = program.ring.create_field("output");
  program.loop.run_steps([&](std::uint64_t step) {
    std::uint64_t task_count = program.ring.launch_phases(program.all_tiles, program.fields, step);
    const RingField state = program.fields[(step + 1) * options.phase_count % 2];
    for (std::uint32_t library = 0; library < outputs.size(); ++library) {
      if (step % options.intervals[library] != 0) continue;
      const TaskKey key{0, options.phase_count + library, get_step_salt(options, step)};
      task_count += program.ring.launch_sweep(program.all_tiles, state, outputs[library], key);
      task_count += program.ring.launch_sweep(program.all_tiles, outputs[library], state, key);
    }
    return task_count;
  });
  program.loop.print_summary();
}

void run_rotation(const RingOptions& options) {
  StencilProgram program(options);
  std::vector<RingField> levels(options.level_count);
  for (RingField& level : levels) level = program.ring.create_field("level");
  const auto issue_step = [&](std::uint64_t step) {
    // The phases alternate between the next level and a scratch field, and end on the next level.
    TaskKey key{0, 0, get_step_salt(options, step)};
    RingField input = levels[0];
    for (; key.phase < options.phase_count; ++key.phase) {
      const bool is_level = (options.phase_count - key.phase) % 2 == 1;
      const RingField output = is_level ? levels[1] : program.fields[key.phase / 2 % 2];
      program.ring.launch_sweep(program.all_tiles, input, output, key);
      input = output;
    }
    std::rotate(levels.begin(), levels.begin() + 1, levels.end());
    return std::uint64_t{options.phase_count} * options.tile_count;
  };
  program.loop.run_steps(issue_step, levels);
  program.loop.print_summary();
}

void run_wetting(const RingOptions& options) {
  StencilProgram program(options);
  std::vector<std::uint8_t> is_wet(options.tile_count, 1);
  const auto issue_step = [&](std::uint64_t step) {
    // Tile 0 stays wet. The shoreline is every fourth tile after it, so at most a quarter of the tiles are dry.
    if (step % options.change_interval == 0 && options.tile_count > 1) {
      is_wet[1 + 4 * (mix_bits(~options.seed, step) % ((options.tile_count + 2) / 4))] ^= 1;
    }
    std::vector<Neighborhood> points;
    for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) {
      if (is_wet[tile] != 0) points.push_back(program.all_tiles.points[tile]);
    }
    const Sweep wet_tiles = program.ring.create_sweep(points);
    const std::uint64_t task_count = program.ring.launch_phases(wet_tiles, program.fields, step);
    program.ring.destroy_sweep(wet_tiles);
    return task_count;
  };
  program.loop.run_steps(issue_step, is_wet);
  program.loop.print_summary();
}

void run_changed_call(const RingOptions& options) {
  StencilProgram program(options);
  std::vector<Neighborhood> points = program.all_tiles.points;
  points[points.size() / 2].right = points.front().center;
  const Sweep changed_sweep = program.ring.create_sweep(points);
  program.loop.track_event("change", options.change_interval);
  program.loop.run_steps([&](std::uint64_t step) {
    const bool is_changed_step = step != 0 && step % options.change_interval == 0;
    for (std::uint32_t phase = 0; phase < options.phase_count; ++phase) {
      const Sweep& sweep = is_changed_step && phase == options.phase_count / 2 ? changed_sweep : program.all_tiles;
      const std::uint64_t parity = (step * options.phase_count + phase) % 2;
      program.ring.launch_sweep(sweep, program.fields[parity], program.fields[1 - parity],
                                {0, phase, get_step_salt(options, step)});
    }
    return std::uint64_t{options.phase_count} * options.tile_count;
  });
  program.loop.print_summary();
}

void run_hot_tiles(const RingOptions& options) {
  StencilProgram program(options);
  std::vector<Neighborhood> points;
  for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) {
    if (is_hot_tile(tile)) points.push_back(program.all_tiles.points[tile]);
  }
  const Sweep hot_tiles = program.ring.create_sweep(points);
  program.loop.run_steps([&](std::uint64_t step) {
    std::uint64_t task_count = program.ring.launch_phases(program.all_tiles, program.fields, step);
    for (std::uint32_t subcycle = 0; subcycle < options.subcycle_count; ++subcycle) {
      task_count += program.ring.launch_phases(hot_tiles, program.fields, step);
    }
    return task_count;
  });
  program.loop.print_summary();
}

}  // namespace bench
