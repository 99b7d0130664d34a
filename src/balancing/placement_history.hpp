#pragma once

#include <deque>
#include <string>

#include "balancing/load_report.hpp"

namespace reprise {

inline constexpr const char* placement_document_name = "placement";

/// The load of each node over time and the latest migrations, for `reprise explain`. Its size is bounded.
class PlacementHistory {
 public:
  struct Migration {
    double time_seconds = 0;
    std::uint64_t task_position = 0;
    std::uint64_t tile_count = 0;
    std::uint64_t bytes = 0;
    double duration_seconds = 0;
  };

  /// `window` has ended at `time_seconds`.
  void add_window(double time_seconds, const LoadWindow& window);
  void add_migration(const Migration& migration);
  [[nodiscard]] std::string format_json() const;

 private:
  struct Interval {
    double end_seconds = 0;
    double measured_seconds = 0;
    std::vector<float> task_seconds;  ///< By node, for each of its workers.
  };

  std::vector<Interval> intervals_;
  double interval_seconds_ = 0.05;
  std::deque<Migration> migrations_;
  std::uint64_t migration_count_ = 0;
};

}  // namespace reprise
