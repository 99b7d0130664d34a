#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <thread>

namespace reprise {

/// Moves the node's messages while the issuing thread runs a task, so that the other workers can continue. Any worker
/// may do that between its own tasks. A thread of its own takes over if none has for some milliseconds.
class ProgressThread {
 public:
  /// While it exists, the issuing thread does not use the event loop's state, and one other thread at a time may.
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

  /// Unless a lease exists and no other thread uses it, it does nothing. Otherwise it calls `serve`, which must neither
  /// block nor throw, until that returns false or the lease ends.
  void use_lease(absl::FunctionRef<bool()> serve);

 private:
  static constexpr std::uint64_t unleased_state = 0, serving_state = ~std::uint64_t{0},
                                 worker_state = serving_state - 1;

  void watch_leases(const std::stop_token& stop);
  /// Replaces `state`, if it is the number of the current lease, with `user_state`.
  bool acquire_lease(std::uint64_t state, std::uint64_t user_state);
  void wait_for_handover();

  std::function<bool()> serve_;
  std::function<void()> wake_;
  std::uint64_t lease_count_ = 0;
  /// One of the constants, or the number of the current lease while no thread uses it.
  alignas(64) std::atomic<std::uint64_t> state_ = unleased_state;
  std::atomic<bool> is_handover_requested_ = false;
  std::atomic<bool> has_worker_served_ = false;  ///< Since the last sample.
  alignas(64) std::jthread thread_;
};

}  // namespace reprise
