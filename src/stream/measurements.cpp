#include "stream/measurements.hpp"

#include <algorithm>
#include <utility>

#include "data/bytes.hpp"
#include "stream/future_state.hpp"

namespace reprise {
namespace {

/// The upper half of the key of a statistics entry. Stream positions are lower, and the keys of IdentityExchange
/// higher.
constexpr std::uint64_t statistics_key_prefix = 0xfffffffe;

}  // namespace

std::string create_statistics_entry(std::uint32_t node_index, const Statistics& statistics) {
  std::string entry;
  if (node_index != 0) append_entry(entry, statistics_key_prefix << 32 | node_index, view_bytes(statistics));
  return entry;
}

std::string merge_statistics_entries(std::string entries, Statistics& total) {
  erase_entries(entries, [&](const ValueEntry& entry) {
    if (entry.key >> 32 != statistics_key_prefix) return false;
    const auto part = parse_payload<Statistics>(entry.value);
    total.tasks_issued += part.tasks_issued;
    total.tasks_analyzed += part.tasks_analyzed;
    total.tasks_replayed += part.tasks_replayed;
    total.mismatch_count += part.mismatch_count;
    return true;
  });
  return entries;
}

void TimeMarks::save_marks(SavedMeasurements& saved) const {
  saved.marks = restored_marks_ + get_offsets(Duration::zero());
  saved.run_time = get_run_time();
}

void TimeMarks::restore_marks(std::string marks, Duration run_time) {
  restored_marks_ = std::move(marks);
  // If no agent has survived the failure, the run time has started again from 0.
  origin_ = std::min(origin_, clock_->get_time() - run_time);
}

std::string TimeMarks::get_offsets(Duration event_time) const {
  std::string offsets;
  for (const Duration mark : local_marks_) offsets += view_bytes(to_seconds(mark - event_time));
  return offsets;
}

std::string TimeMarks::take_offsets(Duration event_time) {
  std::string offsets = get_offsets(event_time);
  local_marks_.clear();
  return offsets;
}

std::string TimeMarks::take_marks(std::string_view offsets, Duration event_time) {
  std::string marks = std::exchange(restored_marks_, {});
  for (const double offset : detail::decode_result<std::vector<double>>(offsets))
    marks += view_bytes(to_seconds(event_time) + offset);
  return marks;
}

}  // namespace reprise
