#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "common/task_model.hpp"
#include "reprise/task.hpp"

namespace bench {

/// The body of a stand-in task on doubles: hashes every input in order, and derives every output from the hash.
class DigestTask {
 public:
  /// Spends the task's duration.
  DigestTask(reprise::PointIndex point, const TaskKey& key) : digest_(key.get_seed(point.value)) {
    perform_work(key, point.value);
  }

  DigestTask& add_input(std::span<const double> values);
  DigestTask& add_input(double value) {
    digest_ = mix_bits(digest_, std::bit_cast<std::uint64_t>(value));
    return *this;
  }
  /// Assigns distinct values to all elements.
  DigestTask& write_output(std::span<double> values);
  DigestTask& update_output(std::span<double> values) { return add_input(values).write_output(values); }
  /// A value in [0, 1) with a full mantissa, so that a sum of such values depends on its order.
  [[nodiscard]] double get_result() const { return 0x1p-53 * static_cast<double>(digest_ >> 11); }

 private:
  std::uint64_t digest_;
};

/// The test of a stand-in iterative solver. Its iteration count is uniform in [3, 12], and depends on the data.
inline bool has_converged(std::uint32_t iteration_count, double residual) {
  return iteration_count >= 3 && mix_bits(0, std::bit_cast<std::uint64_t>(residual)) % (13 - iteration_count) == 0;
}

}  // namespace bench
