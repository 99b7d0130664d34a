#include "execution/progress_thread.hpp"

#include <mutex>
#include <utility>

#include "execution/spin_lock.hpp"

namespace reprise {
namespace {

/// Each sample preempts a worker for a few microseconds, and so does the handover at the end of a longer task.
constexpr auto progress_check_interval = std::chrono::milliseconds(4);

}  // namespace

void ProgressThread::watch_leases(const std::stop_token& stop) {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  std::uint64_t previous_state = unleased_state;
  while (!condition.wait_for(lock, stop, progress_check_interval, [&] { return stop.stop_requested(); })) {
    std::uint64_t state = state_.load();
    const bool has_worker_served = has_worker_served_.exchange(false, std::memory_order_relaxed);
    if (std::exchange(previous_state, state) != state || has_worker_served || !acquire_lease(state, serving_state))
      continue;
    while (!is_handover_requested_ && serve_()) {
    }
    state_ = state;
    state_.notify_one();
  }
}

bool ProgressThread::acquire_lease(std::uint64_t state, std::uint64_t user_state) {
  return state != unleased_state && state < worker_state && !is_handover_requested_.load(std::memory_order_relaxed) &&
         state_.compare_exchange_strong(state, user_state);
}

void ProgressThread::use_lease(absl::FunctionRef<bool()> serve) {
  const std::uint64_t state = state_.load(std::memory_order_relaxed);
  if (!acquire_lease(state, worker_state)) return;
  has_worker_served_.store(true, std::memory_order_relaxed);
  while (serve() && !is_handover_requested_.load(std::memory_order_relaxed)) {
  }
  state_.store(state, std::memory_order_release);
}

void ProgressThread::wait_for_handover() {
  is_handover_requested_ = true;
  for (int attempt = 0;; ++attempt) {
    std::uint64_t state = state_.load();
    if (state == lease_count_ && state_.compare_exchange_strong(state, unleased_state)) break;
    if (state != serving_state) {
      back_off(attempt);
      continue;
    }
    wake_();
    state_.wait(serving_state);
  }
  is_handover_requested_.store(false, std::memory_order_relaxed);
}

}  // namespace reprise
