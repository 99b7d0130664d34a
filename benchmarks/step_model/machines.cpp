#include "step_model/machines.hpp"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iterator>
#include <random>
#include <sstream>
#include <stdexcept>

namespace step_model {
namespace {

constexpr double interval_seconds = 0.1;
/// Typical slownesses ignore stalls beyond this factor.
constexpr double max_counted_slowness = 4;
/// A trace with a higher typical slowness is that of a machine that stalls. Clusters have had one at most.
constexpr double stalling_slowness = 2.2;

/// A fourth-power mean, so that bursts count more than in the mean.
double compute_typical_slowness(const std::vector<double>& speeds) {
  double total = 0;
  for (const double speed : speeds) total += std::pow(std::min(1 / speed, max_counted_slowness), 4);
  return std::pow(total / static_cast<double>(speeds.size()), 0.25);
}

std::vector<std::vector<double>> read_traces(const std::string& path) {
  std::vector<std::vector<double>> traces;
  std::vector<double> values;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    const auto& trace = traces.emplace_back(std::istream_iterator<double>(words), std::istream_iterator<double>());
    if (trace.empty() || !words.eof() || std::ranges::min(trace) <= 0)
      throw std::runtime_error(path + ": line " + std::to_string(traces.size()) + " must list positive numbers");
    values.insert(values.end(), trace.begin(), trace.end());
  }
  if (traces.empty()) throw std::runtime_error(path + " is empty or cannot be read");
  std::ranges::sort(values);
  for (auto& trace : traces) {
    for (double& value : trace) value /= values[values.size() / 2];
  }
  return traces;
}

}  // namespace

Machines::Machines(const std::string& path, std::uint32_t machine_count, std::uint32_t seed) {
  auto traces = read_traces(path);
  std::mt19937 random(seed);
  while (speeds_.size() < machine_count) {
    const auto trace = traces.begin() + static_cast<std::ptrdiff_t>(random() % traces.size());
    auto& speeds = speeds_.emplace_back(*trace);
    std::ranges::rotate(speeds, speeds.begin() + static_cast<std::ptrdiff_t>(random() % speeds.size()));
    if (traces.size() > 1 && compute_typical_slowness(speeds) > stalling_slowness) traces.erase(trace);
  }
}

double Machines::get_slowness(std::uint32_t machine, double time) const {
  const auto& speeds = speeds_[machine];
  return 1 / speeds[static_cast<std::size_t>(std::max(time, 0.0) / interval_seconds) % speeds.size()];
}

double Machines::get_finish_time(std::uint32_t machine, double time, double work_seconds) const {
  const auto& speeds = speeds_[machine];
  for (auto interval = static_cast<std::size_t>(time / interval_seconds);; ++interval) {
    const double speed = speeds[interval % speeds.size()];
    const double end_time = static_cast<double>(interval + 1) * interval_seconds;
    if (work_seconds <= (end_time - time) * speed) return time + work_seconds / speed;
    work_seconds -= (end_time - time) * speed;
    time = end_time;
  }
}

void Machines::keep_fastest(std::uint32_t machine_count) {
  std::vector<double> slownesses(speeds_.size());
  std::ranges::transform(speeds_, slownesses.begin(), compute_typical_slowness);
  while (speeds_.size() > machine_count) {
    const auto slowest = std::ranges::max_element(slownesses);
    speeds_.erase(speeds_.begin() + (slowest - slownesses.begin()));
    slownesses.erase(slowest);
  }
}

void Machines::remove_variation() { std::ranges::fill(speeds_, std::vector<double>{1}); }

}  // namespace step_model
