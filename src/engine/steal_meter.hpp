#pragma once

#include <cstdint>

namespace reprise {

/// Measures for how long a hypervisor withholds the machine's cores.
class StealMeter {
 public:
  /// Totals over all cores.
  struct Times {
    float stolen_seconds = 0;  ///< A core was runnable, but the hypervisor ran something else.
    float running_seconds = 0;
  };

  /// Returns the times since the previous call. They are 0 in the first call, and if /proc/stat cannot be read.
  Times take_times();

 private:
  std::int64_t stolen_tick_count_ = 0;
  std::int64_t running_tick_count_ = 0;
};

}  // namespace reprise
