#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <thread>

namespace reprise {

/// Moves the node's messages while the issuing thread runs a long task, so that the other workers can continue.
class ProgressThread {
 public:
  /// While it exists, the issuing thread does not use the event loop's state, and the progress thread may.
  class Lease {
   public:
    /// Does nothing if `thread` is null.
    explicit Lease(ProgressThread* thread) : thread_(thread) {
      if (thread_ != nullptr) thread_->state_.store(++thread_->lease_count_, std::memory_order_release);
    }
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() {
      if (thread_ == nullptr) return;
      std::uint64_t expected = thread_->lease_count_;
      if (!thread_->state_.compare_exchange_strong(expected, unleased_state)) thread_->wait_for_handover();
    }

   private:
    ProgressThread* thread_;
  };

  /// `serve` moves messages and may block until `wake` is called. It returns false after a failure.
  ProgressThread(std::function<bool()> serve, std::function<void()> wake)
      : serve_(std::move(serve)),
        wake_(std::move(wake)),
        thread_([this](const std::stop_token& stop) { watch_leases(stop); }) {}

  /// Calls `serve` on the calling thread if a lease exists and no other thread serves. `serve` must not block.
  template <class Serve>
  bool try_serve(const Serve& serve) {
    std::uint64_t state = state_.load(std::memory_order_relaxed);
    if (state == unleased_state || state == serving_state || is_handover_requested_ || !state_.compare_exchange_strong(state, serving_state))
      return false;
    serve();
    state_ = state;
    return true;
  }

 private:
  static constexpr std::uint64_t unleased_state = 0, serving_state = ~std::uint64_t{0};

  void watch_leases(const std::stop_token& stop);
  void wait_for_handover();

  std::function<bool()> serve_;
  std::function<void()> wake_;
  std::uint64_t lease_count_ = 0;
  std::atomic<std::uint64_t> state_ = unleased_state;  ///< Or serving_state, or the number of the current lease.
  std::atomic<bool> is_handover_requested_ = false;
  std::atomic<bool> is_blocking_ = false;
  std::jthread thread_;
};

}  // namespace reprise
