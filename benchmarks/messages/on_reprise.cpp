#include "common/stencil_kernel.hpp"
#include "messages/workloads.hpp"

namespace bench {
namespace {

using reprise::point_index;
using reprise::PointIndex;
using reprise::Read;
using reprise::Write;

void update_pattern_tile(Read<PatternTile> inputs, Write<PatternTile> output, TaskKey key, PointIndex point) {
  output[0] = compute_pattern_tile(
      inputs.size(), [&](std::size_t index) { return inputs[index]; }, key, point.value);
}

void update_halo_tile(Read<double> left, Read<double> right, Write<double> output, TaskKey key, PointIndex point) {
  compute_halo_tile(left.data(), right.data(), output, key, point.value);
}

double contribute_to_sum(Read<double> /*tile*/, double previous_sum, TaskKey key, PointIndex point) {
  return compute_contribution(previous_sum, key, point.value);
}

/// One subset for each tile.
struct Sources {
  std::vector<reprise::Subset> subsets;
  reprise::SubsetList list;
};

template <class CreateSubset>
Sources create_sources(reprise::Runtime& runtime, std::uint32_t tile_count, const CreateSubset& create_subset) {
  Sources sources;
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) sources.subsets.push_back(create_subset(tile));
  sources.list = runtime.create_subset_list(sources.subsets);
  return sources;
}

/// Calls `issue_round(key)` for each round, with the key of tile 0. `state` is what that changes.
template <class IssueRound, class... State>
void run_rounds(StepLoop& loop, const MessageOptions& options, const IssueRound& issue_round, State&... state) {
  const auto issue_step = [&](std::uint64_t step) {
    for (TaskKey key{0, 0, get_step_salt(options, step)}; key.phase < options.phase_count; ++key.phase)
      issue_round(key);
    return std::uint64_t{options.phase_count} * options.tile_count;
  };
  loop.run_steps(issue_step, state...);
}

void print_summary(StepLoop& loop, const MessageOptions& options) {
  const Machine machine = loop.get_machine();
  loop.print_summary(
      create_round_figures(options, loop.get_steps_per_second(), machine.node_count * machine.worker_count));
}

}  // namespace

void run_pattern(const MessageOptions& options) {
  StepLoop loop(options);
  reprise::Runtime& runtime = loop.get_runtime();
  const std::uint32_t tile_count = options.tile_count;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  auto current = runtime.create_field<PatternTile>("current", tiles);
  auto next = runtime.create_field<PatternTile>("next", tiles);
  std::vector<Sources> phase_sources;
  for (std::uint32_t phase = 0; phase < options.phase_count; ++phase) {
    phase_sources.push_back(create_sources(runtime, tile_count, [&](std::uint32_t tile) {
      const std::vector<std::uint32_t> sources = list_source_tiles(options, phase, tile);
      return runtime.create_subset(std::vector<std::size_t>(sources.begin(), sources.end()));
    }));
  }
  const auto issue_round = [&](TaskKey key) {
    const Sources& sources = phase_sources[key.phase];
    if (options.is_index_launch) {
      runtime.launch_index<update_pattern_tile>(tile_count, current[sources.list], next[tiles], key, point_index);
    }
    for (; !options.is_index_launch && key.tile < tile_count; ++key.tile) {
      runtime.launch<update_pattern_tile>(current[sources.subsets[key.tile]], next[tiles[key.tile]], key, point_index);
    }
    std::swap(current, next);
  };
  run_rounds(loop, options, issue_round, current, next);
  runtime.destroy(next);
  print_summary(loop, options);
}

void run_halo(const MessageOptions& options) {
  StepLoop loop(options);
  reprise::Runtime& runtime = loop.get_runtime();
  const std::uint32_t tile_count = options.tile_count;
  const reprise::Partition tiles = runtime.create_partition(std::size_t{tile_count} * options.cell_count, tile_count);
  auto current = runtime.create_field<double>("current", tiles);
  auto next = runtime.create_field<double>("next", tiles);
  const Sources left =
      create_sources(runtime, tile_count, [&](auto tile) { return tiles[(tile + tile_count - 1) % tile_count]; });
  const Sources right = create_sources(runtime, tile_count, [&](auto tile) { return tiles[(tile + 1) % tile_count]; });
  const auto issue_round = [&](TaskKey key) {
    if (options.is_index_launch) {
      runtime.launch_index<update_halo_tile>(tile_count, current[left.list], current[right.list], next[tiles], key,
                                             point_index);
    }
    for (; !options.is_index_launch && key.tile < tile_count; ++key.tile) {
      runtime.launch<update_halo_tile>(current[left.subsets[key.tile]], current[right.subsets[key.tile]],
                                       next[tiles[key.tile]], key, point_index);
    }
    std::swap(current, next);
  };
  run_rounds(loop, options, issue_round, current, next);
  runtime.destroy(next);
  print_summary(loop, options);
}

void run_allreduce(const MessageOptions& options) {
  StepLoop loop(options);
  reprise::Runtime& runtime = loop.get_runtime();
  const std::uint32_t tile_count = options.tile_count;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  const auto field = runtime.create_field<double>("sums", tiles);
  double sum = 0;
  std::vector<reprise::Future<double>> values;
  const auto issue_round = [&](TaskKey key) {
    if (options.is_index_launch) {
      const auto list = runtime.launch_index<contribute_to_sum>(tile_count, field[tiles], sum, key, point_index);
      sum = runtime.wait(runtime.reduce(reprise::Reduction::sum, list));
      return;
    }
    for (; key.tile < tile_count; ++key.tile) {
      values.push_back(runtime.launch<contribute_to_sum>(field[tiles[key.tile]], sum, key, point_index));
    }
    sum = runtime.wait(runtime.reduce(reprise::Reduction::sum, values));
    values.clear();
  };
  run_rounds(loop, options, issue_round, sum);
  runtime.write(field[tiles.get_whole()], std::vector(tile_count, sum));
  print_summary(loop, options);
}

}  // namespace bench
