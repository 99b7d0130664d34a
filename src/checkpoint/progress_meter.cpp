#include "checkpoint/progress_meter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <utility>

namespace reprise::storage {
namespace {

constexpr Duration report_interval = std::chrono::seconds(1);

}  // namespace

void ProgressMeter::add_pending_bytes(std::uint64_t byte_count) {
  const std::scoped_lock lock(*monitor_);
  if (pending_bytes_ == 0) {
    interval_start_ = clock_.get_time();
    interval_bytes_ = 0;
  }
  pending_bytes_ += byte_count;
  report_if_due();
}

void ProgressMeter::add_finished_bytes(std::uint64_t byte_count) {
  const std::scoped_lock lock(*monitor_);
  pending_bytes_ -= std::min(byte_count, pending_bytes_);
  interval_bytes_ += byte_count;
  if (pending_bytes_ != 0) return report_if_due();
  if (std::exchange(is_reported_, false)) observer_.report_storage_progress(activity_, "");
}

void ProgressMeter::report_if_due() {
  const Duration elapsed_time = clock_.get_time() - interval_start_;
  if (elapsed_time < report_interval) return;
  const double rate =
      static_cast<double>(std::exchange(interval_bytes_, 0)) / std::chrono::duration<double>(elapsed_time).count();
  observer_.report_storage_progress(
      activity_, fmt::format("{:.1f} MB left at {:.1f} MB/s", static_cast<double>(pending_bytes_) / 1e6, rate / 1e6));
  interval_start_ += elapsed_time;
  is_reported_ = true;
}

}  // namespace reprise::storage
