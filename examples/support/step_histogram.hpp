#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <iomanip>
#include <sstream>
#include <string>
#include <vector>

namespace examples {

/// Distribution of step durations. Percentiles have a relative error of at most 0.25%; the rate and maximum are exact.
class StepHistogram {
 public:
  /// The first `warmup_step_count` steps are discarded, unless no other step follows them.
  explicit StepHistogram(std::uint64_t warmup_step_count) : warmup_step_count_(warmup_step_count) {}

  void add_step(double seconds) {
    if (added_count_++ == warmup_step_count_) {
      std::fill(buckets_.begin(), buckets_.end(), 0);
      step_count_ = 0;
      total_seconds_ = maximum_seconds_ = 0;
    }
    const auto bucket = std::lround(std::log(std::max(seconds / minimum_seconds, 1.0)) / bucket_width);
    ++buckets_[std::min(static_cast<std::size_t>(bucket), bucket_count - 1)];
    ++step_count_;
    total_seconds_ += seconds;
    maximum_seconds_ = std::max(maximum_seconds_, seconds);
  }

  /// Returns 0 if no step was measured.
  [[nodiscard]] double get_steps_per_second() const {
    return total_seconds_ > 0 ? static_cast<double>(step_count_) / total_seconds_ : 0;
  }

  /// Nearest-rank percentile in milliseconds, for `fraction` in (0, 1].
  [[nodiscard]] double get_percentile_ms(double fraction) const {
    auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(step_count_)));
    if (rank >= step_count_) return 1e3 * maximum_seconds_;
    std::size_t bucket = 0;
    while (rank > buckets_[bucket]) rank -= buckets_[bucket++];
    return 1e3 * std::min(maximum_seconds_, minimum_seconds * std::exp(static_cast<double>(bucket) * bucket_width));
  }

  /// One JSON object. `extra_members` is empty or JSON text such as `"mass":1.5,"tiles":4`.
  [[nodiscard]] std::string format_json(std::uint64_t checksum, const std::string& extra_members = "") const {
    std::ostringstream json;
    json << R"({"checksum":")" << std::hex << std::setfill('0') << std::setw(16) << checksum << std::dec
         << R"(","steps_per_second":)" << get_steps_per_second() << R"(,"step_ms":{"p50":)" << get_percentile_ms(0.5)
         << R"(,"p99":)" << get_percentile_ms(0.99) << R"(,"p999":)" << get_percentile_ms(0.999) << R"(,"max":)"
         << get_percentile_ms(1) << R"(},"measured_steps":)" << step_count_ << (extra_members.empty() ? "" : ",")
         << extra_members << '}';
    return json.str();
  }

 private:
  static constexpr double minimum_seconds = 1e-9;
  static constexpr double bucket_width = 0.005;  // Natural logarithm of the ratio between consecutive buckets.
  static constexpr std::size_t bucket_count = 6500;

  std::uint64_t warmup_step_count_;
  std::uint64_t added_count_ = 0;
  std::uint64_t step_count_ = 0;
  double total_seconds_ = 0;
  double maximum_seconds_ = 0;
  std::vector<std::uint64_t> buckets_ = std::vector<std::uint64_t>(bucket_count);
};

}  // namespace examples
