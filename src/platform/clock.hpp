#pragma once

#include <chrono>
#include <cstdint>

namespace reprise {

using Duration = std::chrono::nanoseconds;

/// A timeout that never expires in practice, and that can be added to a time without overflow.
inline constexpr Duration no_timeout = std::chrono::hours(24 * 365 * 100);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// The scheduler's totals for one thread.
struct ThreadTimes {
  Duration run_time{};
  Duration run_delay{};          ///< For which it was runnable but had no core.
  std::int64_t slice_count = 0;  ///< How often it has got a core.
};

/// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;
  /// Monotonic time since an arbitrary origin that all processes of one machine share.
  virtual Duration get_time() = 0;
  /// As get_time(), but several times cheaper, with a resolution of up to 10 ms.
  virtual Duration get_coarse_time() { return get_time(); }
  virtual void sleep_for(Duration duration) = 0;
  /// Of the calling thread. Zeros if they are unknown.
  virtual ThreadTimes get_thread_times() { return {}; }
  /// The total over the cores on which the calling thread may run, in steps of 10 ms. 0 if it is unknown.
  virtual Duration get_idle_core_time() { return {}; }
};

Clock& get_system_clock();

}  // namespace reprise
