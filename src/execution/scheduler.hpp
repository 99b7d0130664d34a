#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "analysis/recording.hpp"
#include "execution/chain_runner.hpp"
#include "execution/cpu_spreader.hpp"
#include "execution/operation_runner.hpp"
#include "execution/progress_thread.hpp"
#include "execution/schedule_runner.hpp"
#include "execution/spin_policy.hpp"
#include "execution/task_sampler.hpp"
#include "execution/transfer_runner.hpp"
#include "execution/worker_thread.hpp"

namespace reprise {

/// One instance of an OperationPlan.
struct alignas(64) Operation : OperationInput {
  const std::uint32_t* distances = nullptr;  ///< To the predecessors, ascending.
  std::uint32_t distance_count = 0;
  std::uint32_t checked_count = 0;  ///< Predecessors that have finished, or on which the operation is parked.
  std::uint32_t gate_count = 0;     ///< Futures or messages that have not arrived. Only the issuing thread uses it.
  /// finished_state, or else 1 + the slot of the first operation that waits for this one, or 0.
  std::atomic<std::uint32_t> state = 0;
  std::uint32_t next_waiter = 0;
  std::atomic<Round> round = 0;  ///< Of two ready tasks, that of the earlier round runs first.
  std::uint64_t index = 0;

  static constexpr std::uint32_t finished_state = ~std::uint32_t{0};
  /// Is added to `gate_count` while the operation waits for a compiled fragment, or for a predecessor in one.
  static constexpr std::uint32_t blocking_gate = std::uint32_t{1} << 31;
  [[nodiscard]] std::span<const std::uint32_t> get_distances() const { return {distances, distance_count}; }
  [[nodiscard]] Round get_round() const { return round.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_finished() const { return state.load(std::memory_order_acquire) == finished_state; }
};

/// Runs operations once their predecessors have finished. Operations live in a ring, and name their predecessors by
/// distance, so a replayed one needs no successor list and no counter: a worker reads the predecessors' states, and
/// parks the operation on the first unfinished one. The issuing thread is worker 0, makes all calls, and runs all sends
/// and receives.
///
/// The tasks of a compiled fragment go to the ScheduleRunner instead. The two kinds can be in flight together, but each
/// starts only when the earlier operations of the other have finished.
class Scheduler {
 public:
  /// `wake_issuer` is called from other threads when the issuing thread has announced that it sleeps.
  /// While that thread runs a task, a worker or the ProgressThread calls `serve_network`, and makes the calls instead.
  Scheduler(const ExecutionOptions& options, OperationRunner& runner, Messenger& messenger,
            std::function<void()> wake_issuer, std::function<void(bool may_block)> serve_network);
  ~Scheduler() { stop(); }

  [[nodiscard]] std::uint64_t get_issued_count() const { return issued_count_; }
  /// All operations before this one have finished.
  [[nodiscard]] std::uint64_t get_first_pending() const { return first_pending_; }
  /// From this operation on, every use of data has its edges. A compiled fragment has none to the other operations, and
  /// its slots in the ring are stale, so whatever infers something from edges must not look further back.
  [[nodiscard]] std::uint64_t get_first_linked_operation() const { return std::max(first_pending_, compiled_end_); }
  [[nodiscard]] std::uint64_t get_free_count() const { return window_size_ - (issued_count_ - first_pending_); }
  [[nodiscard]] bool is_drained() const { return first_pending_ == issued_count_; }
  Operation& get_operation(std::uint64_t index) { return ring_[index & ring_mask_]; }
  /// The position of the oldest operation that is not retired, or the largest value.
  std::uint64_t get_oldest_position() {
    return first_pending_ == issued_count_ ? ~std::uint64_t{0} : get_operation(first_pending_).position;
  }
  ChainRunner& get_chains() { return chains_; }
  /// Where a receive or a fold finds its message.
  std::string& get_message(std::uint64_t index) { return messages_[index & (window_size_ - 1)]; }

  /// Adds an operation; there must be a free slot. Follow with enqueue() or activate().
  Operation& add_operation(const OperationInput& input, std::span<const std::uint32_t> distances, Round round) {
    const std::uint64_t index = issued_count_++;
    Operation& operation = get_operation(index);
    static_cast<OperationInput&>(operation) = input;
    operation.distances = distances.data();
    operation.distance_count = static_cast<std::uint32_t>(distances.size());
    operation.checked_count = 0;
    operation.gate_count = 0;
    operation.state.store(0, std::memory_order_relaxed);
    operation.round.store(round, std::memory_order_relaxed);
    operation.index = index;
    return operation;
  }
  /// The worker looks at the operation in program order, after the next publish().
  void enqueue(const Operation& operation, std::size_t worker_index) {
    Worker& worker = workers_[is_serial() ? 0 : worker_index];
    worker.queue[worker.unpublished_tail++ & (window_size_ - 1)].store(get_slot(operation), std::memory_order_relaxed);
  }
  void publish();
  [[nodiscard]] bool has_compiled_fragments() const { return !schedules_.is_drained(); }
  /// Whether the oldest pending operation belongs to a compiled fragment.
  [[nodiscard]] bool is_running_fragments() const { return schedules_.is_running(); }
  /// Whether a worker has stopped spinning because it competes for its core. Every lane would then wait for it.
  [[nodiscard]] bool has_contention() const { return contended_worker_count_.load(std::memory_order_relaxed) != 0; }
  [[nodiscard]] bool can_add_fragment() const { return !schedules_.is_full(); }
  /// Leaves the slots before `index` unused. They belong to the tasks of a compiled fragment.
  void skip_operations(std::uint64_t index) { issued_count_ = index; }
  /// Adds the compiled fragment from `first_operation` on, and runs this thread's ready tasks. Its first operation and
  /// its transfers must be in the ring, the latter with Operation::blocking_gate.
  void add_fragment(const WorkerSchedule& schedule, LaunchArena& arena, std::uint64_t first_operation,
                    std::uint64_t position);
  /// Calls `visit` with the plan and the position of each task that has not finished.
  void for_each_pending_task(absl::FunctionRef<void(const OperationPlan&, std::uint64_t)> visit) const;
  /// Makes the operation ready as soon as its predecessors have finished, ahead of enqueued ones.
  void activate(Operation& operation);
  [[nodiscard]] bool has_finished_predecessors(const Operation& operation) const {
    if (operation.gate_count >= Operation::blocking_gate) return false;
    for (const std::uint32_t distance : operation.get_distances()) {
      if (distance > operation.index - first_pending_) break;
      if (!ring_[(operation.index - distance) & ring_mask_].is_finished()) return false;
    }
    return true;
  }
  /// For a send or a receive.
  void finish_operation(Operation& operation);

  /// Makes a task run right after the one that made it ready, while their data is in the cache, unless another has
  /// an earlier round. It applies to activated operations.
  void set_depth_first(bool is_enabled) {
    if (is_enabled != is_depth_first()) is_depth_first_.store(is_enabled, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_depth_first() const { return is_depth_first_.load(std::memory_order_relaxed); }
  /// Queues all tasks for the issuing thread. The other workers sleep between their attempts to steal.
  void set_serial(bool is_enabled) {
    if (is_enabled != is_serial()) is_serial_.store(is_enabled, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_serial() const { return is_serial_.load(std::memory_order_relaxed); }
  /// Makes a worker that has run a task of its own wait for the next one for a while, before it steals.
  void set_stealing_delayed(bool is_enabled) {
    if (is_enabled != is_stealing_delayed()) is_stealing_delayed_.store(is_enabled, std::memory_order_relaxed);
  }
  /// Makes a worker prefer another's ready task to its own if that has an earlier round, so that halos leave sooner.
  void set_stealing_by_round(bool is_enabled) { is_stealing_by_round_.store(is_enabled, std::memory_order_relaxed); }
  /// Makes an idle worker sleep after a short spin.
  void set_brief_spinning(bool is_enabled) { is_spinning_briefly_.store(is_enabled, std::memory_order_relaxed); }
  /// Makes the other workers move messages while the issuing thread runs a task.
  void set_serving_by_workers(bool is_enabled) {
    if (is_enabled != is_serving_by_workers()) is_serving_by_workers_.store(is_enabled, std::memory_order_relaxed);
  }
  /// Whether the node has several large tiles, and runs the ready tasks of one of them at a time.
  [[nodiscard]] bool is_ordered_by_tile() const { return is_ordered_by_tile_; }
  /// Orders the ready tasks by their current rounds.
  void reorder_tasks();
  /// Whether an activated operation of `round` or an earlier one can run.
  bool has_ready_task(Round round);

  /// Runs up to `limit` operations on the calling thread, then any ready transfers, and returns their number.
  std::size_t run_operations(std::size_t limit);
  /// Runs the ready sends and receives, and returns their number.
  std::size_t run_transfers() {
    if (is_running_fragments()) return serve_fragments();
    return has_ready_transfers() ? run_ready_transfers() : 0;
  }
  /// Whether an operation can run or retire, or a worker has failed.
  [[nodiscard]] bool has_event() const;
  /// Whether a worker's queue has an operation.
  [[nodiscard]] bool has_work() const;
  /// Wakes another worker for the operations that the issuing thread has left in its queues.
  void hand_over_work() {
    if (workers_[0].has_work()) wake_for_work(0);
  }
  /// Advances get_first_pending().
  void retire_operations() {
    if (has_compiled_fragments()) return retire_fragments();
    std::uint64_t index = first_pending_;
    while (index != issued_count_ && get_operation(index).is_finished()) ++index;
    first_pending_ = index;
  }

  /// The operations that have finished since construction, other than sends and receives.
  [[nodiscard]] std::uint64_t count_finished_work() const;
  /// Starts to time tasks. No operation may have been issued.
  TaskSampler& create_sampler(Clock& clock) {
    schedules_.set_sampler(sampler_.emplace(clock, workers_.size()));
    return *sampler_;
  }
  /// The time for which the workers other than the issuing thread have waited for work, summed over them.
  [[nodiscard]] std::chrono::nanoseconds get_total_idle_time() const;
  /// For the issuing thread while it spins.
  void yield_cpu() { cpu_spreader_.yield_cpu(0, !has_contention()); }
  /// Returns false, and announces nothing, if there is already a reason to wake. A compiled fragment needs polling, so
  /// with one in flight it sleeps briefly and returns false.
  bool announce_sleep();
  /// The same for the progress thread.
  bool announce_progress_sleep() {
    is_progress_thread_sleeping_.store(true);
    return !has_ready_transfers();
  }
  void announce_wakeup() {
    workers_[0].is_sleeping.store(0);
    if (is_progress_thread_sleeping_.load()) is_progress_thread_sleeping_.store(false);
  }
  /// Thread-safe. Wakes the issuing thread if it sleeps.
  void notify_issuer() {
    if (!wake_worker(0) && is_progress_thread_sleeping_.load() && is_progress_thread_sleeping_.exchange(false))
      wake_issuer_();
  }
  /// Rethrows the exception of a task that failed on another worker.
  void rethrow_failure() const;
  /// Joins the workers after their current operations. No operation runs afterwards.
  void stop();

 private:
  struct ReadyEntry {
    Round round;
    std::uint32_t slot;
    std::int64_t order;  ///< Within a round, the lowest runs first.

    /// Folds and snapshots are short and other work waits for them, so they precede every task.
    static constexpr std::int64_t fold_order = std::numeric_limits<std::int64_t>::min();
    [[nodiscard]] bool is_task() const { return order != fold_order; }
    bool operator<(const ReadyEntry& other) const {
      return round != other.round && is_task() && other.is_task() ? is_earlier(other.round, round)
                                                                  : order > other.order;
    }
  };

  // Members are grouped on cache lines by the thread that writes them.
  struct Worker {                                               // NOLINT(clang-analyzer-optin.performance.Padding)
    alignas(64) std::vector<std::atomic<std::uint32_t>> queue;  ///< Slots; thieves take from the head too.
    alignas(64) std::uint64_t unpublished_tail = 0;
    std::uint64_t published_tail = 0;  ///< Equals `tail`.
    alignas(64) std::atomic<std::uint64_t> tail = 0;
    alignas(64) std::atomic<std::uint64_t> head = 0;
    alignas(64) std::atomic<bool> is_locked = false;
    std::atomic<std::uint32_t> ready_count = 0;
    std::int64_t continuation_count = 0;
    std::vector<ReadyEntry> ready;  ///< A heap.
    /// An int is a futex of its own. Waiters on a bool share one, and libstdc++ then wakes all of them.
    alignas(64) std::atomic<int> is_sleeping{0};
    /// The worker polls its own queues, so no other should take from them.
    alignas(64) std::atomic<bool> is_polling = false;
    /// During a wait, the time at which it began is subtracted, which makes the value negative.
    alignas(64) std::atomic<std::chrono::nanoseconds> idle_time{};
    alignas(64) std::atomic<std::uint64_t> finished_count = 0;
    WorkerScratch scratch;
    std::optional<WorkerThread> thread;

    void count_operations(std::uint64_t count) {
      finished_count.store(finished_count.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
    }
    [[nodiscard]] bool has_work() const { return ready_count.load() != 0 || head.load() < tail.load(); }
  };

  [[nodiscard]] std::uint32_t get_slot(const Operation& operation) const {
    return static_cast<std::uint32_t>(&operation - ring_.data());
  }
  template <bool IsConcurrent>
  bool check_predecessors(Operation& operation);
  template <bool IsConcurrent>
  void push_ready(Operation& operation, bool is_continuation = false);
  /// Moves the oldest task of `cached_tile_` to the front of the heap `ready`, whatever its round. The caller must take
  /// the front. With several workers this order is slower.
  void prefer_cached_tile(std::span<ReadyEntry> ready);
  template <bool IsConcurrent>
  Operation* take_ready(Worker& worker, bool may_take_task);
  template <bool IsConcurrent>
  Operation* take_enqueued(Worker& worker);
  template <bool IsConcurrent>
  Operation* take_operation(Worker& worker);
  template <bool IsConcurrent>
  std::size_t run_on_issuer(std::size_t limit);
  template <bool IsConcurrent>
  void run_operation(Operation& operation, Worker& worker);
  /// Runs `operation` in any way but the fastest, without finishing it.
  void run_general_operation(const Operation& operation, Worker& worker, bool is_sampled);
  struct TakeNone {
    bool operator()(const Operation& /*successor*/) const { return false; }
  };
  /// Queues each successor that becomes ready, unless `take_successor` returns true for it.
  template <bool IsConcurrent, class Take = TakeNone>
  void release_successors(Operation& operation, const Take& take_successor = {});
  /// Finishes the chained `task`, and the later tasks of its chain.
  template <bool IsConcurrent>
  void finish_chain(Operation& task, Worker& worker);
  [[nodiscard]] bool has_ready_transfers() const { return first_ready_transfer_.load() != 0; }
  std::size_t run_ready_transfers();
  void record_failure();
  /// Returns false after a failure.
  bool serve_network(bool may_block);
  [[nodiscard]] bool is_serving_by_workers() const { return is_serving_by_workers_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_stealing_delayed() const { return is_stealing_delayed_.load(std::memory_order_relaxed); }
  /// If the issuing thread is running a task, moves messages until the worker has a task or until `end_time`.
  void serve_while_idle(std::size_t worker_index, Duration end_time);
  Operation* take_operation_of(std::size_t worker_index);
  /// Among `worker_index` and a few later workers, the first whose next ready task has the earliest round.
  std::size_t find_earliest_worker(std::size_t worker_index);
  Operation* find_operation(std::size_t worker_index);
  bool wake_worker(std::size_t worker_index);
  void wake_for_work(std::size_t worker_index);
  void start_threads();
  void run_worker(std::size_t worker_index);
  void retire_fragments();
  void start_fragments();
  /// Runs the ready transfers of compiled fragments, and completes the lists that other nodes need. Returns the number
  /// of both.
  std::size_t serve_fragments();
  /// As run_operations, while is_running_fragments().
  std::size_t run_fragments(std::size_t limit);
  /// Returns whether the worker should steal next.
  bool wait_for_work(std::size_t worker_index, Duration start_time, Duration spin_duration);
  /// Returns nothing after `max_duration`, and otherwise as wait_for_work.
  std::optional<bool> spin_for_work(std::size_t worker_index, Duration start_time, Duration max_duration);

  OperationRunner& runner_;
  std::function<void()> wake_issuer_;
  std::function<void(bool may_block)> serve_network_;
  Messenger& messenger_;
  TransferRunner transfer_runner_;
  std::uint64_t window_size_;
  std::uint64_t ring_mask_;
  bool is_concurrent_;
  bool is_distributed_;
  bool may_spin_;
  std::atomic<bool> is_depth_first_ = false;
  std::atomic<bool> is_serial_ = false;
  std::atomic<bool> is_stealing_delayed_ = false;
  std::atomic<bool> is_stealing_by_round_ = false;
  std::atomic<bool> is_spinning_briefly_ = false;
  std::atomic<bool> is_serving_by_workers_ = false;

  bool is_instrumented_;
  Profiler* profiler_;
  std::optional<TaskSampler> sampler_;
  /// Twice the window, so the slot of a predecessor within the window is never reused while its successor is pending.
  std::vector<Operation> ring_;
  ChainRunner chains_;
  std::vector<std::string> messages_;
  std::vector<Worker> workers_;
  ScheduleRunner schedules_;
  CpuSpreader cpu_spreader_;
  std::unique_ptr<ProgressThread> progress_thread_;

  alignas(64) std::uint64_t issued_count_;
  std::uint64_t first_pending_;
  std::uint64_t compiled_end_ = 0;             ///< Follows the last operation of the latest compiled fragment.
  std::uint64_t retired_lane_task_count_ = 0;  ///< Of compiled fragments.
  std::optional<std::uint64_t> cached_tile_;   ///< The encoded placement of the last task, if its tile is large.
  bool is_ordered_by_tile_ = false;
  Duration sleep_start_time_{};  ///< Zero unless this thread has slept since a compiled fragment was last retired.
  std::vector<std::uint64_t> transfer_batch_;  ///< Empty outside of run_ready_transfers().

  alignas(64) std::atomic<std::uint32_t> sleeping_worker_count_ = 0;
  std::atomic<std::uint64_t> awaited_operation_ = ~std::uint64_t{0};  ///< Finishing it wakes the issuing thread.
  std::atomic<std::int32_t> contended_worker_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_progress_thread_sleeping_ = false;
  /// 1 + the slot at the top of a stack that is linked by Operation::next_waiter, or 0.
  alignas(64) std::atomic<std::uint32_t> first_ready_transfer_ = 0;
  mutable std::mutex failure_mutex_;
  std::exception_ptr failure_;
};

}  // namespace reprise
