#pragma once

#include "platform/platform.hpp"

namespace reprise::storage {

/// Admits one chunk of a checkpoint's copies each time that this machine has been idle. The other nodes wait for a
/// machine without idle time, so a chunk there delays the whole run. See journal/checkpoint-pacing.md. For one thread.
class IdleTimeGate {
 public:
  /// How often a waiting caller should retry.
  static constexpr Duration poll_interval = std::chrono::milliseconds(5);

  explicit IdleTimeGate(Platform& platform)
      : platform_(platform), call_time_(platform.get_clock().get_time()), idle_time_(platform.get_idle_time()) {}

  /// Returns whether a chunk may pass now. Always true if the machine was hardly idle before the transfer began, since
  /// waiting would then only make the checkpoint older.
  bool try_pass();

 private:
  Platform& platform_;
  Duration call_time_;  ///< Of the latest try_pass().
  Duration idle_time_;  ///< Platform::get_idle_time() at the latest chunk, or at the start of the transfer.
  bool has_slack_ = false;
};

}  // namespace reprise::storage
