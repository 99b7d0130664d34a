#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace step_model {

/// One-core machines whose speeds follow recorded traces. A typical machine has the speed 1.
class Machines {
 public:
  /// Each line of the file at `path` has one machine's work in consecutive intervals of 100 ms. Each of the
  /// `machine_count` machines repeats a random line from a random offset.
  Machines(const std::string& path, std::uint32_t machine_count, std::uint32_t seed);

  [[nodiscard]] std::uint32_t get_count() const { return static_cast<std::uint32_t>(speeds_.size()); }
  [[nodiscard]] double get_slowness(std::uint32_t machine, double time) const;
  /// When `machine` completes work that starts at `time` and takes a typical machine `work_seconds`.
  [[nodiscard]] double get_finish_time(std::uint32_t machine, double time, double work_seconds) const;

  /// Keeps the `machine_count` machines that are least often slow, in their order.
  void keep_fastest(std::uint32_t machine_count);
  /// Gives every machine the speed 1.
  void remove_variation();

 private:
  std::vector<std::vector<double>> speeds_;
};

}  // namespace step_model
