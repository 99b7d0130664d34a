#pragma once

#include <chrono>

namespace reprise {

using Duration = std::chrono::nanoseconds;

/// A timeout that never expires in practice, and that can be added to a time without overflow.
inline constexpr Duration no_timeout = std::chrono::hours(24 * 365 * 100);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Sums over all CPUs of a machine, since its start.
struct MachineTimes {
  Duration busy_time{};
  Duration steal_time{};  ///< A CPU wanted to run, and a hypervisor ran something else.
};

/// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;
  /// Monotonic time since an arbitrary origin that all processes of one machine share.
  virtual Duration get_time() = 0;
  /// As get_time(), but several times cheaper, with a resolution of up to 10 ms.
  virtual Duration get_coarse_time() { return get_time(); }
  /// Zero where they are unknown.
  virtual MachineTimes read_machine_times() { return {}; }
  virtual void sleep_for(Duration duration) = 0;
};

Clock& get_system_clock();

}  // namespace reprise
