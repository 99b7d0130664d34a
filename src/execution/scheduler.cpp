#include "execution/scheduler.hpp"

#include <algorithm>
#include <chrono>

#include "execution/spin_lock.hpp"
#include "execution/task_watchdog.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

/// Outlasts a long task or a preemption of another worker.
constexpr auto max_worker_spin_duration = std::chrono::milliseconds(20);
/// After this, a spinning worker lets background threads and processes use its core.
constexpr auto worker_yield_delay = std::chrono::microseconds(200);
/// A worker that has waited this long may be keeping another from their common CPU.
constexpr auto cpu_check_delay = std::chrono::microseconds(50);
/// A spinning worker steals only from one that has had work at two checks this far apart. A short task runs sooner on
/// the worker whose cache has its tile.
constexpr auto steal_delay = std::chrono::microseconds(10);
constexpr int polls_per_clock_read = 32;
/// The issuing thread runs up to this many tasks after each compiled fragment, so that the other lanes need not wait.
constexpr std::size_t max_tasks_between_fragments = 64;

/// For a thread that waits in a compiled fragment, and does not spin.
void sleep_between_polls(Duration idle_duration) {
  std::this_thread::sleep_for(std::clamp<Duration>(idle_duration / 8, Duration(1), std::chrono::milliseconds(1)));
}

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
                     std::function<void()> wake_issuer, std::function<void(bool)> serve_network)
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
      is_instrumented_(options.is_checked || options.profiler != nullptr),
      profiler_(options.profiler),
      ring_(2 * window_size_),
      chains_(ring_, options.worker_count, options.strip_bytes),
      messages_(window_size_),
      workers_(options.worker_count),
      schedules_(options, runner, ring_),
      cpu_spreader_(options.worker_count, options.layout),
      issued_count_(options.initial_position),
      first_pending_(options.initial_position) {
  workers_[0].scratch.is_issuer = !(is_concurrent_ && is_distributed_);  // It posts its results during a lease.
  for (Worker& worker : workers_) {
    worker.queue = std::vector<std::atomic<std::uint32_t>>(window_size_);
    worker.scratch.worker_index = &worker - workers_.data();
  }
  experiment::start();
  experiment::note("engine");
  start_threads();
}

void Scheduler::start_threads() {
  if (is_concurrent_ && is_distributed_)
    progress_thread_ = std::make_unique<ProgressThread>([this] { return serve_network(true); }, wake_issuer_);
  try {
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      workers_[index].thread.emplace(workers_.size(), [this, index] { run_worker(index); });
    }
  } catch (const Error&) {
    stop();
    throw;
  }
}

bool Scheduler::serve_network(bool may_block) {
  try {
    serve_network_(may_block);
    return true;
  } catch (const std::exception&) {
    record_failure();
    return false;
  }
}

void Scheduler::serve_while_idle(std::size_t worker_index, Duration end_time) {
  progress_thread_->use_lease([&] {
    return serve_network(false) && !workers_[worker_index].has_work() && !schedules_.has_ready_task(worker_index) &&
           get_system_clock().get_time() < end_time;
  });
}

void Scheduler::stop() {
  is_stopping_.store(true);
  for (std::size_t index = 1; index < workers_.size(); ++index) {
    wake_worker(index);
    workers_[index].thread.reset();
  }
  progress_thread_.reset();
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
    worker.scratch.sample_countdown =
        sampler_->add_sample(worker_index, *operation.plan, operation.position, start_time);
  if (profiler_ != nullptr) profiler_->record_end(operation.index);
}

template <bool IsConcurrent>
void Scheduler::finish_chain(Operation& task, Worker& worker) {
  // In a queue, the next task would wait behind other chains although nothing of it is left to run.
  for (Operation* next = &task; next != nullptr;) {
    worker.count_operations(1);
    release_successors<IsConcurrent>(*std::exchange(next, nullptr), [&](Operation& successor) {
      const bool has_run = next == nullptr && successor.plan->is_chained && chains_.has_run(successor);
      if (has_run) next = &successor;
      return has_run;
    });
    if (next != nullptr) run_general_operation(*next, worker, --worker.scratch.sample_countdown == 0 && sampler_);
  }
}

template <bool IsConcurrent>
inline void Scheduler::run_operation(Operation& operation, Worker& worker) {
  const ProgressThread::Lease lease(IsConcurrent && &worker == workers_.data() ? progress_thread_.get() : nullptr);
  const bool is_sampled =
      operation.plan->kind == OperationKind::task && --worker.scratch.sample_countdown == 0 && sampler_;
  struct Timer {
    Duration start = get_system_clock().get_time();
    ~Timer() { experiment::task_ns += (get_system_clock().get_time() - start).count(); }
  } timer;
  if (operation.plan->is_plain && !is_instrumented_ && !is_sampled) [[likely]] {
    OperationRunner::run_plain_task(operation);
  } else {
    worker.scratch.round = operation.get_round();
    run_general_operation(operation, worker, is_sampled);
    if (operation.plan->is_chained) [[unlikely]]
      return finish_chain<IsConcurrent>(operation, worker);
  }
  worker.count_operations(1);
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

void Scheduler::add_fragment(const WorkerSchedule& schedule, LaunchArena& arena, std::uint64_t first_operation,
                             std::uint64_t position) {
  compiled_end_ = issued_count_ = first_operation + schedule.operation_count;
  schedules_.add_fragment(schedule, arena, first_operation, position);
  start_fragments();
  if (!is_running_fragments()) return;
  cpu_spreader_.record_cpu(0);
  const FloatEnvironmentScope scope;
  run_fragments(max_tasks_between_fragments);
}

void Scheduler::start_fragments() {
  if (!schedules_.start_fragments(first_pending_) || sleeping_worker_count_.load() == 0) return;
  for (std::size_t index = 1; index < workers_.size(); ++index) wake_worker(index);
}

std::size_t Scheduler::serve_fragments() {
  if (!is_distributed_) return 0;
  std::size_t count = schedules_.complete_lists();
  schedules_.unblock_transfers([&](std::uint64_t index) {
    Operation& transfer = get_operation(index);
    transfer.gate_count -= Operation::blocking_gate;
    if (transfer.gate_count == 0) transfer_runner_.run_transfer(transfer);
    ++count;
  });
  if (count != 0 && !messenger_.needs_socket_polls()) messenger_.flush();
  return count;
}

std::size_t Scheduler::run_fragments(std::size_t limit) {
  std::size_t served_count = serve_fragments();
  const bool may_delay = is_distributed_ && !is_serving_by_workers() && !messenger_.needs_socket_polls();
  const std::size_t task_count = schedules_.run_issuer_tasks(limit, workers_[0].scratch, progress_thread_.get(),
                                                             may_delay, [&] { served_count += serve_fragments(); });
  return served_count + task_count;
}

void Scheduler::retire_fragments() {
  if (is_running_fragments()) {
    const auto [operation_count, task_count] = schedules_.retire_fragments();
    if (operation_count == 0) return;
    first_pending_ += operation_count;
    retired_lane_task_count_ += task_count;
    sleep_start_time_ = {};
  }
  if (schedules_.is_drained() || is_running_fragments()) return;
  while (first_pending_ != schedules_.get_first_operation() && get_operation(first_pending_).is_finished())
    ++first_pending_;
  start_fragments();
}

void Scheduler::for_each_pending_task(absl::FunctionRef<void(const OperationPlan&, std::uint64_t)> visit) const {
  const auto visit_ring = [&](std::uint64_t begin, std::uint64_t end) {
    for (std::uint64_t index = begin; index != end; ++index) {
      const Operation& operation = ring_[index & ring_mask_];
      if (!operation.is_finished() && operation.plan->kind == OperationKind::task)
        visit(*operation.plan, operation.position);
    }
  };
  std::uint64_t begin = first_pending_;
  schedules_.for_each_fragment([&](std::uint64_t first_operation, std::uint64_t end) {
    visit_ring(std::exchange(begin, end), first_operation);
  });
  visit_ring(begin, issued_count_);
  schedules_.for_each_pending_task(visit);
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

std::size_t Scheduler::find_earliest_worker(std::size_t worker_index) {
  constexpr std::size_t max_compared_worker_count = 8;  // Each comparison takes a lock.
  std::size_t earliest_index = worker_index;
  std::optional<Round> earliest_round;
  for (std::size_t offset = 0; offset < std::min(workers_.size(), max_compared_worker_count); ++offset) {
    const std::size_t index = (worker_index + offset) % workers_.size();
    Worker& worker = workers_[index];
    if (worker.ready_count.load(std::memory_order_relaxed) == 0) continue;
    const SpinGuard<true> guard(worker.is_locked);
    if (worker.ready.empty() || (earliest_round && !is_earlier(worker.ready.front().round, *earliest_round))) continue;
    earliest_round = worker.ready.front().round;
    earliest_index = index;
  }
  return earliest_index;
}

Operation* Scheduler::find_operation(std::size_t worker_index) {
  if (is_stealing_by_round_.load(std::memory_order_relaxed) && is_depth_first()) {
    if (Operation* operation = take_operation_of(find_earliest_worker(worker_index))) return operation;
  }
  // Workers sleep when the cores are contended, and one that is polling may then have been preempted.
  const bool trusts_polling = sleeping_worker_count_.load(std::memory_order_relaxed) == 0;
  for (std::size_t offset = 0; offset < workers_.size(); ++offset) {
    const std::size_t victim = worker_index + offset - (worker_index + offset < workers_.size() ? 0 : workers_.size());
    if (offset != 0 && trusts_polling && workers_[victim].is_polling.load(std::memory_order_relaxed)) continue;
    if (Operation* operation = take_operation_of(victim)) return operation;
  }
  return nullptr;
}

template <bool IsConcurrent>
std::size_t Scheduler::run_on_issuer(std::size_t limit) {
  Worker& worker = workers_[0];
  for (std::size_t count = 0;; ++count) {
    if (has_ready_transfers()) count += run_ready_transfers();
    if (IsConcurrent && experiment::has(4)) return count;
    Operation* operation = count >= limit ? take_ready<IsConcurrent>(worker, false)
                           : IsConcurrent ? find_operation(0)
                                          : take_operation<false>(worker);
    if (operation == nullptr) return count;
    run_operation<IsConcurrent>(*operation, worker);
  }
}

std::size_t Scheduler::run_operations(std::size_t limit) {
  if (!is_concurrent_) return run_on_issuer<false>(limit);
  cpu_spreader_.record_cpu(0);
  return is_running_fragments() ? run_fragments(limit) : run_on_issuer<true>(limit);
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
  if (experiment::has(64) && worker_index >= 4 && !is_stopping_.load() && !has_compiled_fragments()) return false;
  if (is_sleeping.load() == 0 || is_sleeping.exchange(0) == 0) return false;
  if (worker_index == 0) {
    wake_issuer_();
  } else {
    is_sleeping.notify_one();
  }
  return true;
}

void Scheduler::wake_for_work(std::size_t worker_index) {
  if ((worker_index != 0 || !experiment::has(4)) && wake_worker(worker_index)) return;
  if (sleeping_worker_count_.load() != 0) {
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      if (wake_worker(index)) return;
    }
  }
  if (!experiment::has(4)) wake_worker(0);
}

bool Scheduler::has_event() const {
  const bool can_retire = !is_drained() && ring_[first_pending_ & ring_mask_].state.load() == Operation::finished_state;
  return can_retire || is_running_fragments() || has_ready_transfers() || (!experiment::has(4) && has_work()) ||
         is_stopping_.load();
}

bool Scheduler::announce_sleep() {
  if (!is_concurrent_) return !has_event();
  if (is_running_fragments()) {
    const Duration now = get_system_clock().get_time();
    if (sleep_start_time_ == Duration::zero()) sleep_start_time_ = now;
    sleep_between_polls(now - sleep_start_time_);
    schedules_.request_scan();
    if (is_distributed_) messenger_.poll(Duration::zero());
    return false;
  }
  awaited_operation_.store(first_pending_);
  workers_[0].is_sleeping.store(1);
  if (!has_event()) return true;
  announce_wakeup();
  return false;
}

std::optional<bool> Scheduler::spin_for_work(std::size_t worker_index, Duration start_time, Duration max_duration) {
  Worker& worker = workers_[worker_index];
  Worker* victim = nullptr;
  for (Duration check_time = start_time + steal_delay; !is_stopping_.load(std::memory_order_relaxed);) {
    for (int count = 0; count < polls_per_clock_read; ++count) {
      if (worker.has_work() || schedules_.has_ready_task(worker_index)) return false;
      pause_processor();
    }
    if (is_serving_by_workers()) serve_while_idle(worker_index, check_time);
    const Duration now = get_system_clock().get_time();
    if (now < check_time) continue;
    if (victim != nullptr && victim->has_work()) {
      victim->is_polling.store(false, std::memory_order_relaxed);  // It has been preempted if it is polling.
      return true;
    }
    const auto busy_worker = std::ranges::find_if(workers_, &Worker::has_work);
    victim = busy_worker != workers_.end() ? &*busy_worker : nullptr;
    schedules_.check_issuer(worker_index);
    // Under contention, an idle core lets the kernel run the worker for which the others wait.
    const bool is_contended = has_contention();
    if (now - start_time >= (is_contended ? worker_yield_delay : max_duration)) return std::nullopt;
    if (now - start_time >= cpu_check_delay && !is_contended) cpu_spreader_.leave_shared_cpu(worker_index, now);
    if (now - start_time >= worker_yield_delay) {
      worker.is_polling.store(false, std::memory_order_relaxed);
      cpu_spreader_.yield_cpu(worker_index, !is_contended);
      worker.is_polling.store(true, std::memory_order_relaxed);
    }
    check_time = now + steal_delay;
  }
  return false;
}

bool Scheduler::wait_for_work(std::size_t worker_index, Duration start_time, Duration spin_duration) {
  Worker& worker = workers_[worker_index];
  if (spin_duration > Duration::zero()) {
    worker.is_polling.store(true, std::memory_order_relaxed);
    const std::optional<bool> should_steal = spin_for_work(worker_index, start_time, spin_duration);
    worker.is_polling.store(false, std::memory_order_relaxed);
    if (should_steal) return *should_steal;
  }
  while (schedules_.has_fragment(worker_index) && !worker.has_work() && !is_stopping_.load()) {
    if (schedules_.has_ready_task(worker_index)) return false;
    sleep_between_polls(get_system_clock().get_time() - start_time);
    schedules_.check_issuer(worker_index);
  }
  sleeping_worker_count_.fetch_add(1);
  worker.is_sleeping.store(1);
  if (!has_work() && !schedules_.has_fragment(worker_index) && !is_stopping_.load()) worker.is_sleeping.wait(1);
  worker.is_sleeping.store(0);
  sleeping_worker_count_.fetch_sub(1);
  return true;
}

void Scheduler::run_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  register_task_thread();
  SpinPolicy spin_policy(may_spin_);
  WaitHistory waits;
  bool should_steal = true;
  bool is_contended = false;
  try {
    while (!is_stopping_.load(std::memory_order_relaxed)) {
      if (schedules_.run_tasks(worker_index, worker.scratch, is_stopping_)) {
        should_steal = false;
      } else if (Operation* operation = should_steal ? find_operation(worker_index) : take_operation_of(worker_index)) {
        should_steal = operation->plan->worker != worker_index || is_depth_first();
        run_operation<true>(*operation, worker);
        if (is_serving_by_workers() && has_ready_transfers()) {
          progress_thread_->use_lease([this] {
            serve_network(false);
            return false;
          });
        }
      } else {
        const Duration now = get_system_clock().get_time();
        const auto offset = worker.idle_time.load(std::memory_order_relaxed) - now;
        worker.idle_time.store(offset, std::memory_order_relaxed);
        const bool should_spin = spin_policy.should_spin(now);
        if (may_spin_ && std::exchange(is_contended, !should_spin) == should_spin)
          contended_worker_count_.fetch_add(should_spin ? -1 : 1, std::memory_order_relaxed);
        const Duration spin_duration = waits.is_mostly_idle(now) ? worker_yield_delay : max_worker_spin_duration;
        should_steal = wait_for_work(worker_index, now,
                                     should_spin && !experiment::has(1) ? (experiment::has(32)    ? Duration(100000)
                                                                           : experiment::has(128) ? Duration(1000000)
                                                                                                  : spin_duration)
                                                                        : Duration::zero());
        const Duration end_time = get_system_clock().get_time();
        waits.record_wait(now, end_time);
        worker.idle_time.store(offset + end_time, std::memory_order_relaxed);
        cpu_spreader_.record_cpu(worker_index);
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
  std::uint64_t total = retired_lane_task_count_;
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
