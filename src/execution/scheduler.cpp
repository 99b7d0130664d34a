#include "execution/scheduler.hpp"

#include <algorithm>
#include <chrono>

#include "execution/spin_lock.hpp"
#include "execution/task_watchdog.hpp"

namespace reprise {
namespace {

}
extern std::atomic<int> x_prio, x_wspin;
namespace {
#define max_worker_spin_duration std::chrono::microseconds(x_wspin ? x_wspin.load() : 200)

/// About 1 us. Workers that stole at once would all contend for each operation that its own worker is about to take.
constexpr int polls_before_stealing = 32;

/// A task with a few such views evicts the data of the previous one from the core's cache.
constexpr std::size_t min_large_view_bytes = std::size_t{256} << 10;
/// Keeps the search for a task of the same tile much shorter than the task.
constexpr std::size_t max_searched_entry_count = 512;

bool has_large_grid_view(const OperationPlan& plan) {
  for (std::size_t access = 0; access < plan.access_count; ++access) {
    if (plan.access_types[access].shape != nullptr && get_view_bytes(plan, access) >= min_large_view_bytes) return true;
  }
  return false;
}

}  // namespace

Scheduler::Scheduler(const ExecutionOptions& options, OperationRunner& runner, Messenger& messenger,
                     std::function<void()> wake_issuer, std::function<void()> serve_network)
    : runner_(runner),
      wake_issuer_(std::move(wake_issuer)),
      serve_network_(std::move(serve_network)),
      messenger_(messenger),
      transfer_runner_(options, *this, messenger),
      window_size_(options.window_size),
      ring_mask_(2 * window_size_ - 1),
      is_concurrent_(options.worker_count > 1),
      is_distributed_(options.layout.node_count > 1),
      may_spin_(options.may_spin),
      is_instrumented_(options.is_checked || options.finite_check != nullptr || options.profiler != nullptr),
      profiler_(options.profiler),
      ring_(2 * window_size_),
      chains_(ring_, options.worker_count, options.strip_bytes),
      messages_(window_size_),
      workers_(options.worker_count),
      issued_count_(options.initial_position),
      first_pending_(options.initial_position) {
  workers_[0].scratch.is_issuer = !(is_concurrent_ && is_distributed_);  // It posts its results during a lease.
  for (Worker& worker : workers_) {
    worker.queue = std::vector<std::atomic<std::uint32_t>>(window_size_);
    worker.scratch.worker_index = &worker - workers_.data();
  }
  start_threads();
}

void Scheduler::start_threads() {
  try {
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      workers_[index].thread.emplace(workers_.size(), [this, index] { run_worker(index); });
    }
  } catch (const Error&) {
    stop();
    throw;
  }
  if (!is_concurrent_ || !is_distributed_) return;
  const auto serve = [this] {
    try {
      serve_network_();
      return true;
    } catch (const std::exception&) {
      record_failure();
      return false;
    }
  };
  progress_thread_ = std::make_unique<ProgressThread>(serve, wake_issuer_);
}

void Scheduler::stop() {
  progress_thread_.reset();
  is_stopping_.store(true);
  for (std::size_t index = 1; index < workers_.size(); ++index) {
    wake_worker(index);
    workers_[index].thread.reset();
  }
}

/// Returns true if all predecessors have finished. Otherwise the operation is parked, and belongs to whoever finishes
/// the predecessor.
template <bool IsConcurrent>
inline bool Scheduler::check_predecessors(Operation& operation) {
  Operation* const ring = ring_.data();
  const std::uint64_t mask = ring_mask_;
  const std::uint64_t index = operation.index;
  const std::span<const std::uint32_t> distances = operation.get_distances();
  // Distances ascend, and retired predecessors need no check. Only the issuing thread may read first_pending_.
  const std::uint64_t max_distance = IsConcurrent ? ~std::uint64_t{0} : index - first_pending_;
  for (std::size_t count = operation.checked_count; count != distances.size() && distances[count] <= max_distance;) {
    std::atomic<std::uint32_t>& state = ring[(index - distances[count++]) & mask].state;
    std::uint32_t first_waiter = state.load(IsConcurrent ? std::memory_order_acquire : std::memory_order_relaxed);
    while (first_waiter != Operation::finished_state) {
      operation.checked_count = static_cast<std::uint32_t>(count);
      operation.next_waiter = first_waiter;
      if constexpr (IsConcurrent) {
        if (state.compare_exchange_weak(first_waiter, get_slot(operation) + 1)) return false;
      } else {
        state.store(get_slot(operation) + 1, std::memory_order_relaxed);
        return false;
      }
    }
  }
  return true;
}

template <bool IsConcurrent>
void Scheduler::push_ready(Operation& operation, bool is_continuation) {
  if (operation.plan->is_transfer()) {
    operation.next_waiter = first_ready_transfer_.load(std::memory_order_relaxed);
    if constexpr (IsConcurrent) {
      while (!first_ready_transfer_.compare_exchange_weak(operation.next_waiter, get_slot(operation) + 1)) {
      }
      notify_issuer();
    } else {
      first_ready_transfer_.store(get_slot(operation) + 1, std::memory_order_relaxed);
    }
    return;
  }
  const std::size_t worker_index = operation.plan->worker;
  Worker& worker = workers_[worker_index];
  {
    const SpinGuard<IsConcurrent> guard(worker.is_locked);
    auto order = is_continuation ? -++worker.continuation_count : static_cast<std::int64_t>(operation.index);
    if (operation.plan->kind != OperationKind::task) order = ReadyEntry::fold_order;
    worker.ready.push_back({operation.round.load(std::memory_order_relaxed), get_slot(operation), order});
    std::push_heap(worker.ready.begin(), worker.ready.end());
    worker.ready_count.store(worker.ready.size(), IsConcurrent ? std::memory_order_seq_cst : std::memory_order_relaxed);
  }
  if constexpr (IsConcurrent) wake_for_work(worker_index);
}

void Scheduler::prefer_cached_tile(std::span<ReadyEntry> ready) {
  ReadyEntry* oldest = nullptr;
  bool has_other_tile = false;
  for (ReadyEntry& entry : ready.first(cached_tile_ ? std::min(ready.size(), max_searched_entry_count) : 0)) {
    const Operation& task = ring_[entry.slot];
    if (detail::encode_placement(task.plan->placement) != cached_tile_) {
      has_other_tile = true;
    } else if (oldest == nullptr || task.index < ring_[oldest->slot].index) {
      oldest = &entry;
    }
  }
  if (oldest != nullptr && has_other_tile) {
    is_ordered_by_tile_ = true;
    oldest->order = ReadyEntry::fold_order;
    std::push_heap(ready.data(), oldest + 1);
  }
  const OperationPlan& plan = *ring_[ready.front().slot].plan;
  if (const std::uint64_t tile = detail::encode_placement(plan.placement); plan.is_chained || tile != cached_tile_)
    cached_tile_ = !plan.is_chained && has_large_grid_view(plan) ? std::optional(tile) : std::nullopt;
}

template <bool IsConcurrent>
inline Operation* Scheduler::take_ready(Worker& worker, bool may_take_task) {
  if (worker.ready_count.load(std::memory_order_relaxed) == 0) return nullptr;
  const SpinGuard<IsConcurrent> guard(worker.is_locked);
  if (worker.ready.empty() || (!may_take_task && worker.ready.front().is_task())) return nullptr;
  if (!IsConcurrent && worker.ready.front().is_task()) prefer_cached_tile(worker.ready);
  std::pop_heap(worker.ready.begin(), worker.ready.end());
  const std::uint32_t slot = worker.ready.back().slot;
  worker.ready.pop_back();
  worker.ready_count.store(worker.ready.size(), std::memory_order_relaxed);
  return &ring_[slot];
}

template <bool IsConcurrent>
inline Operation* Scheduler::take_operation(Worker& worker) {
  Operation* operation = take_ready<IsConcurrent>(worker, true);
  return operation != nullptr ? operation : take_enqueued<IsConcurrent>(worker);
}

/// Returns the first enqueued operation that is ready, and parks those before it.
template <bool IsConcurrent>
inline Operation* Scheduler::take_enqueued(Worker& worker) {
  std::uint64_t head = worker.head.load(std::memory_order_relaxed);
  while (head < worker.tail.load(IsConcurrent ? std::memory_order_acquire : std::memory_order_relaxed)) {
    Operation& operation = ring_[worker.queue[head & (window_size_ - 1)].load(std::memory_order_relaxed)];
    if constexpr (IsConcurrent) {
      if (!worker.head.compare_exchange_weak(head, head + 1)) continue;
    } else {
      worker.head.store(head + 1, std::memory_order_relaxed);
    }
    ++head;
    if (check_predecessors<IsConcurrent>(operation)) return &operation;
  }
  return nullptr;
}

inline void Scheduler::run_general_operation(const Operation& operation, Worker& worker, bool is_sampled) {
  const std::size_t worker_index = worker.scratch.worker_index;
  if (profiler_ != nullptr) profiler_->record_start(operation.index, worker_index);
  const Duration start_time = is_sampled ? sampler_->get_time() : Duration();
  const auto after_strip = [this] {
    // A peer would wait until the end of the chain for bytes that the transport could not take at once.
    if (!is_concurrent_ && messenger_.get_backlog_bytes() != 0) messenger_.poll_quickly();
  };
  if (!operation.plan->is_chained || !chains_.run_chain(operation, worker_index, after_strip))
    runner_.run_operation(operation, get_message(operation.index), worker.scratch);
  if (is_sampled)
    worker.sample_countdown = sampler_->add_sample(worker_index, *operation.plan, operation.position, start_time);
  if (profiler_ != nullptr) profiler_->record_end(operation.index);
}

template <bool IsConcurrent>
void Scheduler::finish_chain(Operation& task, Worker& worker) {
  // In a queue, the next task would wait behind other chains although nothing of it is left to run.
  for (Operation* next = &task; next != nullptr;) {
    worker.count_operation();
    release_successors<IsConcurrent>(*std::exchange(next, nullptr), [&](Operation& successor) {
      const bool has_run = next == nullptr && successor.plan->is_chained && chains_.has_run(successor);
      if (has_run) next = &successor;
      return has_run;
    });
    if (next != nullptr) run_general_operation(*next, worker, --worker.sample_countdown == 0 && sampler_);
  }
}

template <bool IsConcurrent>
inline void Scheduler::run_operation(Operation& operation, Worker& worker) {
  const ProgressThread::Lease lease(IsConcurrent && &worker == workers_.data() ? progress_thread_.get() : nullptr);
  const bool is_sampled = operation.plan->kind == OperationKind::task && --worker.sample_countdown == 0 && sampler_;
  if (operation.plan->is_plain && !is_instrumented_ && !is_sampled) [[likely]] {
    OperationRunner::run_plain_task(operation);
  } else {
    worker.scratch.round = operation.get_round();
    run_general_operation(operation, worker, is_sampled);
    if (operation.plan->is_chained) [[unlikely]]
      return finish_chain<IsConcurrent>(operation, worker);
  }
  worker.count_operation();
  release_successors<IsConcurrent>(operation);
}

template <bool IsConcurrent, class Take>
inline void Scheduler::release_successors(Operation& operation, const Take& take_successor) {
  const std::uint64_t index = operation.index;
  std::uint32_t waiter = 0;
  if constexpr (IsConcurrent) {
    waiter = operation.state.exchange(Operation::finished_state);
    if (awaited_operation_.load() == index) notify_issuer();
  } else {
    waiter = operation.state.load(std::memory_order_relaxed);
    operation.state.store(Operation::finished_state, std::memory_order_relaxed);
  }
  while (waiter != 0) {
    Operation& successor = ring_[waiter - 1];
    waiter = successor.next_waiter;
    if (check_predecessors<IsConcurrent>(successor) && !take_successor(successor)) {
      // A task at which a chain has ended starts a longer one once the other tiles have caught up.
      const OperationPlan& plan = *successor.plan;
      push_ready<IsConcurrent>(successor, plan.kind == OperationKind::task && !plan.is_chained && is_depth_first());
    }
  }
}

void Scheduler::finish_operation(Operation& operation) {
  is_concurrent_ ? release_successors<true>(operation) : release_successors<false>(operation);
}

std::size_t Scheduler::run_ready_transfers() {
  std::size_t count = 0;
  do {
    std::uint32_t next = is_concurrent_ ? first_ready_transfer_.exchange(0) : first_ready_transfer_.load();
    if (!is_concurrent_) first_ready_transfer_.store(0, std::memory_order_relaxed);
    // A peer matches messages fastest in program order.
    for (; next != 0; next = ring_[next - 1].next_waiter) transfer_batch_.push_back(ring_[next - 1].index);
    std::ranges::sort(transfer_batch_);
    for (const std::uint64_t index : transfer_batch_) transfer_runner_.run_transfer(get_operation(index));
    count += transfer_batch_.size();
    transfer_batch_.clear();
  } while (has_ready_transfers());
  return count;
}

void Scheduler::publish() {
  if (!is_concurrent_) {
    workers_[0].tail.store(workers_[0].unpublished_tail, std::memory_order_relaxed);
    return;
  }
  // One fence after all stores lets their cache misses overlap.
  for (Worker& worker : workers_) {
    if (worker.published_tail != worker.unpublished_tail)
      worker.tail.store(worker.unpublished_tail, std::memory_order_release);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const bool has_sleeping_worker = sleeping_worker_count_.load() != 0;
  for (Worker& worker : workers_) {
    if (std::exchange(worker.published_tail, worker.unpublished_tail) != worker.unpublished_tail && has_sleeping_worker)
      wake_for_work(&worker - workers_.data());
  }
}

void Scheduler::activate(Operation& operation) {
  if (is_concurrent_) {
    if (check_predecessors<true>(operation)) push_ready<true>(operation);
  } else if (check_predecessors<false>(operation)) {
    push_ready<false>(operation);
  }
}

Operation* Scheduler::take_operation_of(std::size_t worker_index) {
  Operation* operation = take_operation<true>(workers_[worker_index]);
  // There may be more than the awake workers can take.
  if (operation != nullptr && sleeping_worker_count_.load(std::memory_order_relaxed) != 0 && has_work())
    wake_for_work(worker_index);
  return operation;
}

Operation* Scheduler::find_operation(std::size_t worker_index) {
  if (x_prio && is_depth_first()) {
    std::optional<std::pair<Round, std::size_t>> best;
    for (std::size_t offset = 0; offset < workers_.size(); ++offset) {
      const std::size_t victim = (worker_index + offset) % workers_.size();
      Worker& worker = workers_[victim];
      if (worker.ready_count.load(std::memory_order_relaxed) == 0) continue;
      const SpinGuard<true> guard(worker.is_locked);
      if (!worker.ready.empty() && (!best || is_earlier(worker.ready.front().round, best->first))) best = {worker.ready.front().round, victim};
    }
    if (best) if (Operation* operation = take_operation_of(best->second)) return operation;
  }
  for (std::size_t offset = 0; offset < workers_.size(); ++offset) {
    const std::size_t victim = worker_index + offset - (worker_index + offset < workers_.size() ? 0 : workers_.size());
    if (Operation* operation = take_operation_of(victim)) return operation;
  }
  return nullptr;
}

template <bool IsConcurrent>
std::size_t Scheduler::run_on_issuer(std::size_t limit) {
  Worker& worker = workers_[0];
  for (std::size_t count = 0;; ++count) {
    count += run_transfers();
    Operation* operation = count >= limit || is_dedicated ? take_ready<IsConcurrent>(worker, false)
                           : IsConcurrent ? find_operation(0)
                                          : take_operation<false>(worker);
    if (operation == nullptr) return count;
    run_operation<IsConcurrent>(*operation, worker);
  }
}

std::size_t Scheduler::run_operations(std::size_t limit) {
  return is_concurrent_ ? run_on_issuer<true>(limit) : run_on_issuer<false>(limit);
}

void Scheduler::reorder_tasks() {
  for (Worker& worker : workers_) {
    while (Operation* operation = take_enqueued<true>(worker)) push_ready<true>(*operation);
    const SpinGuard<true> guard(worker.is_locked);
    for (ReadyEntry& entry : worker.ready) entry.round = ring_[entry.slot].round.load(std::memory_order_relaxed);
    std::make_heap(worker.ready.begin(), worker.ready.end());
  }
}

bool Scheduler::has_ready_task(Round round) {
  return std::ranges::any_of(workers_, [round](Worker& worker) {
    const SpinGuard<true> guard(worker.is_locked);
    return !worker.ready.empty() && !is_earlier(round, worker.ready.front().round);
  });
}

bool Scheduler::has_work() const { return std::ranges::any_of(workers_, &Worker::has_work); }

bool Scheduler::wake_worker(std::size_t worker_index) {
  std::atomic<int>& is_sleeping = workers_[worker_index].is_sleeping;
  if (is_sleeping.load() == 0 || is_sleeping.exchange(0) == 0) return false;
  if (worker_index == 0) {
    wake_issuer_();
  } else {
    is_sleeping.notify_one();
  }
  return true;
}

void Scheduler::wake_for_work(std::size_t worker_index) {
  if (wake_worker(worker_index)) return;
  if (sleeping_worker_count_.load() != 0) {
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      if (wake_worker(index)) return;
    }
  }
  wake_worker(0);
}

bool Scheduler::has_event() const {
  const bool can_retire = !is_drained() && ring_[first_pending_ & ring_mask_].state.load() == Operation::finished_state;
  return can_retire || has_ready_transfers() || (!is_dedicated && has_work()) || is_stopping_.load();
}

bool Scheduler::announce_sleep() {
  if (!is_concurrent_) return !has_event();
  awaited_operation_.store(first_pending_);
  workers_[0].is_sleeping.store(1);
  if (!has_event()) return true;
  announce_wakeup();
  return false;
}

void Scheduler::wait_for_work(Worker& worker, Duration spin_deadline) {
  while (spin_deadline != Duration::zero()) {
    for (int count = 0; count < polls_before_stealing; ++count) {
      pause_processor();
      if (worker.has_work()) return;
    }
    if (may_serve && progress_thread_->try_serve(serve_quickly)) spin_deadline = get_system_clock().get_time() + max_worker_spin_duration;
    if (has_work()) return;
    if (x_wspin) std::this_thread::yield();
    if (get_system_clock().get_time() >= spin_deadline) break;
  }
  sleeping_worker_count_.fetch_add(1);
  worker.is_sleeping.store(1);
  if (!has_work() && !is_stopping_.load()) worker.is_sleeping.wait(1);
  worker.is_sleeping.store(0);
  sleeping_worker_count_.fetch_sub(1);
}

void Scheduler::run_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  register_task_thread();
  SpinPolicy spin_policy(may_spin_);
  bool should_steal = true;
  try {
    while (!is_stopping_.load(std::memory_order_relaxed)) {
      if (Operation* operation =
              should_steal || is_depth_first() ? find_operation(worker_index) : take_operation_of(worker_index)) {
        should_steal = operation->plan->worker != worker_index;
        run_operation<true>(*operation, worker);
        if (may_serve) progress_thread_->try_serve(serve_quickly);
      } else {
        const Duration now = get_system_clock().get_time();
        const auto offset = worker.idle_time.load(std::memory_order_relaxed) - now;
        worker.idle_time.store(offset, std::memory_order_relaxed);
        wait_for_work(worker, spin_policy.should_spin(now) ? now + max_worker_spin_duration : Duration::zero());
        should_steal = true;
        worker.idle_time.store(offset + get_system_clock().get_time(), std::memory_order_relaxed);
      }
    }
  } catch (const std::exception&) {
    record_failure();
  }
}

void Scheduler::record_failure() {
  const std::lock_guard guard(failure_mutex_);
  if (!failure_) failure_ = std::current_exception();
  is_stopping_.store(true);
  notify_issuer();
}

std::uint64_t Scheduler::count_finished_work() const {
  std::uint64_t total = 0;
  for (const Worker& worker : workers_) total += worker.finished_count.load(std::memory_order_relaxed);
  return total;
}

std::chrono::nanoseconds Scheduler::get_total_idle_time() const {
  std::chrono::nanoseconds total{};
  for (const Worker& worker : workers_) {
    const auto idle_time = worker.idle_time.load(std::memory_order_relaxed);
    total += idle_time.count() < 0 ? idle_time + get_system_clock().get_time() : idle_time;
  }
  return total;
}

void Scheduler::rethrow_failure() const {
  if (!is_stopping_.load(std::memory_order_relaxed)) return;
  const std::lock_guard guard(failure_mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace reprise
