#include "execution/progress_thread.hpp"

#include <mutex>
#include <utility>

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
    if (std::exchange(previous_state, state) != state || state == unleased_state || state == serving_state) continue;
    if (!state_.compare_exchange_strong(state, serving_state)) continue;
    is_blocking_ = true;
    while (!is_handover_requested_ && serve_()) {
    }
    is_blocking_ = false;
    state_ = state;
  }
}

void ProgressThread::wait_for_handover() {
  is_handover_requested_ = true;
  if (is_blocking_) wake_();
  for (std::uint64_t state = state_; state == serving_state || !state_.compare_exchange_strong(state, unleased_state); state = state_)
    std::this_thread::yield();
  is_handover_requested_ = false;
}

}  // namespace reprise
