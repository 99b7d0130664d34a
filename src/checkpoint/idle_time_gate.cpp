#include "checkpoint/idle_time_gate.hpp"

#include <utility>

namespace reprise::storage {
namespace {

/// The resolution of the kernel's counter, and about the CPU time of a chunk on a virtual machine.
constexpr Duration idle_time_per_chunk = std::chrono::milliseconds(10);
/// A call after a longer pause begins a new transfer.
constexpr Duration min_transfer_pause = std::chrono::milliseconds(250);
constexpr int max_time_per_idle_time = 10;

}  // namespace

bool IdleTimeGate::try_pass() {
  const Duration now = platform_.get_clock().get_time();
  const Duration pause = now - std::exchange(call_time_, now);
  const Duration idle_time = platform_.get_idle_time();
  if (pause > min_transfer_pause)
    has_slack_ = max_time_per_idle_time * (idle_time - std::exchange(idle_time_, idle_time)) >= pause;
  if (has_slack_ && idle_time - idle_time_ < idle_time_per_chunk) return false;
  idle_time_ = idle_time;
  return true;
}

}  // namespace reprise::storage
