#include "cluster/load.hpp"

#include <algorithm>
#include <cmath>

namespace reprise::cluster {
namespace {

/// Bounds the size of the task histogram.
constexpr double max_task_ratio = 10;

std::uint32_t to_percent(double ratio, double max_ratio) {
  return std::lround(100 * std::clamp(ratio, 0.0, max_ratio));
}

std::uint32_t compute_busy_percent(const NodeReport& begin, const NodeReport& end) {
  const std::chrono::duration<double> idle_time = end.idle_time - begin.idle_time;
  return to_percent(1 - idle_time / (end.elapsed_time - begin.elapsed_time), 1);
}

}  // namespace

void LoadSummary::merge(const LoadSummary& other) {
  std::ranges::copy(other.busiest_workers, std::back_inserter(busiest_workers));
  std::ranges::stable_sort(busiest_workers, std::greater(), &WorkerLoad::busy_percent);
  busiest_workers.resize(std::min(busiest_workers.size(), max_listed_load_count));
  for (const auto& [percent, count] : other.busy_histogram) busy_histogram[percent] += count;
  for (const auto& [percent, count] : other.task_histogram) task_histogram[percent] += count;
  min_issue_time = std::min(min_issue_time, other.min_issue_time);
}

std::size_t count_workers(const Histogram& histogram) {
  std::size_t total = 0;
  for (const auto& [percent, count] : histogram) total += count;
  return total;
}

std::uint32_t find_median(const Histogram& histogram) {
  const std::size_t total = count_workers(histogram);
  std::size_t cumulative_count = 0;
  for (const auto& [percent, count] : histogram) {
    cumulative_count += count;
    if (2 * cumulative_count >= total) return percent;
  }
  return 0;
}

void LoadMeter::add_report(const NodeReport& report) {
  if (report.is_fast_forwarding || report.elapsed_time.count() == 0) return;
  if (!boundaries_.empty() && (report.elapsed_time - boundaries_.back().elapsed_time < min_load_period ||
                               report.task_position == boundaries_.back().task_position)) {
    return;
  }
  boundaries_.push_back(report);
  if (boundaries_.size() > boundary_count) boundaries_.pop_front();
}

LoadSummary LoadMeter::create_summary(std::uint32_t rank, std::size_t worker_count) const {
  if (boundaries_.size() < boundary_count) return {};
  const NodeReport& first = boundaries_.front();
  const NodeReport& last = boundaries_.back();
  const auto [low_percent, high_percent] =
      std::minmax({compute_busy_percent(first, boundaries_[1]), compute_busy_percent(boundaries_[1], last)});
  const std::uint64_t own_count =
      last.tasks_analyzed + last.tasks_replayed - first.tasks_analyzed - first.tasks_replayed;
  const std::uint32_t task_percent = to_percent(
      static_cast<double>(own_count * worker_count) / static_cast<double>(last.task_position - first.task_position),
      max_task_ratio);
  return {{{rank, low_percent, task_percent}}, {{high_percent, 1}}, {{task_percent, 1}}, last.issue_time};
}

std::uint64_t LoadMeter::get_tasks_per_hour() const {
  if (boundaries_.size() < boundary_count) return 0;
  const std::chrono::duration<double, std::chrono::hours::period> duration =
      boundaries_.back().elapsed_time - boundaries_.front().elapsed_time;
  return std::llround(static_cast<double>(boundaries_.back().task_position - boundaries_.front().task_position) /
                      duration.count());
}

}  // namespace reprise::cluster
