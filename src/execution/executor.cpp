#include "execution/executor.hpp"

#include <fmt/format.h>

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t arena_block_bytes = std::size_t{32} << 10;
constexpr std::size_t max_batch_size = 64;
/// The clock is read once for each batch of operations, whose size adapts to take about this long.
constexpr Duration batch_duration = 4us;
constexpr Duration max_spin_duration = 1ms;
constexpr Duration tick_interval = 1ms;
/// How long issuing may keep a node's only worker from running tasks.
constexpr Duration max_issue_duration = 20ms;
constexpr Duration max_sleep_duration = 100ms;

}  // namespace

Executor::Executor(const ExecutionOptions& options, detail::IssueState& state, std::size_t max_record_count,
                   Clock& clock, Transport& transport, Messenger& messenger, TickHandler on_tick)
    : options_(options),
      state_(state),
      clock_(clock),
      messenger_(messenger),
      on_tick_(std::move(on_tick)),
      records_(max_record_count),
      now_(clock.get_time()),
      last_run_time_(now_),
      runner_(options, messenger, [this] { scheduler_.notify_issuer(); }),
      scheduler_(options, runner_, [&transport] { transport.wake(); }) {
  state_.record_cursor = records_.data();
}

void Executor::grow_arena(std::size_t size) {
  if (arena_block_) full_arena_blocks_.push_back({0, arena_block_bytes_, [block = std::move(arena_block_)] {}});
  arena_block_bytes_ = std::max(size, arena_block_bytes);
  arena_block_.reset(new std::byte[arena_block_bytes_]);
  state_.arena_cursor = arena_block_.get();
  state_.arena_end = state_.arena_cursor + arena_block_bytes_;
}

void Executor::hold_futures(const detail::LaunchRecord& record) {
  if (record.result != nullptr) held_futures_.emplace_back(get_state(record.result));
  for (detail::FutureHeader* future : record.get_futures()) held_futures_.emplace_back(get_state(future));
}

void Executor::retire_records() {
  state_.record_cursor = records_.data();
  for (Retention& block : full_arena_blocks_) call_when_retired(std::move(block.callback), block.bytes);
  full_arena_blocks_.clear();
  if (!held_futures_.empty()) call_when_retired([futures = std::exchange(held_futures_, {})] {});
}

void Executor::call_when_retired(std::function<void()> callback, std::size_t bytes) {
  if (is_drained() && retentions_.empty()) {
    if (callback) callback();
    return;
  }
  retained_bytes_ += bytes;
  retentions_.push_back({get_issued_count(), bytes, std::move(callback)});
}

void Executor::wait_for_memory() {
  run_until([this] { return retained_bytes_ + messenger_.get_backlog_bytes() <= options_.window_bytes; });
}

std::span<const std::uint32_t> Executor::link_entry_uses(std::span<const std::uint32_t> distances,
                                                         std::span<const ResourceUse> uses) {
  entry_distances_.clear();
  const std::uint64_t index = get_issued_count();
  for (const ResourceUse& use : uses) {
    use.resource->history.find_conflicts(use.elements, use.is_write, get_first_pending(),
                                         [&](std::uint64_t predecessor) {
                                           entry_distances_.push_back(static_cast<std::uint32_t>(index - predecessor));
                                         });
  }
  if (entry_distances_.empty()) return distances;
  const std::size_t count = distances.size() + entry_distances_.size();
  auto* merged =
      reinterpret_cast<std::uint32_t*>(state_.allocate(detail::round_up_to_words(count * sizeof(std::uint32_t))));
  std::uint32_t* cursor = merged;
  for (const std::uint32_t distance : distances) *cursor++ = distance;
  for (const std::uint32_t distance : entry_distances_) *cursor++ = distance;
  std::sort(merged, cursor);
  return {merged, count};
}

void Executor::release(const Release& release, std::uint64_t position) {
  const std::span<const OperationPlan> plans = release.recording->operations;

  const bool is_depth_first = has_long_tasks();
  scheduler_.set_depth_first(is_depth_first);
  for (std::size_t begin = 0; begin < plans.size();) {
    const std::size_t end = std::min<std::size_t>(plans.size(), begin + std::max(options_.window_size / 8, 1U));
    run_until([&] {
      return scheduler_.get_free_count() >= end - begin &&
             get_issued_count() - get_first_pending() < issue_limit_.get_limit();
    });
    for (; begin < end; ++begin) {
      const OperationPlan& plan = plans[begin];
      std::span<const std::uint32_t> distances = release.links->get_distances(release.link_offset + begin);
      if (const auto uses = release.links->get_entry_uses(release.link_offset + begin); !uses.empty()) {
        distances = link_entry_uses(distances, uses);
      }
      const detail::LaunchRecord* record = records_[plan.record_index];
      Operation& operation = scheduler_.add_operation({&plan, record, position + plan.position_offset}, distances);
      if (options_.profiler != nullptr) [[unlikely]] {
        options_.profiler->record_issue(operation.index, plan, record, operation.position, distances);
      }
      if (plan.is_plain && record->future_count == 0 && !is_depth_first) [[likely]] {
        scheduler_.enqueue(operation, plan.worker);
      } else {
        gate_operation(operation);
      }
    }
    scheduler_.publish();
  }
  releasing_position_ = ~std::uint64_t{0};
  has_stale_ranks_ = true;
  if (release.recording->transfer_bytes != 0) call_when_retired(nullptr, release.recording->transfer_bytes);
}

/// Holds the operation back until its message or its futures have arrived.
void Executor::gate_operation(Operation& operation) {
  const OperationPlan& plan = *operation.plan;
  const std::uint64_t index = operation.index;
  operation.gate_count = 1;
  if (plan.kind == OperationKind::task) {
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
    if (operation.gate_count == 1 && !scheduler_.is_depth_first()) {
      scheduler_.enqueue(operation, plan.worker);
      return;
    }
  } else if (plan.kind == OperationKind::send) {
    ++send_counts_[plan.peer];
  } else if (plan.kind == OperationKind::receive || plan.kind == OperationKind::fold) {
    ++operation.gate_count;
    messenger_.expect(plan.peer, {operation.position, plan.tag}, [this, index](std::string payload) {
      const Operation& receiver = scheduler_.get_operation(index);
      const std::size_t trailer_bytes = receiver.plan->kind == OperationKind::fold ? sizeof(FloatEnvironment) : 0;
      if (payload.size() != receiver.plan->slice->byte_count + trailer_bytes) {
        throw_divergence(options_.layout.node_index, receiver.plan->peer, receiver.position);
      }
      scheduler_.get_message(index) = std::move(payload);
      open_gate(index);
    });
  }
  open_gate(index);
}

void Executor::open_gate(std::uint64_t index) {
  if (options_.profiler != nullptr) options_.profiler->record_gate(index);
  Operation& operation = scheduler_.get_operation(index);
  if (--operation.gate_count == 0) scheduler_.activate(operation);
}

std::uint64_t Executor::get_oldest_position() {
  return std::min(releasing_position_, scheduler_.get_oldest_position());
}

bool Executor::retire() {
  scheduler_.rethrow_failure();
  scheduler_.retire_operations();
  const bool has_results = runner_.has_posted_results();
  if (has_results) runner_.deliver_posted_results();
  while (!retentions_.empty() && retentions_.front().operation_limit <= get_first_pending()) {
    const Retention retention = std::move(retentions_.front());
    retentions_.pop_front();
    retained_bytes_ -= retention.bytes;
    if (retention.callback) retention.callback();
  }
  return has_results;
}

void Executor::begin_loop() {
  if (options_.worker_count > 1) retire();
  is_loop_start_ = true;
  counted_time_ = clock_.get_time();
}

bool Executor::run_batch() {
  if (has_stale_ranks_ && options_.layout.node_count > 1) update_ranks();
  const std::uint64_t first_pending = get_first_pending();
  const std::size_t count = scheduler_.run_operations(batch_size_);
  const bool has_results = retire();
  const Duration previous = std::exchange(now_, clock_.get_time());
  const bool has_progress = count != 0 || has_results || get_first_pending() != first_pending;
  (has_progress ? run_time_ : idle_time_) += now_ - std::exchange(counted_time_, now_);
  if (count != 0 && !is_loop_start_) {
    const Duration sample = std::min(now_ - previous, std::max<Duration>(1ms, 8 * task_duration_));
    task_duration_ += (sample / static_cast<int>(count) - task_duration_) / 32;
  }
  if (std::exchange(is_loop_start_, false) || has_progress) last_run_time_ = now_;
  if (now_ - previous > 4 * batch_duration) {
    batch_size_ = std::max<std::size_t>(1, batch_size_ * batch_duration / (now_ - previous));
  } else if (count >= batch_size_ && now_ - previous < batch_duration) {
    batch_size_ = std::min(max_batch_size, 2 * batch_size_);
  }
  if (has_progress) {
    flush_if_due(false);
    poll_if_due();
  }
  if (now_ < next_tick_time_) return has_progress;
  tick(now_ - last_run_time_);
  return true;  // The handler may have made an operation ready.
}

void Executor::update_ranks() {
  is_ranked_ = has_long_tasks();
  if (!is_ranked_ || !ranking_.is_due(now_)) return;
  // Operations far ahead do not change the order of the next ones, so they can wait until they are a third of all.
  const std::uint64_t unranked_count = get_issued_count() - ranked_count_;
  if (3 * unranked_count < get_issued_count() - get_first_pending() && critical_path_.has_slack()) return;
  ranked_count_ = get_issued_count();
  const Duration start = clock_.get_time();
  critical_path_.rank_operations(awaited_position_);
  has_stale_ranks_ = false;
  ranking_.record(start, now_ = clock_.get_time());
}

void Executor::poll_if_due() {
  if (options_.layout.node_count == 1 || !poll_.is_due(now_)) return;
  const bool has_frames = messenger_.poll(Duration::zero());
  const Duration start = std::exchange(now_, clock_.get_time());
  // Frames cost the same whenever they are read, so only an empty poll measures the overhead.
  if (has_frames) {
    poll_.end_time = now_;
  } else {
    poll_.record(start, now_);
  }
}

Duration Executor::flush_if_due(bool is_idle) {
  if (messenger_.get_pending_frame_count() == 0) return max_sleep_duration;
  if (is_ranked_ && has_long_tasks()) return flush_policy_.flush_by_rank(now_, task_duration_, is_idle);
  flush_policy_.flush_by_time(now_, is_idle);
  return max_sleep_duration;
}

void Executor::wait_for_event() {
  const Duration timeout = flush_if_due(true);
  if (scheduler_.get_spin_policy().should_spin() && now_ - last_run_time_ < max_spin_duration) {
    if (options_.layout.node_count > 1) messenger_.poll(Duration::zero());
    return;
  }
  if (!scheduler_.announce_sleep()) return;
  const bool has_frames = messenger_.poll(runner_.has_posted_results() ? Duration::zero() : timeout);
  scheduler_.announce_wakeup();
  now_ = clock_.get_time();
  idle_time_ += now_ - std::exchange(counted_time_, now_);
  // The checkpoint service also ends a poll.
  if (!has_frames) tick(now_ - last_run_time_);
}

void Executor::service_from_issue() {
  now_ = clock_.get_time();
  retire();
  flush_if_due(false);
  poll_if_due();
  if (now_ >= next_tick_time_) tick(Duration::zero());
  // Issuing far ahead is no more urgent than any other work with slack.
  const auto has_critical_task = [this] {
    return critical_path_.has_slack() && scheduler_.get_highest_ready_rank() >= critical_path_.get_highest_send_rank();
  };
  if (is_ranked_ && options_.worker_count == 1 && has_critical_task()) {
    begin_loop();
    while (run_batch() && has_critical_task()) {
    }
  }
  if (options_.worker_count == 1 && now_ - last_run_time_ > max_issue_duration) {
    begin_loop();
    while (run_batch()) {
    }
    messenger_.flush();
  }
}

void Executor::tick(Duration idle_duration) {
  next_tick_time_ = now_ + tick_interval;
  scheduler_.get_spin_policy().update(now_);
  issue_limit_.update(now_, get_first_pending());
  on_tick_(now_, idle_duration);
}

}  // namespace reprise
