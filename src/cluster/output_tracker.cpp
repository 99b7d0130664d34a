#include "cluster/output_tracker.hpp"

#include <algorithm>
#include <utility>

#include "supervision/agent_link.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_line_bytes = std::size_t{16} << 10;  ///< A longer line counts as several.

}  // namespace

OutputTracker::OutputTracker(std::optional<OutputPosition> resume_position)
    : first_index_(resume_position ? resume_position->line_count : 0), resume_position_(std::move(resume_position)) {}

OutputTracker::OutputTracker(std::optional<OutputPosition> resume_position, OutputTracker earlier_output, Duration time)
    : OutputTracker(std::move(resume_position)) {
  position_.line_count = earlier_output.get_taken_line_count();
  const std::uint64_t own_number = earlier_output.position_.first_line_number;
  if (!resume_position_) position_.first_line_number = own_number;
  if (resume_position_ && own_number != 0) {
    for (; position_.line_count + 1 < own_number; ++position_.line_count) earlier_output.lines_.pop_front();
    const std::uint64_t program_line_count = position_.line_count + 1 - own_number;
    position_.line_count = own_number - 1;
    mark_start();
    position_.line_count += program_line_count;
  }
  for (const auto& [arrival_time, line] : earlier_output.lines_) append_text(line, time);
  position_.partial_line = std::move(earlier_output.position_.partial_line);
}

void OutputTracker::drop_lines(std::size_t max_bytes) {
  for (; pending_bytes_ > max_bytes; lines_.pop_front()) pending_bytes_ -= lines_.front().second.size();
}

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
  if (position_.line_count++ < first_index_) return;
  pending_bytes_ += line.size();
  lines_.emplace_back(time, std::move(line));
}

// A script may print another number of lines before each start of the program, as `env` does.
void OutputTracker::mark_start() {
  position_.first_line_number = resume_position_ ? resume_position_->first_line_number : position_.line_count + 1;
  if (!resume_position_ || position_.first_line_number == 0) return;
  position_.line_count = position_.first_line_number - 1;
  lines_.clear();
  pending_bytes_ = 0;
}

void OutputTracker::add_mark(std::uint64_t stream_position, std::optional<FilteredOutput> filter) {
  if (stream_position == start_mark_position) return mark_start();
  if (const auto resume_position = std::exchange(resume_position_, std::nullopt)) {
    if (filter) {
      // A filter may have held lines back at the checkpoint. The higher index loses no line.
      const bool has_same_messages = !filter->message_count || filter->message_count == resume_position->message_count;
      is_count_raised_ = !(filter->is_mark_inexact && has_same_messages) && position_.line_count < first_index_;
      if (is_count_raised_) position_.line_count = first_index_;
    } else {
      position_ = *resume_position;
      lines_.clear();
      pending_bytes_ = 0;
    }
  }
  last_mark_ = {stream_position, position_};
  last_mark_->second.line_count = std::max(position_.line_count, first_index_);
  last_mark_->second.message_count = filter && !is_count_raised_ ? filter->message_count : std::nullopt;
  last_mark_->second.is_followed = filter && filter->is_followed;
  last_mark_->second.is_inexact = filter && filter->is_mark_inexact;
}

void OutputTracker::finish(Duration time) {
  if (!resume_position_ && !position_.partial_line.empty()) complete_line(time);
}

std::uint64_t OutputTracker::get_taken_line_count() const {
  return std::max<std::uint64_t>(first_index_, position_.line_count - lines_.size());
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
