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
  explicit OutputTracker(const std::optional<OutputPosition>& resume_position);

  void append_text(std::string_view text, Duration time);
  void add_mark(std::uint64_t stream_position);
  /// Treats an unterminated last line as complete.
  void finish(Duration time);

  [[nodiscard]] std::optional<OutputPosition> find_mark(std::uint64_t stream_position) const;
  /// Removes and returns the lines that arrived at `time` or earlier.
  OutputLines take_lines(Duration time);
  /// The index of the first line that take_lines() has not returned.
  [[nodiscard]] std::uint64_t get_taken_line_count() const { return position_.line_count - lines_.size(); }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_bytes_; }

 private:
  void complete_line(Duration time);

  OutputPosition position_;
  bool is_discarding_;
  std::deque<std::pair<Duration, std::string>> lines_;
  std::size_t pending_bytes_ = 0;
  std::optional<std::pair<std::uint64_t, OutputPosition>> last_mark_;
};

}  // namespace reprise::cluster
