#pragma once

#include <atomic>
#include <thread>

namespace reprise {

inline void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

/// For the unsuccessful `attempt` to take a lock, counted from 0.
inline void back_off(int attempt) { attempt < 100 ? pause_processor() : std::this_thread::yield(); }

/// Starts to take the cache line of `address` from the cores that have read it.
inline void prefetch_for_writing(const void* address) {
#if defined(__x86_64__)
  __asm__ volatile("prefetchw (%0)" : : "r"(address));  // The builtin needs -mprfchw for this instruction.
#else
  __builtin_prefetch(address, 1);
#endif
}

/// For a lock that is held for a few nanoseconds.
template <bool IsConcurrent>
class SpinGuard {
 public:
  explicit SpinGuard(std::atomic<bool>& is_locked) : is_locked_(is_locked) {
    if constexpr (!IsConcurrent) return;
    for (int attempt = 0;
         is_locked_.load(std::memory_order_relaxed) || is_locked_.exchange(true, std::memory_order_acquire);
         ++attempt) {
      back_off(attempt);
    }
  }
  ~SpinGuard() {
    if constexpr (IsConcurrent) is_locked_.store(false, std::memory_order_release);
  }

 private:
  std::atomic<bool>& is_locked_;
};

}  // namespace reprise
