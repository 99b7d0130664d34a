#pragma once

#include <sys/resource.h>

#include <atomic>

#include "platform/clock.hpp"

namespace reprise {

/// Decides whether idle workers spin. Spinning on a core that another process needs delays the very work that is
/// awaited, so it stops while the kernel preempts this process often.
class SpinPolicy {
 public:
  SpinPolicy(bool is_allowed, std::uint32_t worker_count)
      : is_allowed_(is_allowed), worker_count_(worker_count), should_spin_(is_allowed) {}

  /// Thread-safe.
  [[nodiscard]] bool should_spin() const { return should_spin_.load(std::memory_order_relaxed); }

  void update(Duration now) {
    if (!is_allowed_ || now - sample_time_ < sample_interval) return;
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto preemption_count = usage.ru_nivcsw - std::exchange(preemption_count_, usage.ru_nivcsw);
    const Duration worker_time = (now - std::exchange(sample_time_, now)) * worker_count_;
    // A worker that sleeps is preempted less, so calm samples alone do not show that the contention is over.
    if (preemption_count * min_preemption_interval > worker_time) resume_time_ = now + pause_duration;
    if (should_spin() != (now >= resume_time_)) should_spin_.store(now >= resume_time_, std::memory_order_relaxed);
  }

 private:
  static constexpr Duration sample_interval = std::chrono::milliseconds(100);
  static constexpr Duration min_preemption_interval = std::chrono::milliseconds(15);
  static constexpr Duration pause_duration = std::chrono::milliseconds(500);

  bool is_allowed_;
  std::uint32_t worker_count_;
  long preemption_count_ = 0;
  Duration sample_time_{};
  Duration resume_time_{};
  alignas(64) std::atomic<bool> should_spin_;
};

}  // namespace reprise
