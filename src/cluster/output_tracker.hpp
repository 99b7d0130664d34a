#pragma once

#include <deque>
#include <optional>

#include "cluster/events.hpp"

namespace reprise::cluster {

/// Numbers the lines of the program's standard output in the same way in every epoch. It counts lines and not bytes,
/// because a repeated line may differ in a timing that it shows.
class OutputTracker {
 public:
  /// With `resume_position`, output is discarded up to the first mark, which corresponds to that position.
  explicit OutputTracker(std::optional<OutputPosition> resume_position);
  /// For a standby, which has printed `earlier_output` already. Those lines count as arriving at `time`.
  OutputTracker(std::optional<OutputPosition> resume_position, OutputTracker earlier_output, Duration time);

  void append_text(std::string_view text, Duration time);
  /// Behind a `filter`, the first mark keeps the lines whose own count is beyond `resume_position`.
  void add_mark(std::uint64_t stream_position, std::optional<FilteredOutput> filter = std::nullopt);
  /// Treats an unterminated last line as complete.
  void finish(Duration time);

  [[nodiscard]] std::optional<OutputPosition> find_mark(std::uint64_t stream_position) const;
  /// Removes and returns the lines that arrived at `time` or earlier.
  OutputLines take_lines(Duration time);
  /// Removes the oldest lines until `max_bytes` are left.
  void drop_lines(std::size_t max_bytes);
  /// The index of the first line that take_lines() has not returned.
  [[nodiscard]] std::uint64_t get_taken_line_count() const;
  [[nodiscard]] std::size_t get_pending_bytes() const { return resume_position_ ? 0 : pending_bytes_; }

 private:
  void complete_line(Duration time);
  void mark_start();

  OutputPosition position_;
  std::uint64_t first_index_;                      ///< Earlier lines precede the checkpoint.
  std::optional<OutputPosition> resume_position_;  ///< Until the first mark.
  std::deque<std::pair<Duration, std::string>> lines_;
  std::size_t pending_bytes_ = 0;
  bool is_count_raised_ = false;  ///< The first mark has raised the line count to `first_index_`.
  std::optional<std::pair<std::uint64_t, OutputPosition>> last_mark_;
};

}  // namespace reprise::cluster
