#include "io/fill_values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

namespace coastal::io {
namespace {

/// Of the measurements on each side of a value that decide about it.
constexpr std::size_t neighbor_count = 3;

/// `value` lies before `measurements[index]`.
bool is_outlier(double value, std::span<const double> measurements, std::size_t index) {
  if (measurements.empty()) return true;
  const std::size_t last = measurements.size() - 1;
  double maximum_step = 0;
  for (std::size_t row = index - std::min(index, neighbor_count); row < std::min(index + neighbor_count - 1, last);
       ++row)
    maximum_step = std::max(maximum_step, std::abs(measurements[row + 1] - measurements[row]));
  const auto [lower, upper] =
      std::minmax(measurements[index == 0 ? 0 : index - 1], measurements[std::min(index, last)]);
  // A smooth extremum exceeds its neighbours by less than half a step. Wind and discharge, which are positive, are
  // rough.
  const double step_count = value > 0 ? 2 : index == 0 || index > last ? 1.5 : 0.5;
  const double margin = std::clamp(step_count * maximum_step, std::abs(value) / 20, std::abs(value) / 2);
  return value < lower - margin || value > upper + margin;
}

}  // namespace

bool has_fill_form(double value) {
  const double magnitude = std::abs(value);
  return magnitude >= 1e9 || magnitude == 7777 || magnitude == 8888 || magnitude == 32767 || magnitude == 32768 ||
         (magnitude >= 9.99 && fmt::format("{}", magnitude).find_first_not_of("9.") == std::string::npos);
}

void remove_fill_values(std::span<double> values) {
  std::vector<double> measurements;
  std::vector<std::pair<double*, std::size_t>> candidates;
  for (double& value : values) {
    if (has_fill_form(value)) {
      candidates.emplace_back(&value, measurements.size());
    } else if (!std::isnan(value)) {
      measurements.push_back(value);
    }
  }
  for (const auto& [value, index] : candidates) {
    if (is_outlier(*value, measurements, index)) *value = std::numeric_limits<double>::quiet_NaN();
  }
}

}  // namespace coastal::io
