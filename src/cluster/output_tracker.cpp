#include "cluster/output_tracker.hpp"

#include <algorithm>
#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_line_bytes = std::size_t{16} << 10;  ///< A longer line counts as several.

}  // namespace

OutputTracker::OutputTracker(std::optional<OutputPosition> resume_position)
    : resume_position_(std::move(resume_position)) {}

void OutputTracker::append_text(std::string_view text, Duration time) {
  std::string& line = position_.partial_line;
  while (!text.empty()) {
    const std::size_t size = std::min(std::min(text.find('\n'), text.size() - 1) + 1, max_line_bytes - line.size());
    line += text.substr(0, size);
    text.remove_prefix(size);
    if (line.back() == '\n' || line.size() == max_line_bytes) complete_line(time);
  }
}

void OutputTracker::complete_line(Duration time) {
  std::string line = std::exchange(position_.partial_line, {});
  if (const std::uint64_t index = position_.line_count++; resume_position_ && index < resume_position_->line_count)
    return;
  pending_bytes_ += line.size();
  lines_.emplace_back(time, std::move(line));
}

void OutputTracker::add_mark(std::uint64_t stream_position, bool is_filtered) {
  if (const auto resume_position = std::exchange(resume_position_, std::nullopt)) {
    if (is_filtered) {
      // A filter may have held lines back at the checkpoint, and may hold some now. The higher index loses no line.
      position_.line_count = std::max(position_.line_count, resume_position->line_count);
    } else {
      position_ = *resume_position;
      lines_.clear();
      pending_bytes_ = 0;
    }
  }
  last_mark_ = {stream_position, position_};
}

void OutputTracker::finish(Duration time) {
  if (!resume_position_ && !position_.partial_line.empty()) complete_line(time);
}

std::uint64_t OutputTracker::get_taken_line_count() const {
  return resume_position_ ? resume_position_->line_count : position_.line_count - lines_.size();
}

std::optional<OutputPosition> OutputTracker::find_mark(std::uint64_t stream_position) const {
  if (!last_mark_ || last_mark_->first != stream_position) return std::nullopt;
  return last_mark_->second;
}

OutputLines OutputTracker::take_lines(Duration time) {
  OutputLines result{get_taken_line_count(), {}};
  while (!resume_position_ && !lines_.empty() && lines_.front().first <= time) {
    pending_bytes_ -= lines_.front().second.size();
    result.lines.push_back(std::move(lines_.front().second));
    lines_.pop_front();
  }
  return result;
}

}  // namespace reprise::cluster
