#pragma once

#include <chrono>

namespace reprise {

/// Spins until the thread has run for `duration`. Gaps between two clock readings, in which the kernel, another process
/// or a hypervisor had the core, do not count.
inline void spin_for(std::chrono::nanoseconds duration) {
  for (auto previous = std::chrono::steady_clock::now(); duration.count() > 0;) {
    const auto now = std::chrono::steady_clock::now();
    if (now - previous < std::chrono::microseconds(2)) duration -= now - previous;
    previous = now;
  }
}

}  // namespace reprise
