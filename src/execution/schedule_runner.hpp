#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "execution/launch_arena.hpp"
#include "execution/operation_runner.hpp"
#include "execution/progress_thread.hpp"
#include "execution/result_buffer.hpp"
#include "execution/task_sampler.hpp"

namespace reprise {

struct Operation;

/// Runs compiled fragments. The issuing thread publishes one entry for each, and every worker follows its *lane* of the
/// entry's WorkerSchedule. Workers wait for one another by polling, and take no lock.
///
/// Lane 0 belongs to the issuing thread. While the program computes, the last worker runs that lane too.
///
/// The sends and receives of a fragment are in the Scheduler's ring, where lanes read their states. They stay blocked
/// until the event loop sees that their predecessors have finished.
class ScheduleRunner {
 public:
  ScheduleRunner(const ExecutionOptions& options, OperationRunner& runner, std::span<const Operation> ring);

  /// Starts to time tasks. No fragment may have been added.
  void set_sampler(TaskSampler& sampler) { sampler_ = &sampler; }

  // Only the event loop's thread calls these.

  [[nodiscard]] bool is_drained() const { return retired_count_ == added_count_; }
  /// Whether a fragment has started and is not retired. No operation of another kind can run then.
  [[nodiscard]] bool is_running() const { return retired_count_ != started_count_; }
  [[nodiscard]] bool is_full() const { return added_count_ - retired_count_ == entries_.size(); }
  /// The first operation of the oldest fragment that is not retired. Requires !is_drained().
  [[nodiscard]] std::uint64_t get_first_operation() const { return get_entry(retired_count_).first_operation; }
  /// `arena` has the fragment's records, and the ring has its transfers.
  void add_fragment(const WorkerSchedule& schedule, LaunchArena& arena, std::uint64_t first_operation,
                    std::uint64_t position);
  /// Publishes the fragments that follow no unfinished operation of another kind, and returns whether there were any.
  bool start_fragments(std::uint64_t first_pending);
  /// Runs up to `limit` tasks of lane 0, each under a lease of `progress_thread`, and returns their number. Calls
  /// `after_task` after each.
  std::size_t run_issuer_tasks(std::size_t limit, WorkerScratch& scratch, ProgressThread* progress_thread,
                               absl::FunctionRef<void()> after_task);
  /// Calls `unblock` with the index of each transfer whose predecessors have finished, once.
  void unblock_transfers(absl::FunctionRef<void(std::uint64_t)> unblock);
  /// Completes the lists whose points on this node have finished, and returns their number.
  std::size_t complete_lists();
  struct Retirement {
    std::uint64_t operation_count = 0;
    std::uint64_t task_count = 0;
  };
  /// Completes the futures of the fragments that have finished, and frees their entries.
  Retirement retire_fragments();
  /// Calls `visit` with the first operation and the end of each fragment that is not retired.
  void for_each_fragment(absl::FunctionRef<void(std::uint64_t, std::uint64_t)> visit) const {
    for (std::uint64_t index = retired_count_; index != added_count_; ++index) {
      const Entry& entry = get_entry(index);
      visit(entry.first_operation, entry.first_operation + entry.schedule->operation_count);
    }
  }
  /// Calls `visit` with the plan and the position of each task that has not finished.
  void for_each_pending_task(absl::FunctionRef<void(const OperationPlan&, std::uint64_t)> visit) const;
  /// Makes the next call of retire_fragments exact. Otherwise a few calls may miss a fragment that has finished.
  void request_scan() { calls_until_scan_ = 0; }

  // Worker `worker_index`, which is not 0, calls these.

  /// Whether the worker must keep polling, since nothing wakes it for a fragment that is already published.
  [[nodiscard]] bool has_fragment(std::size_t worker_index) const {
    return find_entry(lanes_[worker_index]) != nullptr || (is_substitute(worker_index) && find_entry(lanes_[0]));
  }
  bool has_ready_task(std::size_t worker_index);
  /// Runs the tasks that are ready, and returns whether there were any. `is_stopping` ends the call early.
  bool run_tasks(std::size_t worker_index, WorkerScratch& scratch, const std::atomic<bool>& is_stopping);
  /// An idle worker calls this periodically. Lane 0 is taken over if the issuing thread has not polled it in between.
  void check_issuer(std::size_t worker_index);

 private:
  static constexpr std::size_t max_entry_count = 256;
  static constexpr std::uint32_t no_record = ~std::uint32_t{0};

  /// What one instance of a launch adds to the schedule.
  struct LaunchInput {
    const detail::LaunchRecord* record = nullptr;
    char* result_memory = nullptr;
    /// Null, or one for each future of `record`. A future that is no such reduction has a null `memory`.
    const BufferedReduction* reductions = nullptr;
  };
  struct alignas(64) Entry {
    std::atomic<std::uint64_t> sequence_number = 0;  ///< 1 + the index of the fragment.
    const WorkerSchedule* schedule = nullptr;
    const LaunchInput* launches = nullptr;
    std::uint64_t first_operation = 0;
    std::uint64_t position = 0;
  };
  struct PendingTransfer {
    std::uint64_t operation;
    std::uint64_t fragment_index;
    std::span<const WorkerSchedule::Wait> waits;
    bool is_blocked = true;
  };
  /// A lane's own result of a BufferedReduction.
  struct FoldedFuture {
    FutureState state;
    const char* memory = nullptr;
    std::uint64_t fragment_index = 0;
    std::uint64_t last_use = 0;  ///< A value of Lane::launch_count.
  };
  // Members are grouped on cache lines by the threads that read them.
  struct Lane {  // NOLINT(clang-analyzer-optin.performance.Padding)
    /// Its operations before this index have finished.
    alignas(128) std::atomic<std::uint64_t> operation_end = 0;
    alignas(128) std::atomic<std::uint64_t> finished_count = 0;  ///< Of fragments.
    /// All lanes are known to have finished this many fragments.
    alignas(128) std::atomic<std::uint64_t> common_count = 0;
    std::uint32_t step_index = 0;
    std::uint32_t wait_index = 0;
    std::uint32_t record_index = no_record;        ///< Of `record`.
    const detail::LaunchRecord* record = nullptr;  ///< The launch's own, or a copy that refers to `folded_futures`.
    std::uint64_t launch_count = 0;
    std::vector<std::byte> record_copy;
    std::deque<FoldedFuture> folded_futures;
    std::vector<detail::FutureHeader*> futures;
    std::vector<const char*> addresses;
  };

  [[nodiscard]] bool is_substitute(std::size_t worker_index) const { return worker_index + 1 == lanes_.size(); }
  [[nodiscard]] const Entry& get_entry(std::uint64_t index) const { return entries_[index % max_entry_count]; }
  /// The entry of the lane's next fragment, or null if that is not published.
  [[nodiscard]] const Entry* find_entry(const Lane& lane) const {
    const std::uint64_t index = lane.finished_count.load(std::memory_order_relaxed);
    const Entry& entry = get_entry(index);
    return entry.sequence_number.load() == index + 1 ? &entry : nullptr;
  }
  [[nodiscard]] std::uint64_t count_finished_fragments() const;
  /// Whether the fragments have finished that the waits of `entry`, the next one of `lane`, do not cover.
  bool can_enter_fragment(Lane& lane, const Entry& entry) const;
  [[nodiscard]] bool are_satisfied(std::span<const WorkerSchedule::Wait> waits, std::uint64_t first_operation) const;
  void remove_finished_transfers();
  /// Returns null while the value is not available.
  FutureState* fold_reduction(Lane& lane, const BufferedReduction& reduction);
  /// Sets Lane::record, or returns false if a future of `launch` is not available.
  bool resolve_record(Lane& lane, const LaunchInput& launch);
  /// Returns the entry of the lane's next step if that can run, and otherwise null.
  const Entry* find_ready_step(std::size_t lane_index);
  /// `entry` is a result of find_ready_step.
  void run_ready_step(std::size_t lane_index, const Entry& entry, WorkerScratch& scratch);
  /// Returns false if no step is ready.
  bool run_step(std::size_t lane_index, WorkerScratch& scratch);
  bool should_delay_issuer_task(const Entry& entry);
  static void finish_fragment(Lane& lane);
  /// Whether the substitute may run lane 0, which it then has locked.
  bool lock_abandoned_lane();

  OperationRunner& runner_;
  std::span<const Operation> ring_;
  TaskSampler* sampler_ = nullptr;
  std::vector<Lane> lanes_;
  std::vector<Entry> entries_;

  alignas(64) std::uint64_t added_count_ = 0;
  std::uint64_t started_count_ = 0;
  std::uint64_t retired_count_ = 0;
  std::uint64_t finished_count_ = 0;         ///< At least this many fragments have finished.
  std::uint64_t started_operation_end_ = 0;  ///< Follows the last operation of the last fragment that has started.
  std::deque<PendingTransfer> transfers_;    ///< From the oldest unfinished one on.
  std::uint64_t calls_until_scan_ = 0;
  std::uint64_t delayed_launch_end_ = 0;
  Duration delay_end_time_{};
  std::deque<ResultBuffer> buffers_;
  std::size_t completed_buffer_count_ = 0;  ///< The futures of the first ones are complete.
  std::vector<const char*> addresses_;

  /// The index of the fragment of the first of `transfers_`, or the largest value.
  alignas(64) std::atomic<std::uint64_t> first_transfer_fragment_ = ~std::uint64_t{0};

  alignas(64) std::atomic<bool> is_issuer_lane_locked_ = false;
  std::atomic<std::uint64_t> issuer_poll_count_ = 0;

  // Only the substitute uses these.
  alignas(64) std::uint64_t checked_poll_count_ = 0;
  bool is_issuer_absent_ = false;
};

}  // namespace reprise
