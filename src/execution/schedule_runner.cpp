#include "execution/schedule_runner.hpp"

#include <algorithm>
#include <cstring>

#include "execution/scheduler.hpp"
#include "execution/spin_lock.hpp"

#include "platform/experiment.hpp"
namespace reprise {
namespace {

/// A lane keeps at least this many results of reductions, since several launches often take the same one.
constexpr std::size_t min_folded_future_count = 4;
/// Reading the counters of all lanes slows them, so only every so many calls do that while lane 0 is busy.
constexpr std::uint64_t lane_scan_period = 32;
/// A worker that has run a task polls this often for the next one, before it starts to count idle time.
constexpr int max_busy_poll_count = 128;
/// The workers may be polling a nearer entry.
constexpr std::size_t entry_prefetch_distance = 3;

}  // namespace

ScheduleRunner::ScheduleRunner(const ExecutionOptions& options, OperationRunner& runner,
                               std::span<const Operation> ring)
    : runner_(runner),
      ring_(ring),
      lanes_(options.worker_count),
      entries_(options.worker_count > 1 ? max_entry_count : 0) {}

void ScheduleRunner::add_fragment(const WorkerSchedule& schedule, LaunchArena& arena, std::uint64_t first_operation,
                                  std::uint64_t position) {
  const std::span launches = arena.allocate_array<LaunchInput>(schedule.record_count);
  for (std::size_t index = 0; index < launches.size(); ++index) {
    launches[index].record = arena.get_record(index);
    const std::span futures = launches[index].record->get_futures();
    std::span<BufferedReduction> reductions;
    for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
      ResultBuffer* buffer = get_state(futures[ordinal]).result_buffer;
      if (buffer == nullptr) continue;
      if (reductions.empty()) reductions = arena.allocate_array<BufferedReduction>(futures.size());
      reductions[ordinal] = buffer->add_reader(added_count_);
    }
    launches[index].reductions = reductions.data();
  }
  for (const WorkerSchedule::ListLaunch& launch : schedule.list_launches) {
    LaunchInput& input = launches[launch.record_index];
    FutureState& list = get_state(input.record->result);
    list.is_ready = false;
    list.pending_point_count += launch.point_count;
    if (launch.layout) input.result_memory = buffers_.emplace_back(launch.layout, list, added_count_).get_memory();
  }
  arena.end_cache_line();
  if (transfers_.empty() && !schedule.transfers.steps.empty())
    first_transfer_fragment_.store(added_count_, std::memory_order_release);
  std::uint32_t wait_begin = 0;
  for (const WorkerSchedule::Step& step : schedule.transfers.steps) {
    const std::span waits = std::span(schedule.transfers.waits).first(step.wait_end);
    transfers_.push_back(
        {first_operation + step.offset, added_count_, waits.subspan(std::exchange(wait_begin, step.wait_end))});
  }
  Entry& entry = entries_[added_count_++ % max_entry_count];
  entry.schedule = &schedule;
  entry.launches = launches.data();
  entry.first_operation = first_operation;
  entry.position = position;
}

bool ScheduleRunner::start_fragments(std::uint64_t first_pending) {
  const std::uint64_t previous_count = started_count_;
  while (started_count_ != added_count_) {
    Entry& entry = entries_[started_count_ % max_entry_count];
    if (entry.first_operation != started_operation_end_ && entry.first_operation != first_pending) break;
    started_operation_end_ = entry.first_operation + entry.schedule->operation_count;
    entry.sequence_number.store(++started_count_);
    prefetch_for_writing(&get_entry(started_count_ + entry_prefetch_distance));
  }
  return started_count_ != previous_count;
}

std::uint64_t ScheduleRunner::count_finished_fragments() const {
  std::uint64_t count = ~std::uint64_t{0};
  for (const Lane& lane : lanes_) count = std::min(count, lane.finished_count.load(std::memory_order_acquire));
  // This load comes last, so it sees the transfers of every fragment that the lanes have finished.
  return std::min(count, first_transfer_fragment_.load(std::memory_order_acquire));
}

bool ScheduleRunner::are_satisfied(std::span<const WorkerSchedule::Wait> waits, std::uint64_t first_operation) const {
  bool is_satisfied = true;  // Without an early exit, the cache misses overlap.
  for (const auto [worker, offset] : waits) {
    const std::uint64_t index = first_operation + offset;
    is_satisfied &= worker == WorkerSchedule::no_worker
                        ? ring_[index & (ring_.size() - 1)].is_finished()
                        : lanes_[worker].operation_end.load(std::memory_order_acquire) > index;
  }
  return is_satisfied;
}

void ScheduleRunner::remove_finished_transfers() {
  if (transfers_.empty()) return;
  const std::uint64_t previous_index = transfers_.front().fragment_index;
  while (!transfers_.empty() && ring_[transfers_.front().operation & (ring_.size() - 1)].is_finished())
    transfers_.pop_front();
  const std::uint64_t index = transfers_.empty() ? ~std::uint64_t{0} : transfers_.front().fragment_index;
  if (index != previous_index) first_transfer_fragment_.store(index, std::memory_order_release);
}

void ScheduleRunner::unblock_transfers(absl::FunctionRef<void(std::uint64_t)> unblock) {
  remove_finished_transfers();
  for (PendingTransfer& transfer : transfers_) {
    if (!transfer.is_blocked) continue;
    // The first test needs no cache line of a lane.
    if (transfer.fragment_index >= started_count_ || transfer.fragment_index > transfers_.front().fragment_index + 1)
      break;
    const Entry& entry = get_entry(transfer.fragment_index);
    const auto may_start = [&] {
      return finished_count_ + entry.schedule->get_overlap_count() >= transfer.fragment_index;
    };
    if (!may_start()) finished_count_ = count_finished_fragments();
    if (!may_start()) break;
    if (!are_satisfied(transfer.waits, entry.first_operation)) continue;
    transfer.is_blocked = false;
    unblock(transfer.operation);
  }
  remove_finished_transfers();
}

std::size_t ScheduleRunner::complete_lists() {
  const std::size_t previous_count = completed_buffer_count_;
  while (completed_buffer_count_ != buffers_.size() && buffers_[completed_buffer_count_].is_complete())
    buffers_[completed_buffer_count_++].complete_futures(addresses_);
  return completed_buffer_count_ - previous_count;
}

ScheduleRunner::Retirement ScheduleRunner::retire_fragments() {
  remove_finished_transfers();
  const bool should_scan =
      lanes_[0].finished_count.load(std::memory_order_relaxed) == started_count_ || calls_until_scan_ == 0;
  calls_until_scan_ = should_scan ? lane_scan_period : calls_until_scan_ - 1;
  finished_count_ = std::max(finished_count_, should_scan ? count_finished_fragments()
                                                          : lanes_[0].common_count.load(std::memory_order_acquire));
  Retirement retirement;
  for (; retired_count_ != finished_count_; ++retired_count_) {
    const WorkerSchedule& schedule = *get_entry(retired_count_).schedule;
    retirement.operation_count += schedule.operation_count;
    retirement.task_count += schedule.operation_count - schedule.transfers.steps.size();
  }
  while (completed_buffer_count_ != buffers_.size() &&
         buffers_[completed_buffer_count_].get_fragment_index() < retired_count_)
    buffers_[completed_buffer_count_++].complete_futures(addresses_);
  for (;
       completed_buffer_count_ > min_folded_future_count && buffers_.front().get_last_fragment_index() < retired_count_;
       --completed_buffer_count_)
    buffers_.pop_front();
  return retirement;
}

void ScheduleRunner::for_each_pending_task(absl::FunctionRef<void(const OperationPlan&, std::uint64_t)> visit) const {
  for (std::size_t lane_index = 0; lane_index < lanes_.size(); ++lane_index) {
    const std::uint64_t operation_end = lanes_[lane_index].operation_end.load(std::memory_order_relaxed);
    for (std::uint64_t index = retired_count_; index != added_count_; ++index) {
      const Entry& entry = get_entry(index);
      for (const WorkerSchedule::Step& step : entry.schedule->lanes[lane_index].steps) {
        if (entry.first_operation + step.offset >= operation_end)
          visit(*step.plan, entry.position + step.plan->position_offset);
      }
    }
  }
}

FutureState* ScheduleRunner::fold_reduction(Lane& lane, const BufferedReduction& reduction) {
  FoldedFuture* oldest = nullptr;
  for (FoldedFuture& folded : lane.folded_futures) {
    if (folded.memory == reduction.memory && folded.fragment_index == reduction.fragment_index) {
      folded.last_use = lane.launch_count;
      return &folded.state;
    }
    if (oldest == nullptr || folded.last_use < oldest->last_use) oldest = &folded;
  }
  if (!reduction.is_complete()) return nullptr;
  if (reduction.layout->stamp_offsets.size() == lanes_.size() &&
      reduction.fragment_index > lane.common_count.load(std::memory_order_relaxed))
    lane.common_count.store(reduction.fragment_index, std::memory_order_release);
  if (oldest == nullptr || lane.folded_futures.size() < min_folded_future_count ||
      oldest->last_use == lane.launch_count)
    oldest = &lane.folded_futures.emplace_back();
  oldest->memory = reduction.memory;
  oldest->fragment_index = reduction.fragment_index;
  oldest->last_use = lane.launch_count;
  oldest->state.type = reduction.type;
  oldest->state.value = reduction.fold_results(lane.addresses);
  return &oldest->state;
}

bool ScheduleRunner::resolve_record(Lane& lane, const LaunchInput& launch) {
  const detail::LaunchRecord& record = *launch.record;
  lane.record = &record;
  if (record.future_count == 0) return true;
  lane.futures.assign(record.get_futures().begin(), record.get_futures().end());
  for (std::size_t ordinal = 0; ordinal < lane.futures.size(); ++ordinal) {
    detail::FutureHeader*& future = lane.futures[ordinal];
    if (launch.reductions != nullptr && launch.reductions[ordinal].memory != nullptr) {
      future = fold_reduction(lane, launch.reductions[ordinal]);
      if (future == nullptr) return false;
    } else if (!std::atomic_ref(get_state(future).is_ready).load(std::memory_order_acquire)) {
      if (has_switch(64)) {
        __builtin_prefetch(&get_state(future).value);
        __builtin_prefetch(reinterpret_cast<const char*>(&get_state(future).value) + 24);
      }
      return false;
    }
  }
  ++lane.launch_count;
  if (launch.reductions == nullptr) return true;
  const auto* begin = reinterpret_cast<const std::byte*>(&record);
  const std::byte* first =
      record.predicate_count == 0
          ? begin
          : reinterpret_cast<const detail::PredicateRecord*>(begin)[-1].get_default_result().data();
  lane.record_copy.assign(first, record.get_arguments() + record.argument_size);
  std::byte* copy = lane.record_copy.data() + (begin - first);
  std::memcpy(copy + sizeof record, lane.futures.data(), std::span(lane.futures).size_bytes());
  lane.record = reinterpret_cast<const detail::LaunchRecord*>(copy);
  return true;
}

void ScheduleRunner::finish_fragment(Lane& lane) {
  lane.step_index = lane.wait_index = 0;
  lane.record_index = no_record;
  lane.finished_count.store(lane.finished_count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

bool ScheduleRunner::can_enter_fragment(Lane& lane, const Entry& entry) const {
  const auto is_sufficient = [&](std::uint64_t count) {
    return count + entry.schedule->get_overlap_count() >= lane.finished_count.load(std::memory_order_relaxed);
  };
  if (is_sufficient(lane.common_count.load(std::memory_order_relaxed))) return true;
  const std::uint64_t count = count_finished_fragments();
  if (!is_sufficient(count)) return false;
  lane.common_count.store(count, std::memory_order_release);
  return true;
}

const ScheduleRunner::Entry* ScheduleRunner::find_ready_step(std::size_t lane_index) {
  Lane& lane = lanes_[lane_index];
  const Entry* entry = nullptr;
  while ((entry = find_entry(lane)) != nullptr && entry->schedule->lanes[lane_index].steps.empty())
    finish_fragment(lane);
  if (entry == nullptr) return nullptr;
  const auto& [steps, waits] = entry->schedule->lanes[lane_index];
  const WorkerSchedule::Step& step = steps[lane.step_index];
  if (const std::uint32_t record_index = step.plan->record_index; record_index != lane.record_index) {
    const LaunchInput& launch = entry->launches[record_index];
    // A buffered reduction usually proves that the earlier fragments have finished. Another future arrives after them.
    if (lane.step_index == 0 && launch.reductions == nullptr && !can_enter_fragment(lane, *entry)) return nullptr;
    if (!resolve_record(lane, launch)) return nullptr;
    lane.record_index = record_index;
  }
  if (lane.step_index == 0 && !can_enter_fragment(lane, *entry)) return nullptr;
  if (!are_satisfied(std::span(waits).first(step.wait_end).subspan(lane.wait_index), entry->first_operation))
    return nullptr;
  lane.wait_index = step.wait_end;
  return entry;
}

void ScheduleRunner::run_ready_step(std::size_t lane_index, const Entry& entry, WorkerScratch& scratch) {
  Lane& lane = lanes_[lane_index];
  const std::span steps = entry.schedule->lanes[lane_index].steps;
  const WorkerSchedule::Step& step = steps[lane.step_index];
  const OperationInput input{step.plan, lane.record, entry.position + step.plan->position_offset};
  char* results = step.plan->is_plain ? nullptr : entry.launches[step.plan->record_index].result_memory;
  const bool is_sampled = sampler_ != nullptr && --scratch.sample_countdown == 0;
  const Duration start_time = is_sampled ? sampler_->get_time() : Duration();
  if (step.plan->is_plain) {
    OperationRunner::run_plain_task(input);
  } else {
    if (results != nullptr) prefetch_for_writing(results + step.value_offset);
    runner_.run_task(input, scratch, results != nullptr ? results + step.value_offset : nullptr);
  }
  if (results != nullptr && step.stamp_offset != WorkerSchedule::no_offset) {
    get_result_stamp(results + step.stamp_offset)
        .store(lane.finished_count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
  lane.operation_end.store(entry.first_operation + step.offset + 1, std::memory_order_release);
  if (is_sampled)
    scratch.sample_countdown = sampler_->add_sample(scratch.worker_index, *step.plan, input.position, start_time);
  if (++lane.step_index == steps.size()) finish_fragment(lane);
}

bool ScheduleRunner::run_step(std::size_t lane_index, WorkerScratch& scratch) {
  const Entry* entry = find_ready_step(lane_index);
  if (entry != nullptr) run_ready_step(lane_index, *entry, scratch);
  return entry != nullptr;
}

bool ScheduleRunner::should_delay_issuer_task(const Entry& entry) {
  if (!has_switch(2048 | 4096)) return false;
  const WorkerSchedule::Step& step = entry.schedule->lanes[0].steps[lanes_[0].step_index];
  if (step.launch_end == 0) return false;
  remove_finished_transfers();
  const std::uint64_t launch_end = entry.first_operation + step.launch_end;
  if (transfers_.empty() || transfers_.front().operation >= launch_end) return false;
  const Duration now = get_system_clock().get_time();
  if (std::exchange(delayed_launch_end_, launch_end) != launch_end) delay_end_time_ = now + std::chrono::microseconds(has_switch(2048) ? 20 : 5);
  return now < delay_end_time_;
}

// After an exception the lane stays locked, so the task that has failed does not run again.
std::size_t ScheduleRunner::run_issuer_tasks(std::size_t limit, WorkerScratch& scratch, ProgressThread* progress_thread,
                                             absl::FunctionRef<void()> after_task) {
  const auto count_poll = [this] {
    issuer_poll_count_.store(issuer_poll_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  };
  if (has_switch(32)) return 0;
  count_poll();
  if (is_issuer_lane_locked_.exchange(true, std::memory_order_acquire)) return 0;
  std::size_t count = 0;
  for (const Entry* entry = nullptr; count < limit && (entry = find_ready_step(0)) != nullptr; ++count) {
    if (should_delay_issuer_task(*entry)) break;
    {
      const ProgressThread::Lease lease(progress_thread);
      run_ready_step(0, *entry, scratch);
    }
    after_task();
  }
  count_poll();
  is_issuer_lane_locked_.store(false, std::memory_order_release);
  return count;
}

void ScheduleRunner::check_issuer(std::size_t worker_index) {
  if (!is_substitute(worker_index)) return;
  const std::uint64_t poll_count = issuer_poll_count_.load(std::memory_order_relaxed);
  is_issuer_absent_ = std::exchange(checked_poll_count_, poll_count) == poll_count;
}

bool ScheduleRunner::lock_abandoned_lane() {
  is_issuer_absent_ = has_switch(32) || is_issuer_absent_;
  is_issuer_absent_ = is_issuer_absent_ && issuer_poll_count_.load(std::memory_order_relaxed) == checked_poll_count_;
  return is_issuer_absent_ && find_entry(lanes_[0]) != nullptr &&
         !is_issuer_lane_locked_.load(std::memory_order_relaxed) &&
         !is_issuer_lane_locked_.exchange(true, std::memory_order_acquire);
}

bool ScheduleRunner::has_ready_task(std::size_t worker_index) {
  if (find_ready_step(worker_index) != nullptr) return true;
  if (!is_substitute(worker_index) || !lock_abandoned_lane()) return false;
  const bool is_ready = find_ready_step(0) != nullptr;
  is_issuer_lane_locked_.store(false, std::memory_order_release);
  return is_ready;
}

bool ScheduleRunner::run_tasks(std::size_t worker_index, WorkerScratch& scratch, const std::atomic<bool>& is_stopping) {
  bool has_run = false;
  for (int poll_count = 0; poll_count >= 0 && !is_stopping.load(std::memory_order_relaxed); --poll_count) {
    if (run_step(worker_index, scratch) | (has_switch(32) && is_substitute(worker_index) && run_step(0, scratch))) {
      has_run = true;
      poll_count = max_busy_poll_count;
    } else {
      pause_processor();
    }
  }
  if (!is_substitute(worker_index) || !lock_abandoned_lane()) return has_run;
  while (!is_stopping.load(std::memory_order_relaxed) && run_step(0, scratch)) has_run = true;
  is_issuer_lane_locked_.store(false, std::memory_order_release);
  return has_run;
}

}  // namespace reprise
