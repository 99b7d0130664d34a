#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "execution/critical_path.hpp"
#include "execution/flush_policy.hpp"
#include "execution/issue_limit.hpp"
#include "execution/scheduler.hpp"
#include "messaging/messenger.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// The issuing thread's event loop. It releases recordings as operations, and whenever issuing must block, it runs
/// operations and moves messages.
class Executor {
 public:
  /// Called about once a millisecond while the loop runs, with the time since the node last ran an operation.
  using TickHandler = std::function<void(Duration now, Duration idle_duration)>;

  Executor(const ExecutionOptions& options, detail::IssueState& state, std::size_t max_record_count, Clock& clock,
           Transport& transport, Messenger& messenger, TickHandler on_tick);

  // The launch records of the unreleased fragment.
  void grow_arena(std::size_t size);
  void hold_futures(const detail::LaunchRecord& record);
  /// Frees the records once all operations issued so far have finished.
  void retire_records();

  /// Blocks while the bytes in flight exceed the window.
  void wait_for_memory();
  /// From now until release() returns, `position` counts as unfinished.
  void begin_release(std::uint64_t position) { releasing_position_ = position; }
  /// Issues the operations of a fragment that starts at `position`. Blocks while the window is full.
  void release(const Release& release, std::uint64_t position);
  /// Calls `callback` once all operations issued so far have finished. Until then, `bytes` count against the window.
  void call_when_retired(std::function<void()> callback, std::size_t bytes = 0);
  void retain(std::shared_ptr<void> memory) {
    call_when_retired([memory = std::move(memory)] {});
  }

  template <class Predicate>
  void run_until(const Predicate& is_done) {
    if (is_done()) return;
    begin_loop();
    while (!is_done()) {
      if (!run_batch() && !is_done()) wait_for_event();
    }
  }
  /// Tells the scheduler which future the program is blocked on.
  void set_awaited_future(std::optional<std::uint64_t> position) {
    awaited_position_ = position;
    has_stale_ranks_ = has_stale_ranks_ || position;
  }
  /// Sends what other nodes may be blocked on, since the program may not call the runtime again for a long time.
  void flush_before_return() {
    messenger_.flush(is_ranked_ && critical_path_.has_slack() ? Urgency::urgent : Urgency::none);
  }
  /// Keeps messages and operations moving while the program issues without blocking. Cheap; call it often.
  void make_progress() {
    if (++progress_call_count_ % 16 == 0) service_from_issue();
  }

  /// Of the message that brings `future` to a node which does not pass it on.
  [[nodiscard]] Priority get_priority(const FutureState& future) const {
    const std::int32_t rank = critical_path_.get_future_rank(future.position);
    return rank == 0 || !future.is_used ? Priority{} : Priority{Urgency::ranked, rank, future.first_use_position};
  }
  /// The number of sends that were issued for each node since the last call.
  std::vector<std::uint64_t> take_send_counts() {
    return std::exchange(send_counts_, std::vector<std::uint64_t>(send_counts_.size()));
  }

  [[nodiscard]] std::uint64_t get_issued_count() const { return scheduler_.get_issued_count(); }
  [[nodiscard]] std::uint64_t get_first_pending() const { return scheduler_.get_first_pending(); }
  [[nodiscard]] bool is_drained() const { return get_first_pending() == get_issued_count(); }
  /// The position of the oldest operation that is unfinished or still being released, or the largest value.
  std::uint64_t get_oldest_position();
  /// Since construction: the time for which a worker had nothing to run, as the mean over the workers.
  [[nodiscard]] Duration get_idle_time() const {
    return (idle_time_ + scheduler_.get_total_idle_time()) / options_.worker_count;
  }
  /// Since construction: the time that the issuing thread has spent in the loop, and so not issuing.
  [[nodiscard]] Duration get_loop_time() const { return idle_time_ + run_time_; }
  void stop() { scheduler_.stop(); }

 private:
  struct Retention {
    std::uint64_t operation_limit;
    std::size_t bytes;
    std::function<void()> callback;
  };

  std::span<const std::uint32_t> link_entry_uses(std::span<const std::uint32_t> distances,
                                                 std::span<const ResourceUse> uses);
  void gate_operation(Operation& operation);
  void open_gate(std::uint64_t index);
  /// Returns whether other workers had posted results.
  bool retire();
  void begin_loop();
  /// Returns false if the thread has nothing to do until the next event.
  bool run_batch();
  void wait_for_event();
  void update_ranks();
  void poll_if_due();
  /// Flushes unless waiting is likely to save messages at no cost. Returns how much longer messages may be held.
  Duration flush_if_due(bool is_idle);
  void service_from_issue();
  void tick(Duration idle_duration);
  /// Shorter tasks run in program order: ordering them would cost more than it gains.
  [[nodiscard]] bool has_long_tasks() const { return task_duration_ >= std::chrono::microseconds(10); }

  ExecutionOptions options_;
  detail::IssueState& state_;
  Clock& clock_;
  Messenger& messenger_;
  TickHandler on_tick_;

  std::vector<detail::LaunchRecord*> records_;
  std::vector<FutureReference> held_futures_;
  std::shared_ptr<std::byte[]> arena_block_;  // NOLINT(modernize-avoid-c-arrays)
  std::size_t arena_block_bytes_ = 0;
  std::vector<Retention> full_arena_blocks_;
  std::vector<std::uint32_t> entry_distances_;
  std::vector<std::uint64_t> send_counts_ = std::vector<std::uint64_t>(options_.layout.node_count);
  std::deque<Retention> retentions_;
  std::size_t retained_bytes_ = 0;
  std::uint64_t releasing_position_ = ~std::uint64_t{0};

  std::size_t batch_size_ = 1;
  bool is_loop_start_ = false;
  std::uint64_t progress_call_count_ = 0;
  Duration now_{};  ///< When the clock was last read.
  Duration last_run_time_{};
  Duration counted_time_{};  ///< The loop's time until then is in `run_time_` or `idle_time_`.
  Duration run_time_{};
  Duration idle_time_{};

  PacedAction poll_{16};
  PacedAction ranking_{200};
  Duration task_duration_{};  ///< A moving average.
  bool is_ranked_ = false;
  bool has_stale_ranks_ = false;
  std::uint64_t ranked_count_ = 0;  ///< Operations that had been issued at the last ranking.
  std::optional<std::uint64_t> awaited_position_;
  Duration next_tick_time_{};

  IssueLimit issue_limit_{options_.worker_count, now_, options_.initial_position};

  OperationRunner runner_;
  Scheduler scheduler_;  ///< After the memory that its workers use, so that they stop before that is freed.
  CriticalPath critical_path_{scheduler_};
  FlushPolicy flush_policy_{clock_, messenger_, scheduler_, critical_path_};
};

}  // namespace reprise
