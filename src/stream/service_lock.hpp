#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

namespace reprise {

/// Lends a node's engine and futures to the ServiceThread while the program is outside the runtime.
///
/// The lock is asymmetric. The program enters with a plain store and a load, and the other thread pays for both with a
/// membarrier(2) when it takes over.
class ServiceLock {
 public:
  /// While one exists, the program's thread owns the state. They may nest.
  class Guard {
   public:
    explicit Guard(ServiceLock& lock) : lock_(lock) {
      if (lock_.depth_++ != 0) return;
      const std::uint64_t count = lock_.transition_count_.load(std::memory_order_relaxed) + 1;
      if (lock_.has_membarrier_) [[likely]] {
        lock_.transition_count_.store(count, std::memory_order_relaxed);
        std::atomic_signal_fence(std::memory_order_seq_cst);
      } else {
        lock_.transition_count_.store(count);
      }
      if (lock_.is_claimed_.load() != 0) [[unlikely]]
        lock_.wait_for_handover();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() {
      if (--lock_.depth_ != 0) return;
      lock_.transition_count_.store(lock_.transition_count_.load(std::memory_order_relaxed) + 1,
                                    std::memory_order_release);
    }

   private:
    ServiceLock& lock_;
  };

  /// `wake` ends a blocking call of `serve` in use_if_abandoned().
  explicit ServiceLock(std::function<void()> wake);

  /// For one other thread. If the program has had no Guard since the previous call, it calls `serve` until that returns
  /// false or the program enters. `serve` must not throw.
  void use_if_abandoned(absl::FunctionRef<bool()> serve);

  /// Calls `function` now, or, from inside `serve`, leaves it to run_deferred_calls().
  static void defer_to_program(std::function<void()> function);
  /// Needs a Guard.
  void run_deferred_calls() {
    if (deferred_calls_.empty()) [[likely]]
      return;
    for (const auto& function : std::exchange(deferred_calls_, {})) function();
  }

 private:
  [[gnu::cold]] void wait_for_handover();

  std::uint32_t depth_ = 0;
  bool has_membarrier_;
  std::atomic<std::uint64_t> transition_count_ = 0;  ///< Odd while the program has a Guard.
  std::atomic<int> is_claimed_ = 0;                  ///< An int is a futex of its own.
  std::uint64_t sampled_count_ = 1;
  int process_id_;
  std::function<void()> wake_;
  std::vector<std::function<void()>> deferred_calls_;
};

}  // namespace reprise
