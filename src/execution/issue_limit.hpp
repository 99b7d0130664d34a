#pragma once

#include <algorithm>
#include <cstdint>

#include "platform/clock.hpp"
#include "platform/experiment.hpp"

namespace reprise {

/// Keeps the operations in flight to about one second of work. A checkpoint is taken where issuing has got to, so a
/// full window of long tasks would delay it, and with it a stop that a batch scheduler has asked for. Beyond 1,024
/// operations for each worker, it keeps them to 1/32 of a second: a new tile map takes effect there too, and tasks
/// of low priority lag by the whole window.
class IssueLimit {
 public:
  IssueLimit(std::uint32_t worker_count, Duration now, std::uint64_t retired_count)
      : min_limit_(std::max<std::uint64_t>(64, 4 * std::uint64_t{worker_count})),
        full_limit_(1024 * std::uint64_t{worker_count}),
        start_time_(now),
        start_count_(retired_count) {}

  [[nodiscard]] std::uint64_t get_limit() const { return std::max(limit_ / 32, std::min(limit_, experiment::levels[experiment::long_lead] != 0 ? limit_ : full_limit_)); }
  [[nodiscard]] std::uint64_t get_min_limit() const { return min_limit_; }

  /// Lifts the shorter bound. The tasks of one tile can run consecutively only if most of a step has been issued.
  void allow_full_duration() { full_limit_ = ~std::uint64_t{0}; }

  /// `retired_count` is the number of operations that have finished so far.
  void update(Duration now, std::uint64_t retired_count) {
    const std::uint64_t count = retired_count - start_count_;
    if (now - start_time_ < target_duration) {
      limit_ = std::max(limit_, count);
      return;
    }
    // One stall, such as a slow peer's, halves the limit at most.
    limit_ =
        std::max({min_limit_, limit_ / 2, count / static_cast<std::uint64_t>((now - start_time_) / target_duration)});
    start_time_ = now;
    start_count_ = retired_count;
  }

 private:
  static constexpr Duration target_duration = std::chrono::seconds(1);

  std::uint64_t min_limit_;
  std::uint64_t full_limit_;
  std::uint64_t limit_ = std::max<std::uint64_t>(min_limit_, 1024);
  Duration start_time_;
  std::uint64_t start_count_;
};

}  // namespace reprise
