// A stream whose dimensions vary independently. sweep_shapes.py uses it to find costs that grow faster than the work.
#include "workloads/shape_workload.hpp"

#include <CLI/CLI.hpp>
#include <deque>
#include <numeric>
#include <random>

#include "common/stencil_kernel.hpp"
#include "workloads/step_loop.hpp"

namespace bench {
namespace {

using namespace reprise;
using Word = std::uint64_t;

struct ShapeOptions : WorkloadOptions {
  std::size_t field_count = 2;
  std::size_t blocks_per_tile = 1;
  std::size_t block_size = 16;
  std::size_t halo_count = 1;
  std::size_t neighbor_count = 2;
  std::size_t cells_per_neighbor = 4;
  std::size_t variant_count = 1;
  std::size_t max_repeat_count = 1;
  std::size_t idle_field_count = 0;
  std::size_t transient_count = 0;
  std::size_t future_lag = 0;
  bool is_interleaved = false;
  bool is_halo_reduced = false;
  bool has_shared_input = false;
  bool has_temporary = false;
};

/// Touches two elements of each view, so its time does not depend on their sizes. The first view is the output.
void update_block(const TaskContext& context) {
  const auto key = reprise::detail::load_value<TaskKey>(context.get_arguments().data());
  Word digest = key.get_seed(context.point);
  for (std::size_t index = context.views.size(); index-- > 0;) {
    const std::span view(static_cast<Word*>(context.views[index].data), context.views[index].size);
    digest = mix_bits(digest, view.front() + 3 * view.back());
    if (context.access_types[index].privilege != Privilege::read) view.front() = view.back() = digest;
  }
  perform_work(key, context.point);
}

void copy_sample(ReadWrite<Word> output, Read<Word> input) { output[0] = mix_bits(output[0], input[0]); }
Word read_sample(Read<Word> input) { return input[0]; }

class ShapeStream {
 public:
  ShapeStream(Runtime& runtime, const ShapeOptions& options)
      : runtime_(runtime),
        options_(options),
        task_(runtime.define_task("update_block", update_block)),
        block_count_(options.tile_count * options.blocks_per_tile),
        tiles_(runtime.create_partition(block_count_ * options.block_size, options.tile_count)),
        random_(options.seed) {
    for (std::size_t index = 0; index < options.field_count + options.idle_field_count; ++index)
      fields_.push_back(runtime.create_field<Word>("field", tiles_));
    std::vector<std::size_t> cells(tiles_.get_element_count());
    std::iota(cells.begin(), cells.end(), 0);
    for (std::size_t tile = 0; tile < options.tile_count && options.is_interleaved; ++tile)
      std::ranges::shuffle(std::span(cells).subspan(tiles_.get_offset(tile), tiles_.get_offset(1)), random_);
    add_subsets([&](std::size_t block, std::size_t ordinal) { return cells[block * options.block_size + ordinal]; },
                options.block_size);
    const auto get_halo_cell = [&](std::size_t block, std::size_t ordinal) {
      const std::size_t neighbor = (block + 1 + ordinal / options.cells_per_neighbor) % block_count_;
      const std::size_t spacing = std::max<std::size_t>(options.block_size / options.cells_per_neighbor, 1);
      const std::size_t offset = ordinal % options.cells_per_neighbor * spacing + random_() % spacing;
      return cells[neighbor * options.block_size + offset % options.block_size];
    };
    for (std::size_t index = 0; index < options.variant_count * options.halo_count; ++index)
      add_subsets(get_halo_cell, options.neighbor_count * options.cells_per_neighbor);
  }

  /// Returns the number of tasks.
  std::uint64_t issue_step(std::uint64_t step, std::deque<Future<Word>>& sums) {
    std::uint64_t task_count = options_.transient_count;
    const Word salt = get_step_salt(options_, step);
    for (std::size_t field = 0; field < options_.field_count; ++field) {
      for (Word count = 1 + mix_bits(salt, field) % options_.max_repeat_count; count > 0; --count) {
        issue_sweep(field, step % options_.variant_count, salt);
        task_count += block_count_;
      }
    }
    for (std::size_t index = 0; index < options_.transient_count; ++index) {
      const std::array<std::size_t, 2> cells{mix_bits(salt, index) % tiles_.get_element_count(),
                                             mix_bits(~salt, index) % tiles_.get_element_count()};
      const Subset subset = runtime_.create_subset(cells);
      runtime_.launch<copy_sample>(fields_[0][tiles_[index % options_.tile_count]], fields_[1][subset]);
      runtime_.destroy(subset);
    }
    if (options_.has_temporary) {
      const Partition partition = runtime_.create_partition(100 + step % 10'000, 1);
      const auto temporary = runtime_.create_field<Word>("temporary", partition);
      runtime_.launch<copy_sample>(fields_[0][tiles_[options_.tile_count - 1]], temporary[partition[0]]);
      runtime_.destroy(temporary);
      runtime_.destroy(partition);
      ++task_count;
    }
    if (options_.future_lag != 0) {
      sums.push_back(
          runtime_.reduce(Reduction::sum, runtime_.launch_index<read_sample>(options_.tile_count, fields_[0][tiles_])));
      for (; sums.size() > options_.future_lag; sums.pop_front()) runtime_.wait(sums.front());
      task_count += options_.tile_count;
    }
    return task_count;
  }

 private:
  struct BlockSubsets {
    std::vector<Subset> subsets;
    SubsetList list;
  };

  /// Adds one subset for each block, of the indices `get_cell(block, ordinal)`.
  void add_subsets(const std::function<std::size_t(std::size_t, std::size_t)>& get_cell, std::size_t size) {
    BlockSubsets& added = subsets_.emplace_back();
    std::vector<std::size_t> indices(size);
    for (std::size_t block = 0; block < block_count_; ++block) {
      for (std::size_t ordinal = 0; ordinal < size; ++ordinal) indices[ordinal] = get_cell(block, ordinal);
      added.subsets.push_back(runtime_.create_subset(indices));
    }
    added.list = runtime_.create_subset_list(added.subsets);
  }

  void issue_sweep(std::size_t field, std::size_t variant, Word salt) {
    const Handle input = fields_[(field + 1) % options_.field_count].handle;
    for (std::uint32_t block = 0; block < (options_.is_index_launch ? 1 : block_count_); ++block) {
      const auto get_subset = [&](std::size_t index) {
        return options_.is_index_launch ? subsets_[index].list.handle : subsets_[index].subsets[block].handle;
      };
      accesses_.assign(1, {fields_[field].handle, get_subset(0), Privilege::read_write});
      for (std::size_t halo = 0; halo < options_.halo_count; ++halo) {
        accesses_.push_back({input, get_subset(1 + variant * options_.halo_count + halo),
                             options_.is_halo_reduced ? Privilege::sum : Privilege::read});
      }
      if (options_.has_shared_input) accesses_.push_back({input, tiles_[0].handle, Privilege::read});
      const TaskKey key{block, 0, salt};
      DynamicLaunch launch{.accesses = accesses_, .arguments = std::as_bytes(std::span(&key, 1))};
      if (options_.is_index_launch) launch.point_count = block_count_;
      runtime_.launch_dynamic(task_, launch);
    }
  }

  Runtime& runtime_;
  const ShapeOptions& options_;
  const TaskType& task_;
  std::size_t block_count_;
  Partition tiles_;
  std::mt19937_64 random_;
  std::vector<Field<Word>> fields_;
  std::vector<BlockSubsets> subsets_;  ///< The blocks, then the halos of each variant.
  std::vector<DynamicAccess> accesses_;
};

void run_shape(const ShapeOptions& options) {
  StepLoop loop(options);
  ShapeStream stream(loop.get_runtime(), options);
  std::deque<Future<Word>> sums;
  loop.run_steps([&](std::uint64_t step) { return stream.issue_step(step, sums); }, sums);
  loop.print_summary();
}

}  // namespace

void add_shape_workload(CLI::App& application) {
  CLI::App& command = *application.add_subcommand("shape", "A generated stream: one task for each block of each field");
  const auto options = std::make_shared<ShapeOptions>();
  options->tile_count = 16;
  add_workload_options(command, *options);
  const auto add_count = [&](const char* name, std::size_t& count, int minimum, const char* description) {
    command.add_option(name, count, description)->check(CLI::Range(minimum, 1 << 20));
  };
  add_count("--fields", options->field_count, 2, "Fields, each updated from the next");
  add_count("--blocks", options->blocks_per_tile, 1, "Disjoint subsets of each tile");
  add_count("--cells", options->block_size, 1, "Elements of each block");
  add_count("--halos", options->halo_count, 0, "Halo accesses of each task");
  add_count("--neighbors", options->neighbor_count, 1, "Blocks that a halo touches");
  add_count("--halo-cells", options->cells_per_neighbor, 1, "Scattered elements that a halo takes from each block");
  add_count("--variants", options->variant_count, 1, "Sets of halos through which the steps rotate");
  add_count("--max-repeats", options->max_repeat_count, 1, "Bound of the random number of sweeps over each field");
  add_count("--idle-fields", options->idle_field_count, 0, "Live fields that no task uses");
  add_count("--transients", options->transient_count, 0, "Launches in each step with a subset that is used once");
  add_count("--future-lag", options->future_lag, 0, "Steps between a reduction and the wait for it; 0: no reduction");
  command.add_flag("--interleaved", options->is_interleaved, "Assign a tile's elements to its blocks at random");
  command.add_flag("--reduce", options->is_halo_reduced, "Reduce into the halos instead of reading them");
  command.add_flag("--shared-input", options->has_shared_input, "Every task also reads tile 0")->excludes("--reduce");
  command.add_flag("--temporary", options->has_temporary, "Read a temporary field of a new size in each step");
  command.callback([options] { run_shape(*options); });
}

}  // namespace bench
