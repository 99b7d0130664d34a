#include "analysis/worker_schedule.hpp"

#include <algorithm>
#include <limits>

#include "data/reduction.hpp"

namespace reprise {
namespace {

/// A recording with more predecessors than this follows the others after a barrier.
constexpr std::size_t max_schedule_variant_count = 4;
/// Every worker folds all results of a launch, which would cost more than it saves for larger ones.
constexpr std::size_t max_buffered_result_bytes = 256;

bool is_compilable_task(const OperationPlan& plan) {
  return plan.kind == OperationKind::task && !plan.is_chained && !plan.has_output &&
         std::ranges::none_of(std::span(plan.access_types, plan.access_count),
                              [](const AccessType& type) { return is_reduction(type.privilege); });
}

/// The last steps of the lanes of `schedule` are the `point_count` points of one launch.
std::shared_ptr<ResultLayout> create_result_layout(WorkerSchedule& schedule, const OperationPlan& last_point,
                                                   std::uint32_t point_count) {
  const std::size_t value_bytes = last_point.task->result_type.size;
  if (value_bytes == 0 || value_bytes > max_buffered_result_bytes) return nullptr;
  auto layout = std::make_shared<ResultLayout>();
  layout->value_offsets.resize(point_count);
  for (WorkerSchedule::Lane& lane : schedule.lanes) {
    const std::span steps(std::ranges::lower_bound(lane.steps, last_point.record_index, {},
                                                   [](const auto& step) { return step.plan->record_index; }),
                          lane.steps.end());
    if (steps.empty()) continue;
    steps.back().stamp_offset = layout->stamp_offsets.emplace_back(layout->line_count * sizeof(ResultLine));
    std::size_t offset = steps.back().stamp_offset + sizeof(std::uint64_t);
    for (WorkerSchedule::Step& step : steps)
      step.value_offset = layout->value_offsets.at(step.plan->point) = std::exchange(offset, offset + value_bytes);
    layout->line_count = (offset + sizeof(ResultLine) - 1) / sizeof(ResultLine);
  }
  return layout;
}

}  // namespace

bool ScheduleCompiler::can_compile(Recording& recording) const {
  // Two such recordings fit the window, so `linker_` leaves out no edge between them.
  if (!recording.is_compilable) {
    recording.is_compilable = recording.operations.size() <= window_size_ / 2 &&
                              std::ranges::all_of(recording.operations, is_compilable_task);
  }
  return *recording.is_compilable;
}

const WorkerSchedule& ScheduleCompiler::get_schedule(Recording& recording, const Recording* previous) {
  const std::uint64_t previous_id = previous != nullptr ? previous->id : WorkerSchedule::no_recording;
  for (const std::shared_ptr<const WorkerSchedule>& schedule : recording.worker_schedules) {
    if (schedule->previous_recording_id == previous_id) return *schedule;
  }
  if (previous != nullptr && recording.worker_schedules.size() >= max_schedule_variant_count)
    return get_schedule(recording, nullptr);
  return *recording.worker_schedules.emplace_back(compile_schedule(recording, previous));
}

std::shared_ptr<WorkerSchedule> ScheduleCompiler::compile_schedule(const Recording& recording,
                                                                   const Recording* previous) {
  auto schedule = std::make_shared<WorkerSchedule>();
  schedule->record_count = recording.operations.back().record_index + 1;
  schedule->lanes.resize(worker_count_);
  const DependenceGraph* links = &recording.links;
  std::span<const OperationPlan> previous_plans;
  if (previous != nullptr) {
    schedule->previous_recording_id = previous->id;
    previous_plans = previous->operations;
    linker_.reset();
    linker_.append_graph(previous->links);
    linker_.append_graph(recording.links);
    links = &linker_.finish();
  }
  // For each pair of workers, the latest offset for which the first waits. It implies all earlier ones of the second.
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, std::int32_t> awaited_offsets;
  const std::span<const OperationPlan> plans = recording.operations;
  std::uint32_t point_count = 0;
  for (std::uint32_t offset = 0; offset < plans.size(); ++offset) {
    const OperationPlan& plan = plans[offset];
    WorkerSchedule::Lane& lane = schedule->lanes[plan.worker];
    for (const std::uint32_t distance : links->get_distances(previous_plans.size() + offset)) {
      const auto source_offset = static_cast<std::int32_t>(offset - distance);
      const std::uint32_t source =
          (source_offset < 0 ? previous_plans[previous_plans.size() + source_offset] : plans[source_offset]).worker;
      if (source == plan.worker) continue;
      std::int32_t& awaited_offset =
          awaited_offsets.try_emplace({plan.worker, source}, std::numeric_limits<std::int32_t>::min()).first->second;
      if (source_offset > awaited_offset) lane.waits.push_back({source, awaited_offset = source_offset});
    }
    lane.steps.push_back({&plan, offset, static_cast<std::uint32_t>(lane.waits.size())});
    if (!plan.is_index || !plan.task->has_result) continue;
    ++point_count;
    if (offset + 1 != plans.size() && plans[offset + 1].record_index == plan.record_index) continue;
    schedule->list_launches.push_back(
        {plan.record_index, point_count, create_result_layout(*schedule, plan, point_count)});
    point_count = 0;
  }
  return schedule;
}

}  // namespace reprise
