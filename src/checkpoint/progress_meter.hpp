#pragma once

#include <memory>
#include <string>

#include "checkpoint/storage.hpp"

namespace reprise::storage {

/// Tells the user how many bytes an activity has left, and its rate, once it has lasted a second. Thread-safe.
class ProgressMeter {
 public:
  ProgressMeter(Platform& platform, StorageObserver& observer, std::string activity)
      : clock_(platform.get_clock()),
        observer_(observer),
        activity_(std::move(activity)),
        monitor_(platform.create_monitor()) {}

  void add_pending_bytes(std::uint64_t byte_count);
  void add_finished_bytes(std::uint64_t byte_count);

 private:
  void report_if_due();

  Clock& clock_;
  StorageObserver& observer_;
  const std::string activity_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::uint64_t pending_bytes_ = 0;
  std::uint64_t interval_bytes_ = 0;  ///< Finished since interval_start_.
  Duration interval_start_{0};
  bool is_reported_ = false;
};

}  // namespace reprise::storage
