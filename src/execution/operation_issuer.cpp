#include "execution/operation_issuer.hpp"

#include "data/reduction.hpp"

namespace reprise {
namespace {

/// The operation's part of Recording::transfer_bytes.
std::size_t count_transfer_bytes(const OperationPlan& plan) {
  if (plan.kind != OperationKind::task) return plan.count_slice_bytes();
  std::size_t bytes = 0;
  for (std::size_t access = 0; access < plan.access_count; ++access) {
    const AccessPlan* staged_plan = plan.get_staged_plan(access);
    if (staged_plan != nullptr && is_reduction(plan.access_types[access].privilege))
      bytes += staged_plan->element_count * plan.access_types[access].element.size;
  }
  return bytes;
}

/// Removes the writes before `end_offset` in the fragment at `position`, and notes them in their tiles.
void apply_writes(std::span<const Coherence::Invalidation>& writes, std::uint64_t position, std::uint64_t end_offset) {
  for (; !writes.empty() && writes.front().position_offset < end_offset; writes = writes.subspan(1))
    writes.front().tile->write_end_position = position + writes.front().position_offset + 1;
}

}  // namespace

[[gnu::flatten]] std::span<const std::uint32_t> OperationIssuer::link_entry_uses(
    std::span<const std::uint32_t> distances, const DependenceGraph& links, std::size_t operation) {
  entry_distances_.clear();
  const std::uint64_t index = scheduler_.get_issued_count();
  links.find_entry_conflicts(operation, scheduler_.get_first_pending(), [&](std::uint64_t predecessor) {
    entry_distances_.push_back(static_cast<std::uint32_t>(index - predecessor));
  });
  if (entry_distances_.empty()) return distances;
  const std::size_t count = distances.size() + entry_distances_.size();
  auto* merged = reinterpret_cast<std::uint32_t*>(arena_.allocate(count * sizeof(std::uint32_t)));
  std::uint32_t* cursor = merged;
  for (const std::uint32_t distance : distances) *cursor++ = distance;
  for (const std::uint32_t distance : entry_distances_) *cursor++ = distance;
  std::sort(merged, cursor);
  return {merged, count};
}

void OperationIssuer::release_compiled(const Release& release, std::uint64_t position) {
  const std::span<const OperationPlan> plans = release.recording->operations;
  const WorkerSchedule& schedule = *release.worker_schedule;
  loop_.wait_for_window(plans.size());
  loop_.count_long_tasks(plans, true);
  const std::uint64_t first_operation = scheduler_.get_issued_count();
  const auto add_operation = [&](std::uint32_t offset) -> Operation& {
    scheduler_.skip_operations(first_operation + offset);
    const OperationInput input{&plans[offset], nullptr, position + plans[offset].position_offset};
    Operation& operation = scheduler_.add_operation(input, {}, 0);
    if (options_.layout.node_count > 1) loop_.count_parts(operation);
    return operation;
  };
  // The event loop looks at the oldest pending operation.
  if (!plans.front().is_transfer()) add_operation(0);
  for (const WorkerSchedule::Step& step : schedule.transfers.steps) gate_operation(add_operation(step.offset), true);
  scheduler_.add_fragment(schedule, arena_, first_operation, position);
  is_after_compiled_fragment_ = true;
  loop_.end_release();
  if (release.recording->transfer_bytes != 0) loop_.call_when_retired(nullptr, release.recording->transfer_bytes);
  loop_.wait_for_fragment_entry();
}

// To wait here instead could deadlock: a peer's program may wait outside the runtime for this one to reach a later
// call.
void OperationIssuer::begin_blocked_range() {
  blocked_ranges_.push_back({scheduler_.get_issued_count(), scheduler_.get_issued_count()});
  const auto unblock = [this] {
    const IndexRange range = blocked_ranges_.front();
    blocked_ranges_.pop_front();
    for (std::uint64_t index = range.begin; index != range.end; ++index) {
      scheduler_.get_operation(index).gate_count -= Operation::blocking_gate - 1;
      open_gate(index);
    }
  };
  loop_.call_when_retired(unblock, 0);
}

bool OperationIssuer::release(const Release& release, std::uint64_t position) {
  loop_.select_serial_execution(release.recording->operations.size(), release.worker_schedule != nullptr);
  if (release.worker_schedule != nullptr) {
    release_compiled(release, position);
    return false;
  }
  if (std::exchange(is_after_compiled_fragment_, false) && scheduler_.has_compiled_fragments()) begin_blocked_range();
  return release_dynamic(release, position);
}

inline bool OperationIssuer::release_dynamic(const Release& release, std::uint64_t position) {
  const std::span<const OperationPlan> plans = release.recording->operations;

  const bool is_depth_first = loop_.has_long_tasks();
  scheduler_.set_depth_first(is_depth_first);
  RoundSchedule& schedule = loop_.get_schedule();
  const bool is_distributed = options_.layout.node_count > 1;
  const bool has_rounds = is_distributed && (is_depth_first || messenger_.needs_socket_polls());
  const bool has_stored_rounds = has_rounds && RoundSchedule::use_stored_rounds(release);
  const bool derives_rounds = has_rounds && !has_stored_rounds;
  std::span<const Coherence::Invalidation> writes = release.recording->coherence.invalidations;
  // A fragment ends only between launches, and one index launch can exceed the window of bytes many times.
  const bool is_large = release.recording->transfer_bytes > options_.window_bytes;
  const std::size_t batch_size = is_large ? 1 : std::max(options_.window_size / 8, 1U);
  for (std::size_t begin = 0; begin < plans.size();) {
    const std::size_t end = std::min(plans.size(), begin + batch_size);
    if (is_large) loop_.wait_for_memory();
    const std::size_t count = end - begin;
    loop_.wait_for_window(count);
    loop_.count_long_tasks(plans.subspan(begin, count), release.is_replayed);
    const bool is_blocked = !blocked_ranges_.empty();
    if (is_blocked) blocked_ranges_.back().end += count;
    const bool may_enqueue = !is_depth_first && !is_blocked;
    // Each call gets its own loop, so the state of rounds and profiling takes no register in the loop without them.
    const auto issue_operations = [&](const auto& register_operation) {
      Scheduler& scheduler = scheduler_;
      const DependenceGraph& links = *release.links;
      std::size_t link_index = release.link_offset + begin;
      for (const OperationPlan& plan : plans.subspan(begin, count)) {
        std::span<const std::uint32_t> distances = links.get_distances(link_index);
        if (links.has_entry_use(link_index)) [[unlikely]]
          distances = link_entry_uses(distances, links, link_index);
        const detail::LaunchRecord* record = arena_.get_record(plan.record_index);
        Operation& operation = scheduler.add_operation({&plan, record, position + plan.position_offset}, distances,
                                                       schedule.get_default_round());
        register_operation(operation, link_index++);
        if (plan.kind == OperationKind::task && record->future_count == 0 && record->result == nullptr && may_enqueue &&
            !plan.is_chained) [[likely]] {
          scheduler.enqueue(operation, plan.worker);
        } else {
          gate_operation(operation, is_blocked);
        }
      }
    };
    if (!is_distributed && options_.profiler == nullptr) {
      issue_operations([](Operation& /*operation*/, std::size_t /*link_index*/) {});
    } else {
      issue_operations([&](Operation& operation, std::size_t link_index) {
        if (is_distributed) loop_.count_parts(operation);
        if (has_stored_rounds) {
          schedule.add_stored_operation(operation, release.schedule->entries[link_index]);
        } else if (derives_rounds) {
          apply_writes(writes, position, operation.plan->position_offset);
          schedule.add_operation(operation);
        }
        if (options_.profiler != nullptr) [[unlikely]] {
          options_.profiler->record_issue(operation.index, *operation.plan, operation.record, operation.position,
                                          operation.get_distances());
        }
      });
    }
    begin = end;
    loop_.detect_independent_chains(count);
    scheduler_.publish();
    if (derives_rounds && release.schedule != nullptr) {
      // Later operations can change a round until its operation has finished.
      loop_.call_when_retired(
          std::bind_front(&RoundSchedule::store_rounds, &schedule, std::ref(*release.schedule),
                          release.link_offset + end - count, scheduler_.get_issued_count() - count, count),
          0);
    }
    if (is_large) loop_.call_when_retired(nullptr, count_transfer_bytes(plans[end - 1]));
  }
  if (derives_rounds) apply_writes(writes, position, no_position);
  loop_.end_release();
  if (!is_large && release.recording->transfer_bytes != 0)
    loop_.call_when_retired(nullptr, release.recording->transfer_bytes);
  return has_stored_rounds;
}

void OperationIssuer::gate_operation(Operation& operation, bool is_blocked) {
  const OperationPlan& plan = *operation.plan;
  const std::uint64_t index = operation.index;
  operation.gate_count = is_blocked ? Operation::blocking_gate + 1 : 1;
  if (plan.kind == OperationKind::task) {
    if (plan.is_chained) scheduler_.get_chains().link_task(operation, scheduler_.get_first_linked_operation());
    if (plan.is_index && plan.task->has_result) {
      FutureState& results = get_state(operation.record->result);
      results.is_ready = false;
      ++results.pending_point_count;
    }
    for (detail::FutureHeader* future : operation.record->get_futures()) {
      if (get_state(future).is_ready) continue;
      ++operation.gate_count;
      get_state(future).call_when_ready([this, index] { open_gate(index); });
    }
    if (operation.gate_count == 1 && !scheduler_.is_depth_first() && !plan.is_chained) {
      scheduler_.enqueue(operation, plan.worker);
      return;
    }
  } else if (plan.kind == OperationKind::receive || plan.kind == OperationKind::fold) {
    operation.gate_count += plan.joined_part_count;
    plan.for_each_part([&](const TransferPart& part) {
      messenger_.expect_transfer(part.peer, {{operation.position, part.tag}, index, part.slice});
    });
    return;
  }
  open_gate(index);
}

void OperationIssuer::open_gate(std::uint64_t index) {
  if (options_.profiler != nullptr) options_.profiler->record_gate(index);
  Operation& operation = scheduler_.get_operation(index);
  if (--operation.gate_count != 0) return;
  // The checked mode and the finite check need whole tiles.
  if (operation.plan->is_chained && !options_.is_checked && options_.finite_check == nullptr)
    scheduler_.get_chains().open_gate(operation);
  scheduler_.activate(operation);
}

}  // namespace reprise
