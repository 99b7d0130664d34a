// Reprise: one index launch for each kernel call, on tiles of `tile_x` x `tile_y` columns.
// The fields of FieldKind::local have the local stencil, so kernels compute their margins as under MPI, and a step has
// MPI's three rounds of messages.
#include <array>
#include <cstring>
#include <deque>
#include <reprise/reprise.hpp>

#include "cells.hpp"
#include "kernels.hpp"
#include "options.hpp"

namespace ocean {
namespace {

constexpr std::size_t max_access_count = 11;
constexpr const char* forcing_path = "forcing.zarr";

/// The `user_data` of a task: constant, and equal on every node.
struct TaskData {
  Options options;
  const KernelCall* call = nullptr;  ///< For run_kernel_task.
  FieldId field = 0;                 ///< For the other tasks.
};

const TaskData& get_task_data(const reprise::TaskContext& context) {
  return *static_cast<const TaskData*>(context.user_data);
}

View<double> get_view(const reprise::TaskContext& context, std::size_t access_index) {
  const reprise::ViewShape& shape = *context.access_types[access_index].shape;
  const std::size_t row_axis = get_task_data(context).options.contiguous_rows && shape.axis_count == 3 ? 2 : 1;
  return {static_cast<double*>(context.views[access_index].data), shape.get_offset({0, 0, 0}),
          shape.get_stride(row_axis), shape.get_stride(3 - row_axis)};
}

void run_kernel_task(const reprise::TaskContext& context) {
  const Options& options = get_task_data(context).options;
  const KernelCall& call = *get_task_data(context).call;
  Range range = expand_range(options.get_tile_range(context.point), call.margin);
  range.y_begin = context.strip.clamp_row(range.y_begin);
  range.y_end = context.strip.clamp_row(range.y_end);
  std::array<View<double>, max_access_count> views;
  for (std::size_t index = 0; index < call.accesses.size(); ++index) {
    views.at(index) = get_view(context, index);
  }
  std::int64_t global_sum = 0;
  if (context.get_future_count() > 0) std::memcpy(&global_sum, context.get_future_value(0).data(), sizeof global_sum);
  const std::int64_t sum = call.kernel.run(range, views, get_salt_anomaly(global_sum, options.get_grid()));
  if (call.kernel.contributes_to_global_sum) context.set_result(std::as_bytes(std::span(&sum, 1)));
}

void run_initialization_task(const reprise::TaskContext& context) {
  const TaskData& task = get_task_data(context);
  const Range tile = task.options.get_tile_range(context.point);
  initialize_field(task.field, task.options.get_grid(), tile, get_view(context, 0));
}

void run_checksum_task(const reprise::TaskContext& context) {
  const TaskData& task = get_task_data(context);
  const Range tile = task.options.get_tile_range(context.point);
  const std::uint64_t checksum = compute_checksum(task.field, task.options.get_grid(), tile, get_view(context, 0));
  context.set_result(std::as_bytes(std::span(&checksum, 1)));
}

reprise::Privilege get_privilege(const Options& options, AccessMode mode) {
  if (mode == AccessMode::read) return reprise::Privilege::read;
  if (mode == AccessMode::update) return reprise::Privilege::read_write;
  return options.declarations >= 1 ? reprise::Privilege::write_discard : reprise::Privilege::write;
}

class Simulation {
 public:
  explicit Simulation(const Options& options) : options_(options), tile_count_(options.get_tile_count()) {
    create_fields();
    for (const Stage& stage : model_.stages) {
      for (const KernelCall& call : stage.calls) kernel_tasks_.emplace_back(&call, &define_kernel_task(call));
    }
  }

  /// Every record has the initial stress, so the checksum stays that of MPI. The work does not depend on the values.
  void write_forcing() {
    const Index interval = options_.forcing_interval;
    for (Index step = 0; step < options_.warmup_steps + options_.timed_steps + interval; step += interval)
      runtime_.append_fields(forcing_path, list_forcing_fields(), static_cast<double>(step));
  }

  void run_model() {
    // The first checkpoint also saves the constant fields. Later ones follow at the default interval.
    runtime_.wait(runtime_.request_checkpoint());
    for (Index step = 0; step < options_.warmup_steps; ++step) launch_step();
    runtime_.mark_time();
    for (Index step = 0; step < options_.timed_steps; ++step) launch_step();
    runtime_.mark_time();
    const std::vector<double> times = runtime_.collect_times();
    print_result(options_.timed_steps, times.at(1) - times.at(0), collect_checksum());
  }

 private:
  const reprise::TaskType& define_task(const std::string& name, void (*function)(const reprise::TaskContext&),
                                       const TaskData& data,
                                       std::optional<reprise::ElementType> result_type = std::nullopt) {
    return runtime_.define_task(name, function, &task_data_.emplace_back(data), result_type);
  }

  const reprise::TaskType& define_kernel_task(const KernelCall& call) {
    const std::string name = call.name + "_" + std::to_string(kernel_tasks_.size());
    const TaskData data{options_, &call};
    if (call.kernel.contributes_to_global_sum) {
      return define_task(name, run_kernel_task, data, reprise::element_type_of<std::int64_t>);
    }
    if (options_.declarations < 2 || !options_.contiguous_rows) return define_task(name, run_kernel_task, data);
    reprise::RowRadius radius;
    for (const FieldAccess& access : call.accesses) {
      radius.before = std::max<Index>(radius.before, access.stencil.south);
      radius.after = std::max<Index>(radius.after, access.stencil.north);
    }
    return runtime_.define_splittable_task(name, run_kernel_task, radius, &task_data_.emplace_back(data));
  }

  void create_fields() {
    const auto create_axis = [](std::size_t cell_count, std::size_t tile_size) {
      return reprise::GridAxis{cell_count, cell_count / tile_size, ghost_width, true};
    };
    const reprise::GridAxis x = create_axis(options_.grid_x, options_.tile_x);
    const reprise::GridAxis y = create_axis(options_.grid_y, options_.tile_y);
    const reprise::GridAxis z{.cell_count = level_count};
    surface_grid_ = runtime_.create_grid({x, y});
    const std::vector axes = options_.contiguous_rows ? std::vector{x, z, y} : std::vector{x, y, z};
    volume_grid_ = runtime_.create_grid(axes);
    work_grid_ = runtime_.create_grid(axes, reprise::Stencil::local);
    for (FieldId field = 0; field < model_.fields.size(); ++field) {
      const FieldDescription& description = model_.fields[field];
      if (options_.writes_forcing != 0 && description.level_count != 1) {
        fields_.emplace_back();
        continue;
      }
      fields_.push_back(runtime_.create_field<double>(description.name, get_partition(field)));
      if (description.kind != FieldKind::constant && description.kind != FieldKind::prognostic) continue;
      const std::array accesses{create_access(field, AccessMode::overwrite, false)};
      runtime_.launch_dynamic(
          define_task("initialize_" + description.name, run_initialization_task, {options_, nullptr, field}),
          {.accesses = accesses, .point_count = tile_count_});
    }
  }

  const reprise::Partition& get_partition(FieldId field) const {
    if (model_.fields[field].kind == FieldKind::local) return work_grid_;
    return model_.fields[field].level_count == 1 ? surface_grid_ : volume_grid_;
  }

  reprise::DynamicAccess create_access(FieldId field, AccessMode mode, bool needs_ghost_cells) const {
    const reprise::Partition& partition = get_partition(field);
    const reprise::SubsetList subsets = needs_ghost_cells ? partition.get_padded_tiles() : partition.get_interiors();
    return {fields_[field].handle, subsets.handle, get_privilege(options_, mode)};
  }

  std::vector<reprise::NamedField> list_forcing_fields() const {
    return {{"stress_x", fields_[wind_stress_x]}, {"stress_y", fields_[wind_stress_y]}};
  }

  void launch_step() {
    if (options_.forcing_interval != 0)
      runtime_.load_forcing(forcing_path, list_forcing_fields(), surface_grid_, static_cast<double>(step_));
    std::vector<reprise::DynamicAccess> accesses;
    for (const auto& [call, task] : kernel_tasks_) {
      const bool has_margin = call->margin != Extent{};
      accesses.clear();
      for (const FieldAccess& access : call->accesses) {
        accesses.push_back(create_access(access.field, access.mode, has_margin || access.stencil != Extent{}));
      }
      reprise::DynamicLaunch launch{.accesses = accesses, .point_count = tile_count_};
      if (call->kernel.reads_global_sum && !global_sum_.is_empty()) launch.futures = {&global_sum_, 1};
      const reprise::FutureList<std::int64_t> sums(runtime_.launch_dynamic(*task, launch));
      if (call->kernel.contributes_to_global_sum) global_sum_ = runtime_.reduce(reprise::Reduction::sum, sums);
    }
    for (const auto& [first, second] : model_.swapped_fields) std::swap(fields_[first], fields_[second]);
    ++step_;
    if (options_.history_interval != 0 && step_ % options_.history_interval == 0)
      runtime_.append_fields("history.zarr", {{"temperature", fields_[temperature_now]}}, static_cast<double>(step_));
  }

  std::uint64_t collect_checksum() {
    std::uint64_t checksum = runtime_.wait(reprise::Future<std::int64_t>(global_sum_));
    for (const FieldId field : model_.checksum_fields) {
      const std::array accesses{create_access(field, AccessMode::read, false)};
      const reprise::TaskType& task = define_task("checksum_" + model_.fields[field].name, run_checksum_task,
                                                  {options_, nullptr, field}, reprise::element_type_of<std::uint64_t>);
      const reprise::FutureList<std::uint64_t> checksums(
          runtime_.launch_dynamic(task, {.accesses = accesses, .point_count = tile_count_}));
      checksum += runtime_.wait(runtime_.reduce(reprise::Reduction::sum, checksums));
    }
    return checksum;
  }

  const Model& model_ = get_model();
  Options options_;
  std::size_t tile_count_;
  Index step_ = 0;
  std::deque<TaskData> task_data_;  ///< Declared before `runtime_`, whose destructor waits for the tasks.
  reprise::Runtime runtime_;
  reprise::Partition surface_grid_, volume_grid_, work_grid_;
  std::vector<reprise::Field<double>> fields_;
  std::vector<std::pair<const KernelCall*, const reprise::TaskType*>> kernel_tasks_;
  reprise::DynamicFuture global_sum_;
};

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) {
  const ocean::Options options = ocean::parse_options(argc, argv);
  ocean::Simulation simulation(options);
  options.writes_forcing != 0 ? simulation.write_forcing() : simulation.run_model();
}
