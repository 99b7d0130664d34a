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

bool is_compilable_operation(const OperationPlan& plan) {
  if (plan.is_transfer()) return true;
  return plan.kind == OperationKind::task && !plan.is_chained && !plan.has_output &&
         std::ranges::none_of(std::span(plan.access_types, plan.access_count),
                              [](const AccessType& type) { return is_reduction(type.privilege); });
}

/// `points` are this node's tasks of one index launch.
std::shared_ptr<ResultLayout> create_result_layout(WorkerSchedule& schedule,
                                                   std::span<const OperationPlan* const> points) {
  const std::size_t value_bytes = points.front()->task->result_type.size;
  if (value_bytes == 0 || value_bytes > max_buffered_result_bytes) return nullptr;
  auto layout = std::make_shared<ResultLayout>();
  for (const OperationPlan* plan : points) layout->points.push_back(plan->point);
  layout->value_offsets.resize(points.size());
  for (WorkerSchedule::Lane& lane : schedule.lanes) {
    const auto steps = std::ranges::equal_range(lane.steps, points.front()->record_index, {},
                                                [](const auto& step) { return step.plan->record_index; });
    if (steps.empty()) continue;
    steps.back().stamp_offset = layout->stamp_offsets.emplace_back(layout->line_count * sizeof(ResultLine));
    std::size_t offset = steps.back().stamp_offset + sizeof(std::uint64_t);
    for (WorkerSchedule::Step& step : steps) {
      const auto ordinal = std::ranges::lower_bound(layout->points, step.plan->point) - layout->points.begin();
      step.value_offset = layout->value_offsets[ordinal] = std::exchange(offset, offset + value_bytes);
    }
    layout->line_count = (offset + sizeof(ResultLine) - 1) / sizeof(ResultLine);
  }
  return layout;
}

void add_list_launches(WorkerSchedule& schedule, std::span<const OperationPlan> plans) {
  std::vector<const OperationPlan*> tasks;
  for (const OperationPlan& plan : plans) {
    if (!plan.is_transfer() && plan.is_index && plan.task->has_result) tasks.push_back(&plan);
  }
  for (auto begin = tasks.begin(); begin != tasks.end();) {
    const std::uint32_t record_index = (*begin)->record_index;
    const std::span points(begin, std::ranges::upper_bound(tasks, record_index, {}, &OperationPlan::record_index));
    schedule.list_launches.push_back(
        {record_index, static_cast<std::uint32_t>(points.size()), create_result_layout(schedule, points)});
    begin += std::ssize(points);
  }
}

void set_launch_ends(WorkerSchedule::Lane& lane, std::span<const OperationPlan> plans) {
  std::uint32_t end = 0;
  for (WorkerSchedule::Step& step : lane.steps) {
    if (step.offset < end) continue;
    for (std::uint32_t offset = step.offset; offset < plans.size(); ++offset) {
      if (plans[offset].is_transfer()) continue;
      if (plans[offset].record_index != step.plan->record_index) break;
      end = offset + 1;
    }
    step.launch_end = end;
  }
}

std::uint32_t get_lane_index(const OperationPlan& plan) {
  return plan.is_transfer() ? WorkerSchedule::no_worker : plan.worker;
}

std::size_t get_lane_bytes(const WorkerSchedule::Lane& lane) {
  return sizeof lane + std::span(lane.steps).size_bytes() + std::span(lane.waits).size_bytes();
}

}  // namespace

std::size_t WorkerSchedule::get_bytes() const {
  std::size_t bytes = sizeof *this + get_lane_bytes(transfers) + std::span(list_launches).size_bytes();
  for (const Lane& lane : lanes) bytes += get_lane_bytes(lane);
  for (const ListLaunch& launch : list_launches) {
    if (!launch.layout) continue;
    bytes += sizeof(ResultLayout) + 2 * std::span(launch.layout->points).size_bytes() +
             launch.layout->line_count * sizeof(ResultLine);
  }
  return bytes;
}

bool ScheduleCompiler::can_compile(Recording& recording) const {
  // Two such recordings fit the window, so `linker_` leaves out no edge between them.
  if (!recording.is_compilable) {
    recording.is_compilable = recording.operations.size() <= window_size_ / 2 &&
                              std::ranges::all_of(recording.operations, is_compilable_operation);
    for (const OperationPlan& plan : recording.operations) {
      if (plan.kind == OperationKind::task) recording.record_count = plan.record_index + 1;
    }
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
  const WorkerSchedule& schedule = *recording.worker_schedules.emplace_back(compile_schedule(recording, previous));
  recording.schedule_bytes += schedule.get_bytes();
  return schedule;
}

std::shared_ptr<WorkerSchedule> ScheduleCompiler::compile_schedule(const Recording& recording,
                                                                   const Recording* previous) {
  auto schedule = std::make_shared<WorkerSchedule>();
  schedule->record_count = recording.record_count;
  schedule->operation_count = recording.operations.size();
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
  for (std::uint32_t offset = 0; offset < plans.size(); ++offset) {
    const OperationPlan& plan = plans[offset];
    WorkerSchedule::Lane& lane = plan.is_transfer() ? schedule->transfers : schedule->lanes[plan.worker];
    for (const std::uint32_t distance : links->get_distances(previous_plans.size() + offset)) {
      const auto source_offset = static_cast<std::int32_t>(offset - distance);
      const std::uint32_t source = get_lane_index(
          source_offset < 0 ? previous_plans[previous_plans.size() + source_offset] : plans[source_offset]);
      if (plan.is_transfer() || source == WorkerSchedule::no_worker) {
        lane.waits.push_back({source, source_offset});
      } else if (source != plan.worker) {
        std::int32_t& awaited_offset =
            awaited_offsets.try_emplace({plan.worker, source}, std::numeric_limits<std::int32_t>::min()).first->second;
        if (source_offset > awaited_offset) lane.waits.push_back({source, awaited_offset = source_offset});
      }
    }
    lane.steps.push_back({&plan, offset, static_cast<std::uint32_t>(lane.waits.size())});
  }
  add_list_launches(*schedule, plans);
  set_launch_ends(schedule->lanes[0], plans);
  return schedule;
}

}  // namespace reprise
