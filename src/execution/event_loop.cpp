#include "execution/event_loop.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_batch_size = 64;
/// The clock is read once for each batch of operations, whose size adapts to take about this long.
constexpr Duration batch_duration = 4us;
/// Outlasts a peer's preemption. The kernel tends to wake a sleeping node on the core of the node that wakes it, where
/// the two then delay each other and make further nodes sleep.
constexpr Duration max_spin_duration = 50ms;
/// After this, a spinning thread lets background threads and processes use its core.
constexpr Duration yield_delay = 50us;
/// The clock is read once for this many polls of shared memory.
constexpr int spin_poll_count = 32;
/// While all peers use shared memory, the sockets are polled only this often.
constexpr Duration idle_full_poll_interval = 250us, busy_full_poll_interval = 2ms;
/// A node that has ready operations polls the sockets of its peers this often: about 16 times the system call's cost.
constexpr Duration busy_socket_poll_interval = 16us;
/// How long an idle node waits for a peer to read a large payload, before it copies the rest.
constexpr Duration max_borrow_duration = 4ms;
constexpr Duration tick_interval = 1ms;
constexpr Duration round_trip_measurement_interval = 250ms;
/// How long issuing may keep a node's only worker from running tasks.
constexpr Duration max_issue_duration = 20ms;
constexpr Duration max_sleep_duration = 100ms;

}  // namespace

EventLoop::EventLoop(const ExecutionOptions& options, Clock& clock, Transport& transport, Messenger& messenger,
                     TickHandler on_tick)
    : options_(options),
      clock_(clock),
      messenger_(messenger),
      on_tick_(std::move(on_tick)),
      now_(clock.get_time()),
      last_run_time_(now_),
      runner_(options, messenger, [this] { scheduler_.notify_issuer(); }),
      scheduler_(
          options, runner_, messenger, [&transport] { transport.wake(); },
          [this](bool may_block) { serve_network(may_block); }) {}

void EventLoop::call_when_retired(std::function<void()> callback, std::size_t bytes) {
  if (scheduler_.is_drained() && retentions_.empty()) {
    if (callback) callback();
    return;
  }
  retained_bytes_ += bytes;
  retentions_.push_back({scheduler_.get_issued_count(), bytes, std::move(callback)});
}

bool EventLoop::retire_operations() {
  scheduler_.rethrow_failure();
  scheduler_.retire_operations();
  const bool has_results = runner_.has_posted_results();
  if (has_results) runner_.deliver_posted_results();
  while (!retentions_.empty() && retentions_.front().operation_limit <= scheduler_.get_first_pending()) {
    const Retention retention = std::move(retentions_.front());
    retentions_.pop_front();
    retained_bytes_ -= retention.bytes;
    if (retention.callback) retention.callback();
  }
  return has_results;
}

void EventLoop::begin_loop() {
  if (options_.worker_count > 1) retire_operations();
  is_loop_start_ = true;
  counted_time_ = clock_.get_time();
}

bool EventLoop::run_batch() {
  if (schedule_.take_order_change() && has_long_tasks()) scheduler_.reorder_tasks();
  const std::uint64_t first_pending = scheduler_.get_first_pending();
  const std::size_t count = scheduler_.run_operations(batch_size_);
  const bool is_out_of_work = count < batch_size_;
  const bool has_results = retire_operations();
  const Duration previous = std::exchange(now_, clock_.get_time());
  const bool has_progress = count != 0 || has_results || scheduler_.get_first_pending() != first_pending;
  (has_progress ? run_time_ : idle_time_) += now_ - std::exchange(counted_time_, now_);
  if (has_progress) progress_idle_time_ = idle_time_;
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
  const bool may_have_work = has_progress && (!is_out_of_work || has_results);
  if (has_progress) flush_complete_frames();
  if (may_have_work) poll_between_batches();
  if (now_ < next_tick_time_) return may_have_work;
  handle_tick(now_ - last_run_time_);
  return true;  // The handler may have made an operation ready.
}

bool EventLoop::poll_without_blocking(Duration full_poll_interval) {
  const bool is_full = now_ - last_full_poll_time_ >= full_poll_interval;
  if (is_full) last_full_poll_time_ = now_;
  const bool has_frames = is_full ? messenger_.poll(Duration::zero()) : messenger_.poll_quickly();
  if (has_frames) last_frame_time_ = now_;
  return has_frames;
}

void EventLoop::poll_between_batches() {
  if (options_.layout.node_count == 1 || now_ < next_poll_time_) return;
  if (poll_without_blocking(busy_full_poll_interval) || messenger_.needs_socket_polls()) now_ = clock_.get_time();
  if (messenger_.needs_socket_polls()) next_poll_time_ = now_ + busy_socket_poll_interval;
}

void EventLoop::flush_complete_frames() {
  // The rounds do not know that a send may wait for a compiled fragment, which may need the peer's answer to the frame.
  const bool has_sent = messenger_.get_outbox().flush_if([this](const PendingFrame& frame) {
    const bool is_due =
        frame.deadline.is_immediate() || scheduler_.has_compiled_fragments() || experiment::has(16) ||
        (frame_interval_ && !experiment::has(8) && now_ - flush_times_[frame.peer] >= *frame_interval_) ||
        !schedule_.should_hold(frame);
    if (is_due && frame_interval_) flush_times_[frame.peer] = now_;
    return is_due;
  });
  // As a part of the next batch, the system calls would make it shrink to one operation, and so to one frame for each.
  if (has_sent && messenger_.needs_socket_polls()) now_ = clock_.get_time();
}

void EventLoop::count_idle_time() {
  now_ = clock_.get_time();
  idle_time_ += now_ - std::exchange(counted_time_, now_);
}

void EventLoop::spin_for_event() {
  const bool is_distributed = options_.layout.node_count > 1;
  for (int count = 0; count < spin_poll_count; ++count) {
    const bool has_frames = is_distributed && poll_without_blocking(idle_full_poll_interval);
    if (is_distributed && messenger_.needs_socket_polls()) return count_idle_time();
    if (has_frames) return;
    if ((count == 0 || options_.worker_count > 1) && (scheduler_.has_event() || runner_.has_posted_results())) return;
  }
}

void EventLoop::serve_network(bool may_block) {
  retire_operations();
  scheduler_.run_transfers();
  if (!may_block) {
    const Duration batch_start_time = std::exchange(now_, clock_.get_time());
    flush_complete_frames();
    poll_without_blocking(busy_full_poll_interval);
    now_ = batch_start_time;
    return;
  }
  // No lane of a compiled fragment wakes this thread.
  poll_from_other_thread(scheduler_.is_running_fragments() ? tick_interval : max_sleep_duration);
}

void EventLoop::poll_from_other_thread(Duration timeout) {
  messenger_.flush();
  const bool can_sleep = scheduler_.announce_progress_sleep() && !runner_.has_posted_results();
  messenger_.poll(can_sleep ? timeout : Duration::zero());
  scheduler_.announce_wakeup();
}

void EventLoop::serve_peers() {
  do {
    retire_operations();
  } while (scheduler_.run_transfers() != 0);
  const bool has_workers = options_.worker_count > 1;
  if (has_workers) scheduler_.hand_over_work();
  // A worker does not wake this thread for a fence, which needs only its operations to be retired.
  poll_from_other_thread(has_workers && !scheduler_.is_drained() ? tick_interval : max_sleep_duration);
}

void EventLoop::wait_for_event() {
  flush_complete_frames();
  // Another worker wakes this thread only when it finishes the oldest operation.
  Duration timeout = is_waiting_for_any_task_ && options_.worker_count > 1 ? tick_interval : max_sleep_duration;
  const Duration idle_start_time = experiment::has(256) ? last_run_time_ : std::max(last_run_time_, last_frame_time_);
  const Duration idle_duration = now_ - idle_start_time;
  waits_.record_wait(idle_start_time, now_);
  // The hops of a reduction between machines can take milliseconds each, and every wake-up would add to them.
  const bool is_mostly_idle = waits_.is_mostly_idle(idle_start_time) && !messenger_.needs_socket_polls();
  if (idle_duration < (is_mostly_idle ? yield_delay : max_spin_duration) && spin_policy_.should_spin(now_) &&
      !experiment::has(2)) {
    if (idle_duration > yield_delay) scheduler_.yield_cpu();
    return spin_for_event();
  }
  if (Outbox& outbox = messenger_.get_outbox(); outbox.has_borrowed_payloads()) {
    if (idle_duration >= max_borrow_duration) outbox.copy_borrowed_payloads();
    timeout = std::min(timeout, max_borrow_duration);
  }
  if (experiment::has(4)) scheduler_.hand_over_work();
  if (!scheduler_.announce_sleep()) return;
  const bool has_frames = messenger_.poll(runner_.has_posted_results() ? Duration::zero() : timeout);
  scheduler_.announce_wakeup();
  count_idle_time();
  waits_.record_wait(idle_start_time, now_);
  // The checkpoint service also ends a poll.
  if (!has_frames) handle_tick(now_ - last_run_time_);
}

void EventLoop::service_from_issue() {
  now_ = clock_.get_time();
  if (options_.worker_count > 1) scheduler_.run_transfers();
  retire_operations();
  flush_complete_frames();
  poll_between_batches();
  if (now_ >= next_tick_time_) handle_tick(Duration::zero());
  if (options_.worker_count == 1 && now_ - last_run_time_ > max_issue_duration) {
    const FloatEnvironmentScope scope;
    begin_loop();
    while (run_batch()) {
    }
    messenger_.flush();
  }
}

void EventLoop::handle_tick(Duration idle_duration) {
  next_tick_time_ = now_ + tick_interval;
  if (options_.worker_count > 1 && now_ >= next_round_trip_measurement_time_) {
    next_round_trip_measurement_time_ = now_ + round_trip_measurement_interval;
    frame_interval_ = messenger_.measure_high_round_trip_time();
    scheduler_.set_stealing_by_round(frame_interval_.has_value());
  }
  // To move the state of the messages to another core and back takes longer than a short task.
  scheduler_.set_serving_by_workers(options_.worker_count > 1 && options_.layout.node_count > 1 && options_.may_spin &&
                                    has_long_tasks());
  if (scheduler_.is_ordered_by_tile()) issue_limit_.allow_full_duration();
  issue_limit_.update(now_, get_retired_part_count());
  const std::uint64_t first_pending = scheduler_.get_first_pending();
  const OperationPlan* oldest = scheduler_.is_drained() ? nullptr : scheduler_.get_operation(first_pending).plan;
  {
    static Duration previous = now_;
    const int kind =
        scheduler_.has_work()                                                                                      ? 3
        : oldest == nullptr || (!oldest->is_transfer() && scheduler_.get_operation(first_pending).gate_count != 0) ? 1
        : oldest->is_transfer()                                                                                    ? 0
                                                                                                                   : 2;
    experiment::wait_ns[kind] += (now_ - std::exchange(previous, now_)).count();
    if (oldest != nullptr)
      experiment::position = scheduler_.get_oldest_position();
    else if (experiment::position == 0)
      experiment::position = 1;
  }
  long_task_limit_.update(get_loop_time(), first_pending,
                          oldest != nullptr && oldest->kind == OperationKind::task ? oldest->task : nullptr);
  on_tick_(now_, idle_duration);
}

}  // namespace reprise
