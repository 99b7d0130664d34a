#include "cluster/printed_lines.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t max_hash_count = 1024;
/// Fewer lines may equal other ones by chance, if they have nothing but a timing.
constexpr std::uint64_t min_shifted_line_count = 4;

std::uint64_t hash_line(std::string_view line) { return XXH3_64bits(line.data(), line.size()); }

bool is_digit(char character) { return '0' <= character && character <= '9'; }
bool is_letter(char character) { return 'a' <= (character | ' ') && (character | ' ') <= 'z'; }

/// Returns the length of the number at the start of `text`, which may have the form 12, 0.25 or 17:33:13,250.
std::size_t measure_number(std::string_view text) {
  std::size_t length = 0;
  for (bool has_colon = false; length < text.size(); has_colon |= text[length++] == ':') {
    const bool is_separator = text[length] == '.' || text[length] == ':' || (has_colon && text[length] == ',');
    if (!is_digit(text[is_separator && length + 1 < text.size() ? length + 1 : length])) break;
  }
  return length;
}

bool starts_with_time_unit(std::string_view text) {
  constexpr std::array<std::string_view, 7> units{"s", "sec", "seconds", "ms", "us", "\u00b5s", "ns"};
  if (text.starts_with(' ')) text.remove_prefix(1);
  return std::ranges::any_of(units, [&](std::string_view unit) {
    return text.starts_with(unit) && (text.size() == unit.size() || !is_letter(text[unit.size()]));
  });
}

}  // namespace

std::deque<std::uint64_t> hash_last_lines(const std::vector<std::string>& lines) {
  std::deque<std::uint64_t> hashes(std::min(lines.size(), max_hash_count));
  std::transform(lines.end() - std::ssize(hashes), lines.end(), hashes.begin(), hash_line);
  return hashes;
}

LineHashes align_logged_lines(const std::deque<std::uint64_t>& hashes, std::uint64_t line_count) {
  const auto count = static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(hashes.size(), line_count));
  return {line_count - count, {hashes.end() - count, hashes.end()}, 0, hashes};
}

std::uint64_t hash_command(const std::vector<std::string>& command, bool is_changed_program_accepted) {
  std::uint64_t hash = 0;
  for (const std::string& argument : command) hash = XXH3_64bits_withSeed(argument.data(), argument.size(), hash);
  return is_changed_program_accepted ? 0 : hash;
}

PrintedLines::PrintedLines(std::uint64_t line_count, LineHashes last_lines, std::uint64_t command_hash)
    : command_hash_(command_hash) {
  raise_line_count(line_count);
  if (last_lines.get_end_index() != line_count) return;
  last_lines_ = std::move(last_lines);
  patterns_.resize(last_lines_.hashes.size());
  if (command_hash == 0 || command_hash != last_lines_.command_hash) next_index_ = last_lines_.first_index;
}

LineHashes PrintedLines::get_last_lines(bool has_failed) const {
  LineHashes lines = last_lines_;
  // Lines from `next_index_` on are still those of the earlier command.
  lines.command_hash = has_failed || next_index_ < line_count_ ? 0 : command_hash_;
  if (next_index_ >= line_count_) lines.logged_hashes.clear();
  return lines;
}

bool PrintedLines::is_repeat(std::uint64_t index, std::string_view line) const {
  if (index < next_index_ || index >= line_count_) return index < next_index_;
  const std::uint64_t hash = hash_line(line);
  // A text that recurs, such as a separator, does not identify a line.
  return last_lines_.hashes[index - last_lines_.first_index] == hash ||
         std::ranges::count(last_lines_.logged_hashes, hash) == 1;
}

void PrintedLines::add_line(std::uint64_t index, std::string_view line) {
  if (std::exchange(end_index_, index + 1) != index || index >= next_index_) {
    unverified_lines_.clear();
    shifted_line_count_ = 0;
    has_later_letters_ = false;
  }
  if (index < next_index_) {
    const bool has_hash = index >= last_lines_.first_index;
    const bool is_changed = has_hash && last_lines_.hashes[index - last_lines_.first_index] != hash_line(line);
    if (is_changed && !first_changed_index_) first_changed_index_ = index;
    if (is_changed || !has_hash) unverified_lines_.emplace_back(line);
    if (unverified_lines_.size() > max_hash_count) unverified_lines_.pop_front();
    if (has_hash) track_shift(index, line);
    return;
  }
  has_new_lines_ |= !is_repeat(index, line);
  raise_line_count(index);
  next_index_ = index + 1;
  if (index < line_count_) {
    last_lines_.hashes[index - last_lines_.first_index] = hash_line(line);
    patterns_[index - last_lines_.first_index] = compute_pattern(line);
    return;
  }
  ++line_count_;
  last_lines_.hashes.push_back(hash_line(line));
  patterns_.push_back(compute_pattern(line));
  if (last_lines_.hashes.size() <= max_hash_count) return;
  last_lines_.hashes.pop_front();
  patterns_.pop_front();
  ++last_lines_.first_index;
}

PrintedLines::LinePattern PrintedLines::compute_pattern(std::string_view line) {
  constexpr std::uint64_t multiplier = 0x100000001b3;
  LinePattern pattern{1, 1};
  for (std::size_t number_count = 0; !line.empty();) {
    const std::string_view token = line.substr(0, is_digit(line[0]) ? measure_number(line) : 1);
    line.remove_prefix(token.size());
    if (is_digit(token[0]) && number_count < pattern.number_hashes.size())
      pattern.number_hashes[number_count++] = static_cast<std::uint32_t>(hash_line(token));
    if (is_letter(token[0])) {
      pattern.letter_hash = pattern.letter_hash * multiplier + token[0];
      pattern.untimed_hash = pattern.untimed_hash * multiplier + token[0];
    } else if (std::ranges::all_of(token, is_digit) && !starts_with_time_unit(line)) {
      pattern.untimed_hash = pattern.untimed_hash * multiplier + hash_line(token);
    }
  }
  return pattern;
}

std::optional<std::size_t> PrintedLines::find_printed_line(std::size_t own_offset, std::uint64_t line_hash,
                                                           const LinePattern& pattern) const {
  const auto find_only_match = [](const auto& entries, std::uint64_t hash, auto get_hash) {
    // A text that recurs, such as a separator, does not identify a line.
    return std::ranges::count(entries, hash, get_hash) == 1
               ? std::optional<std::size_t>(std::ranges::find(entries, hash, get_hash) - entries.begin())
               : std::nullopt;
  };
  auto offset = find_only_match(last_lines_.hashes, line_hash, std::identity());
  // An integer may be a timing too, so the other comparison needs evidence that the restart omits messages.
  if (offset || !has_later_letters_) return offset;
  offset = find_only_match(patterns_, pattern.untimed_hash, &LinePattern::untimed_hash);
  for (std::size_t index = 0; offset && index < pattern.number_hashes.size(); ++index) {
    // A number that only the line at `own_offset` shares may be the counter, such as a model time.
    const std::uint32_t hash = pattern.number_hashes[index];
    if (hash == patterns_[own_offset].number_hashes[index] && hash != patterns_[*offset].number_hashes[index])
      return std::nullopt;
  }
  return offset;
}

void PrintedLines::track_shift(std::uint64_t index, std::string_view line) {
  const std::size_t own_offset = index - last_lines_.first_index;
  const LinePattern pattern = compute_pattern(line);
  auto later_patterns = patterns_ | std::views::drop(own_offset);
  const auto match = std::ranges::find(later_patterns, pattern.letter_hash, &LinePattern::letter_hash);
  has_later_letters_ |=
      patterns_[own_offset].letter_hash != 0 && match != later_patterns.begin() && match != later_patterns.end();
  if (const std::optional<std::size_t> offset = find_printed_line(own_offset, hash_line(line), pattern)) {
    const std::uint64_t printed_index = last_lines_.first_index + *offset;
    const bool is_in_order = shifted_line_count_ == 0 || printed_index > matched_index_;
    shifted_line_count_ = printed_index <= index ? 0 : is_in_order ? shifted_line_count_ + 1 : 1;
    matched_index_ = printed_index;
    shift_ = printed_index - index;
  }
  if (shifted_line_count_ < min_shifted_line_count || index + 1 + shift_ < line_count_) return;
  next_index_ = index + 1;
  unverified_lines_.clear();
}

std::vector<std::string> PrintedLines::take_lines_of_shorter_run() {
  const std::deque<std::string> lines = std::exchange(unverified_lines_, {});
  return end_index_ < line_count_ ? std::vector(lines.begin(), lines.end()) : std::vector<std::string>();
}

std::optional<std::string> PrintedLines::take_notice() {
  if (!first_changed_index_ || std::exchange(is_notice_taken_, true)) return std::nullopt;
  return fmt::format(
      "line {} of standard output has another text after the restart. It and the other repeated lines are not printed "
      "again; program.log has them",
      *first_changed_index_ + 1);
}

void PrintedLines::raise_line_count(std::uint64_t line_count) {
  if (line_count <= line_count_) return;
  next_index_ = line_count_ = line_count;
  last_lines_ = {line_count, {}};
  patterns_.clear();
}

}  // namespace reprise::cluster
