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
#include "execution/operation_runner.hpp"
#include "execution/progress_thread.hpp"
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
  [[nodiscard]] std::span<const std::uint32_t> get_distances() const { return {distances, distance_count}; }
  [[nodiscard]] Round get_round() const { return round.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_finished() const { return state.load(std::memory_order_acquire) == finished_state; }
};

/// Runs operations once their predecessors have finished. Operations live in a ring, and name their predecessors by
/// distance, so a replayed one needs no successor list and no counter: a worker reads the predecessors' states, and
/// parks the operation on the first unfinished one. The issuing thread is worker 0, makes all calls, and runs all sends
/// and receives.
class Scheduler {
 public:
  /// `wake_issuer` is called from other threads when the issuing thread has announced that it sleeps.
  /// While that thread runs a long task, the ProgressThread calls `serve_network` repeatedly, and makes the calls
  /// instead.
  Scheduler(const ExecutionOptions& options, OperationRunner& runner, Messenger& messenger,
            std::function<void()> wake_issuer, std::function<void()> serve_network);
  ~Scheduler() { stop(); }

  [[nodiscard]] std::uint64_t get_issued_count() const { return issued_count_; }
  /// All operations before this one have finished.
  [[nodiscard]] std::uint64_t get_first_pending() const { return first_pending_; }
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
    Worker& worker = workers_[worker_index];
    worker.queue[worker.unpublished_tail++ & (window_size_ - 1)].store(get_slot(operation), std::memory_order_relaxed);
  }
  void publish();
  /// Makes the operation ready as soon as its predecessors have finished, ahead of enqueued ones.
  void activate(Operation& operation);
  [[nodiscard]] bool has_finished_predecessors(const Operation& operation) const {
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
  /// Whether the node has several large tiles, and runs the ready tasks of one of them at a time.
  [[nodiscard]] bool is_ordered_by_tile() const { return is_ordered_by_tile_; }
  /// Orders the ready tasks by their current rounds.
  void reorder_tasks();
  /// Whether an activated operation of `round` or an earlier one can run.
  bool has_ready_task(Round round);

  /// Runs up to `limit` operations on the calling thread, then any ready transfers, and returns their number.
  std::size_t run_operations(std::size_t limit);
  /// Runs the ready sends and receives, and returns their number.
  std::size_t run_transfers() { return has_ready_transfers() ? run_ready_transfers() : 0; }
  /// Whether an operation can run or retire, or a worker has failed.
  [[nodiscard]] bool has_event() const;
  /// Advances get_first_pending().
  void retire_operations() {
    std::uint64_t index = first_pending_;
    while (index != issued_count_ && get_operation(index).is_finished()) ++index;
    first_pending_ = index;
  }

  /// The operations that have finished since construction, other than sends and receives.
  [[nodiscard]] std::uint64_t count_finished_work() const;
  /// Starts to time tasks. No operation may have been issued.
  TaskSampler& create_sampler(Clock& clock) { return sampler_.emplace(clock, workers_.size()); }
  /// The time for which the workers other than the issuing thread have waited for work, summed over them.
  [[nodiscard]] std::chrono::nanoseconds get_total_idle_time() const;
  /// Returns false, and announces nothing, if there is already a reason to wake.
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
  std::function<void()> serve_quickly;
  bool is_dedicated = false;
  std::atomic<bool> may_serve = false;
  bool has_idle_worker() const { for (auto& w : workers_) if (w.idle_time.load().count() < 0) return true; return false; }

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
    /// During a wait, the time at which it began is subtracted, which makes the value negative.
    alignas(64) std::atomic<std::chrono::nanoseconds> idle_time{};
    std::atomic<std::uint64_t> finished_count = 0;
    std::uint32_t sample_countdown = 1;  ///< Tasks until the next one to time.
    WorkerScratch scratch;
    std::optional<WorkerThread> thread;

    void count_operation() {
      finished_count.store(finished_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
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
  Operation* take_operation_of(std::size_t worker_index);
  Operation* find_operation(std::size_t worker_index);
  [[nodiscard]] bool has_work() const;
  bool wake_worker(std::size_t worker_index);
  void wake_for_work(std::size_t worker_index);
  void start_threads();
  void run_worker(std::size_t worker_index);
  void wait_for_work(Worker& worker, Duration spin_deadline);

  OperationRunner& runner_;
  std::function<void()> wake_issuer_;
  std::function<void()> serve_network_;
  Messenger& messenger_;
  TransferRunner transfer_runner_;
  std::uint64_t window_size_;
  std::uint64_t ring_mask_;
  bool is_concurrent_;
  bool is_distributed_;
  bool may_spin_;
  std::atomic<bool> is_depth_first_ = false;

  bool is_instrumented_;
  Profiler* profiler_;
  std::optional<TaskSampler> sampler_;
  /// Twice the window, so the slot of a predecessor within the window is never reused while its successor is pending.
  std::vector<Operation> ring_;
  ChainRunner chains_;
  std::vector<std::string> messages_;
  std::vector<Worker> workers_;
  std::unique_ptr<ProgressThread> progress_thread_;

  alignas(64) std::uint64_t issued_count_;
  std::uint64_t first_pending_;
  std::optional<std::uint64_t> cached_tile_;  ///< The encoded placement of the last task, if its tile is large.
  bool is_ordered_by_tile_ = false;
  std::vector<std::uint64_t> transfer_batch_;  ///< Empty outside of run_ready_transfers().

  alignas(64) std::atomic<std::uint32_t> sleeping_worker_count_ = 0;
  std::atomic<std::uint64_t> awaited_operation_ = ~std::uint64_t{0};  ///< Finishing it wakes the issuing thread.
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_progress_thread_sleeping_ = false;
  /// 1 + the slot at the top of a stack that is linked by Operation::next_waiter, or 0.
  alignas(64) std::atomic<std::uint32_t> first_ready_transfer_ = 0;
  mutable std::mutex failure_mutex_;
  std::exception_ptr failure_;
};

}  // namespace reprise
