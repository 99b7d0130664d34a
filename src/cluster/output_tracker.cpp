#include "cluster/output_tracker.hpp"

#include <algorithm>
#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_line_bytes = std::size_t{16} << 10;  ///< A longer line counts as several.

}  // namespace

OutputTracker::OutputTracker(const std::optional<OutputPosition>& resume_position)
    : position_(resume_position.value_or(OutputPosition{})), is_discarding_(resume_position.has_value()) {}

void OutputTracker::append_text(std::string_view text, Duration time) {
  std::string& line = position_.partial_line;
  while (!is_discarding_ && !text.empty()) {
    const std::size_t size = std::min(std::min(text.find('\n'), text.size() - 1) + 1, max_line_bytes - line.size());
    line += text.substr(0, size);
    text.remove_prefix(size);
    if (line.back() == '\n' || line.size() == max_line_bytes) complete_line(time);
  }
}

void OutputTracker::complete_line(Duration time) {
  std::string line = std::exchange(position_.partial_line, {});
  ++position_.line_count;
  pending_bytes_ += line.size();
  lines_.emplace_back(time, std::move(line));
}

void OutputTracker::add_mark(std::uint64_t stream_position) {
  is_discarding_ = false;
  last_mark_ = {stream_position, position_};
}

void OutputTracker::finish(Duration time) {
  if (!is_discarding_ && !position_.partial_line.empty()) complete_line(time);
}

std::optional<OutputPosition> OutputTracker::find_mark(std::uint64_t stream_position) const {
  if (!last_mark_ || last_mark_->first != stream_position) return std::nullopt;
  return last_mark_->second;
}

OutputLines OutputTracker::take_lines(Duration time) {
  OutputLines result{get_taken_line_count(), {}};
  while (!lines_.empty() && lines_.front().first <= time) {
    pending_bytes_ -= lines_.front().second.size();
    result.lines.push_back(std::move(lines_.front().second));
    lines_.pop_front();
  }
  return result;
}

}  // namespace reprise::cluster
