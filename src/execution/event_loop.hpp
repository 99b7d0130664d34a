#pragma once

#include <deque>
#include <functional>

#include "execution/issue_limit.hpp"
#include "execution/long_task_limit.hpp"
#include "execution/round_schedule.hpp"
#include "execution/serial_policy.hpp"
#include "execution/unfinished_task_limit.hpp"
#include "messaging/execution_state.hpp"

namespace reprise {

/// What the issuing thread does whenever issuing must block: it runs operations, moves messages and retires operations.
class EventLoop final : public ExecutionState {
 public:
  /// Called about once a millisecond while the loop runs, with the time since the node last ran an operation.
  using TickHandler = std::function<void(Duration now, Duration idle_duration)>;

  EventLoop(const ExecutionOptions& options, Clock& clock, Transport& transport, Messenger& messenger,
            TickHandler on_tick);

  template <class Predicate>
  void run_until(const Predicate& is_done) {
    if (is_done()) return;
    const FloatEnvironmentScope scope;
    begin_loop();
    while (!is_done()) {
      if (!run_batch() && !is_done()) wait_for_event();
    }
  }
  /// Blocks until `operation_count` more operations may be issued.
  void wait_for_window(std::size_t operation_count) {
    const auto has_room = [&](std::uint64_t extra_count) {
      return scheduler_.get_free_count() >= operation_count + extra_count &&
             scheduler_.get_issued_count() + joined_part_count_ - get_retired_part_count() + extra_count <
                 issue_limit_.get_limit() &&
             !has_too_many_unfinished_tasks(extra_count) && !has_too_many_long_tasks();
    };
    if (has_room(0)) return;
    // Long tasks evict the code and the data of issuing from the cache, so it resumes for many fragments at once.
    run_until([&] {
      if (!has_long_tasks() || !scheduler_.has_event()) return has_room(0);
      return has_room(std::min<std::uint64_t>(options_.window_size, issue_limit_.get_limit()) / 16);
    });
  }
  /// Blocks until a further compiled fragment may be added, unless a peer stalls the node.
  void wait_for_fragment_entry() {
    run_until([this] { return scheduler_.can_add_fragment() || is_stalled_by_peer(min_stall_duration); });
  }
  /// With several nodes, call it for each issued operation. The IssueLimit counts each message as an operation, so
  /// joining them does not let issuing run further ahead.
  void count_parts(const Operation& operation) {
    earlier_joined_part_counts_[operation.index & (options_.window_size - 1)] = joined_part_count_;
    if (!operation.plan->is_transfer()) return;
    unfinished_task_limit_.exclude_transfer();
    joined_part_count_ += operation.plan->joined_part_count;
    transfer_phase_end_ = operation.index + transfer_phase_length;
  }
  /// Call it before `plans` are issued.
  void count_long_tasks(std::span<const OperationPlan> plans, bool is_replayed) {
    if (!is_replayed) unfinished_task_limit_.add_tile_counts(plans);
    long_task_limit_.add_operations(plans, scheduler_.get_issued_count(), is_replayed);
  }
  /// Call it before the `operation_count` operations of a fragment are issued.
  void select_serial_execution(std::size_t operation_count, bool is_compiled) {
    if (options_.worker_count == 1) return;
    const bool is_eligible = !is_compiled && !has_long_tasks() && scheduler_.is_drained();
    scheduler_.set_serial(serial_policy_.should_run_serially(is_eligible, operation_count));
  }
  /// Call it right after `count` operations were issued.
  void detect_independent_chains(std::uint64_t count) {
    // It reads arbitrary slots of pending operations, and those of compiled tasks are stale.
    if (!scheduler_.has_compiled_fragments()) unfinished_task_limit_.detect_independent_chains(scheduler_, count);
  }
  /// Blocks while the bytes in flight exceed `ExecutionOptions::window_bytes`.
  void wait_for_memory() {
    run_until([this] { return retained_bytes_ + messenger_.get_backlog_bytes() <= options_.window_bytes; });
  }
  /// Keeps messages and operations moving while the program issues without blocking. Cheap; call it often.
  void make_progress() {
    if (++progress_call_count_ % 16 == 0) service_from_issue();
  }
  /// Runs no task.
  void send_ready_messages() {
    scheduler_.run_transfers();
    messenger_.flush();
    messenger_.poll(Duration::zero());
  }
  /// For another thread, while the program is outside the runtime. Runs no task, and blocks until the next event.
  void serve_peers();
  /// Sends what other nodes may be blocked on, since the program may not call the runtime again for a long time.
  void flush_before_return() { schedule_.has_slack() ? messenger_.flush_immediate_frames() : messenger_.flush(); }

  /// From now until end_release(), `position` counts as unfinished.
  void begin_release(std::uint64_t position) { releasing_position_ = position; }
  void end_release() { releasing_position_ = no_position; }

  void block_until(absl::FunctionRef<bool()> is_done) override { run_until(is_done); }
  void call_when_retired(std::function<void()> callback, std::size_t bytes) override;
  std::uint64_t get_oldest_position() override {
    return std::min(releasing_position_, scheduler_.get_oldest_position());
  }
  std::optional<Round> find_current_round() override { return schedule_.find_current_round(); }

  /// Whether the oldest pending operation is a task whose result is visible, and which is therefore about to finish.
  bool is_oldest_task_finishing() {
    if (scheduler_.is_drained() || scheduler_.is_running_fragments()) return false;
    const Operation& oldest = scheduler_.get_operation(scheduler_.get_first_pending());
    return oldest.plan->kind == OperationKind::task && runner_.has_delivered_result(oldest.position);
  }

  Scheduler& get_scheduler() { return scheduler_; }
  RoundSchedule& get_schedule() { return schedule_; }
  /// Shorter tasks run in program order: ordering them would cost more than it gains.
  [[nodiscard]] bool has_long_tasks() const { return task_duration_ >= std::chrono::microseconds(10); }
  /// Since construction: the time for which a worker had nothing to run, as the mean over the workers.
  [[nodiscard]] Duration get_idle_time() const {
    return (idle_time_ + scheduler_.get_total_idle_time()) / options_.worker_count;
  }
  /// Since construction: the time that the issuing thread has spent in the loop, and so not issuing.
  [[nodiscard]] Duration get_loop_time() const { return idle_time_ + run_time_; }

 private:
  /// A node counts as exchanging data for this many operations after a transfer.
  static constexpr std::uint64_t transfer_phase_length = 1024;
  static constexpr Duration min_stall_duration = std::chrono::seconds(1), max_stall_duration = std::chrono::seconds(20);

  struct Retention {
    std::uint64_t operation_limit;
    std::size_t bytes;
    std::function<void()> callback;
  };

  [[nodiscard]] std::uint64_t get_retired_part_count() const {
    const std::uint64_t index = scheduler_.get_first_pending();
    if (joined_part_count_ == 0) return index;
    return index + (scheduler_.is_drained() ? joined_part_count_
                                            : earlier_joined_part_counts_[index & (options_.window_size - 1)]);
  }
  /// Whether the node has had nothing to run for `duration`. The peer's program may be waiting outside the runtime for
  /// this one to reach a later call, so the limits that only shorten a stop must then yield.
  bool is_stalled_by_peer(Duration duration) {
    if (idle_time_ - progress_idle_time_ < duration) return false;
    if (scheduler_.is_running_fragments()) return options_.layout.node_count > 1;
    if (scheduler_.has_event() || scheduler_.is_drained()) return false;
    const Operation& oldest = scheduler_.get_operation(scheduler_.get_first_pending());
    return oldest.plan->is_transfer() || oldest.gate_count != 0;
  }
  bool has_too_many_unfinished_tasks(std::uint64_t extra_count) {
    // The tasks of one large tile can run consecutively only if most of a step has been issued.
    is_waiting_for_any_task_ = !scheduler_.is_ordered_by_tile() &&
                               unfinished_task_limit_.is_reached(scheduler_, extra_count) &&
                               !is_stalled_by_peer(min_stall_duration);
    return is_waiting_for_any_task_;
  }
  LongTaskLimit::Excess measure_long_tasks() {
    const LongTaskLimit::Excess excess = long_task_limit_.measure_excess(scheduler_.get_first_pending());
    if (excess.task_count == 0 || !is_stalled_by_peer(Duration::zero()) || scheduler_.has_compiled_fragments())
      return excess;
    // The peer may be in the same state, and need a task that this node has yet to issue.
    long_task_limit_.exclude_finished_tasks(
        [this](std::uint64_t index) { return scheduler_.get_operation(index).is_finished(); });
    return long_task_limit_.measure_excess(scheduler_.get_first_pending());
  }
  /// While no task is ready for a worker, further ones may be independent. A send is issued after the tasks that
  /// precede its consumer, so nodes that exchange data would run one after another with very few operations in flight.
  bool has_too_many_long_tasks() {
    const auto [task_count, max_task_cost, may_delay_stop] = measure_long_tasks();
    if (task_count < 4 * std::uint64_t{options_.worker_count}) return false;
    if (task_count >= issue_limit_.get_min_limit()) return true;
    if (may_delay_stop && task_count >= 2 * unfinished_task_limit_.get_tiles_per_node() &&
        !is_stalled_by_peer(std::clamp(4 * max_task_cost, min_stall_duration, max_stall_duration)))
      return true;
    const std::uint64_t issued_count = scheduler_.get_issued_count();
    const bool needs_more_transfers = issued_count < transfer_phase_end_ &&
                                      issued_count - scheduler_.get_first_pending() < issue_limit_.get_min_limit();
    return scheduler_.has_event() && !needs_more_transfers && !is_stalled_by_peer(min_stall_duration);
  }
  /// Returns whether other workers had posted results.
  bool retire_operations();
  void begin_loop();
  /// Runs one batch of operations, and returns their number.
  std::size_t run_operations();
  /// Returns false if the thread has nothing to do until the next event.
  bool run_batch();
  void wait_for_event();
  void spin_for_event();
  /// Reads the clock at the end of a wait.
  void count_idle_time();
  /// On another thread, while the issuing thread runs a task.
  void serve_network(bool may_block);
  /// Sends all frames, and blocks for at most `timeout` unless a transfer or a result is ready.
  void poll_from_other_thread(Duration timeout);
  /// Polls the sockets too if `full_poll_interval` has passed since that was last done.
  bool poll_without_blocking(Duration full_poll_interval);
  void poll_between_batches();
  /// Sends the frames that no further send of their round will join, and those that `frame_interval_` allows.
  void flush_complete_frames();
  void service_from_issue();
  void handle_tick(Duration idle_duration);

  ExecutionOptions options_;
  Clock& clock_;
  Messenger& messenger_;
  TickHandler on_tick_;

  std::deque<Retention> retentions_;
  std::size_t retained_bytes_ = 0;
  std::uint64_t releasing_position_ = no_position;

  std::size_t batch_size_ = 1;
  bool is_loop_start_ = false;
  std::uint64_t progress_call_count_ = 0;
  Duration now_{};  ///< When the clock was last read.
  Duration last_run_time_{};
  Duration last_frame_time_{};
  Duration last_full_poll_time_{};
  Duration counted_time_{};  ///< The loop's time until then is in `run_time_` or `idle_time_`.
  Duration run_time_{};
  Duration idle_time_{};
  Duration progress_idle_time_{};  ///< `idle_time_` when an operation last ran or was retired.
  Duration next_tick_time_{};

  SpinPolicy spin_policy_{options_.may_spin};
  WaitHistory waits_;
  SerialPolicy serial_policy_;
  Duration next_poll_time_{};
  /// A frame is held only if the previous one to its peer left less than this ago. Set if the node has several workers
  /// and a high latency: the other cores then absorb the cost of more frames, and the peer starts sooner.
  std::optional<Duration> frame_interval_;
  Duration next_round_trip_measurement_time_{};
  std::uint64_t reduction_message_count_ = 0;                                              ///< At the last measurement.
  std::vector<Duration> flush_times_ = std::vector<Duration>(options_.layout.node_count);  ///< By peer.
  Duration task_duration_{};                                                               ///< A moving average.

  std::uint64_t joined_part_count_ = 0;
  /// For each operation in the window, `joined_part_count_` before it was issued.
  std::vector<std::uint64_t> earlier_joined_part_counts_ = std::vector<std::uint64_t>(options_.window_size);
  IssueLimit issue_limit_{options_.worker_count, now_, options_.initial_position};
  LongTaskLimit long_task_limit_;
  UnfinishedTaskLimit unfinished_task_limit_{options_};
  bool is_waiting_for_any_task_ = false;
  std::uint64_t transfer_phase_end_ = 0;

  OperationRunner runner_;
  Scheduler scheduler_;  ///< After the memory that its workers use, so that they stop before that is freed.
  RoundSchedule schedule_{scheduler_, messenger_, options_};
};

}  // namespace reprise
