// What the program and `--report` measure. A checkpoint saves it, so that it covers the run across its recoveries.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "platform/clock.hpp"
#include "reprise/runtime.hpp"

namespace reprise {

/// The migrations that have completed. Equal on all nodes.
struct MigrationTotals {
  std::uint64_t count = 0;
  std::uint64_t tile_count = 0;
  std::uint64_t bytes = 0;
  Duration duration{0};
};

struct SavedMeasurements {
  Statistics statistics{};
  MigrationTotals migrations{};
  std::string marks{};       ///< Those that the program has not collected. See TimeMarks.
  std::string loop_marks{};  ///< The last ones that it has collected since its first register_loop_state().
  Duration run_time{0};
  Duration time_since_loop_mark{
      0};  ///< The program time that a fast-forward repeats after its first register_loop_state().
};

/// The entry (see append_entry) that a node other than node 0 contributes to a checkpoint.
std::string create_statistics_entry(std::uint32_t node_index, const Statistics& statistics);
/// Adds the results of create_statistics_entry() among `entries` to `total`, and returns the other entries.
std::string merge_statistics_entries(std::string entries, Statistics& total);

/// The calls of Runtime::mark_time that the program has not collected. Lists of times are arrays of seconds as
/// `double`.
///
/// The program sees *run times*, which node 0 derives from its own clock. The clocks of other machines have other
/// origins, so each node contributes the offsets of its marks from an event that all nodes see together.
class TimeMarks {
 public:
  /// `origin` is the time on `clock` at which the run time was 0.
  TimeMarks(Clock& clock, Duration origin) : clock_(&clock), origin_(origin) {}

  [[nodiscard]] Duration get_run_time() const { return clock_->get_time() - origin_; }
  void add_mark() { local_marks_.push_back(get_run_time()); }
  /// Node 0 only. Its own marks stand for those of all nodes, which would make each checkpoint collect them all.
  void save_marks(SavedMeasurements& saved) const;
  /// Node 0 only. Continues after `marks`, which a checkpoint has saved at `run_time`.
  void restore_marks(std::string marks, Duration run_time);

  /// Removes this node's own marks, and returns their offsets from `event_time`, a result of get_run_time().
  std::string take_offsets(Duration event_time);
  /// Node 0 only. Removes the restored marks, and returns them followed by the run times of `offsets`.
  std::string take_marks(std::string_view offsets, Duration event_time);

 private:
  [[nodiscard]] std::string get_offsets(Duration event_time) const;

  Clock* clock_;
  Duration origin_;
  std::string restored_marks_;
  std::vector<Duration> local_marks_;
};

}  // namespace reprise
