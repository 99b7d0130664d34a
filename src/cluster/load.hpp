// How busy the workers are: measured on each node, and merged up the tree with the heartbeats.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "stream/node_context.hpp"

namespace reprise::cluster {

/// Just below the interval of the program's periodic reports.
inline constexpr Duration min_load_period = std::chrono::milliseconds(4900);
inline constexpr std::size_t max_listed_load_count = 16;

struct WorkerLoad {
  std::uint32_t rank = 0;
  std::uint32_t busy_percent = 0;  ///< Of wall time, in the less busy of the last two periods.
  std::uint32_t task_percent = 0;  ///< Of the mean task count of a worker.
};

/// Maps a percentage to a number of workers.
using Histogram = std::map<std::uint32_t, std::uint32_t>;

/// Describes the workers of a subtree that have completed two periods. Its size does not grow with their number.
struct LoadSummary {
  std::vector<WorkerLoad> busiest_workers;  ///< Descending; at most `max_listed_load_count`.
  /// Counts the busier of each worker's last two periods. Periods are not aligned, so a worker that is first to report
  /// a busy phase of the program would otherwise stand out.
  Histogram busy_histogram;
  Histogram task_histogram;
  Duration min_issue_time = Duration::max();

  void merge(const LoadSummary& other);
};

std::size_t count_workers(const Histogram& histogram);
/// The lower median, or 0 if `histogram` is empty.
std::uint32_t find_median(const Histogram& histogram);

/// Divides the reports of one program into periods. A period lasts at least `min_load_period`, and until the program
/// has launched a task, so a wait for another node's serial phase does not fill two periods.
class LoadMeter {
 public:
  void add_report(const NodeReport& report);
  /// Empty before the end of the second period.
  [[nodiscard]] LoadSummary create_summary(std::uint32_t rank, std::size_t worker_count) const;
  /// The rate at which the whole run launched tasks, over the last two periods.
  [[nodiscard]] std::uint64_t get_tasks_per_hour() const;

 private:
  static constexpr std::size_t boundary_count = 3;

  std::deque<NodeReport> boundaries_;
};

}  // namespace reprise::cluster
