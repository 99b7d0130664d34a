#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace reprise::cluster {

/// Hashes of consecutive lines of standard output.
struct LineHashes {
  std::uint64_t first_index = 0;
  std::deque<std::uint64_t> hashes;
  std::uint64_t command_hash = 0;  ///< Of the command that has printed them, or 0 if they may be an error message.
  /// The last lines of the log that `hashes` are from, if any. Its lines of standard error have lowered their indices.
  std::deque<std::uint64_t> logged_hashes{};

  [[nodiscard]] std::uint64_t get_end_index() const { return first_index + hashes.size(); }
};

/// As many as a resume compares.
std::deque<std::uint64_t> hash_last_lines(const std::vector<std::string>& lines);
/// Numbers the last `hashes` of a program's log so that they end at `line_count`.
LineHashes align_logged_lines(const std::deque<std::uint64_t>& hashes, std::uint64_t line_count);

/// Equal for two commands that print the same lines. Returns 0 if that is unknown, as for a changed program.
std::uint64_t hash_command(const std::vector<std::string>& command, bool is_changed_program_accepted);

/// Decides which numbered lines of standard output are repeats.
///
/// A line is a repeat if its index has been printed. The exception are the last lines of an earlier command that has
/// failed or had other arguments: a line of the resumed run repeats one of those only if the text is equal too. The
/// same holds once the texts show that a restart has printed fewer lines up to the last printed one.
class PrintedLines {
 public:
  PrintedLines() = default;
  PrintedLines(std::uint64_t line_count, LineHashes last_lines, std::uint64_t command_hash);

  [[nodiscard]] bool is_repeat(std::uint64_t index, std::string_view line) const;
  /// Call for every line in order, once it is printed or found to be a repeat.
  void add_line(std::uint64_t index, std::string_view line);
  /// Call when the run has completed. If it has fewer lines than were printed, its last ones were no repeats after all,
  /// and this returns those that are not known to have appeared.
  std::vector<std::string> take_lines_of_shorter_run();
  /// Returns a message once, after add_line() has received a repeat whose text differs from the printed line.
  std::optional<std::string> take_notice();
  /// Another process has printed the lines before `line_count`.
  void raise_line_count(std::uint64_t line_count);

  [[nodiscard]] std::uint64_t get_line_count() const { return line_count_; }
  /// Whether add_line() has received a line that was no repeat.
  [[nodiscard]] bool has_new_lines() const { return has_new_lines_; }
  /// The `last_lines` for a resume.
  [[nodiscard]] LineHashes get_last_lines(bool has_failed) const;

 private:
  /// Hashes of the parts of a line, to recognize it if its timings differ.
  struct LinePattern {
    std::uint64_t letter_hash = 0;
    std::uint64_t untimed_hash = 0;  ///< Of the letters, and of the integers that are no duration or time of day.
    std::array<std::uint32_t, 16> number_hashes{};  ///< Of its first numbers, followed by 0.
  };

  static LinePattern compute_pattern(std::string_view line);
  /// Returns the offset in `last_lines_` of the only line that a repeat at `own_offset` matches.
  [[nodiscard]] std::optional<std::size_t> find_printed_line(std::size_t own_offset, std::uint64_t line_hash,
                                                             const LinePattern& pattern) const;
  /// Ends the repeats after the line `index` if the texts show that the next one follows the last printed line.
  void track_shift(std::uint64_t index, std::string_view line);

  std::uint64_t line_count_ = 0;
  std::uint64_t next_index_ = 0;              ///< Lower indices are repeats whatever their text.
  LineHashes last_lines_;                     ///< They end at `line_count_`.
  std::deque<LinePattern> patterns_;          ///< Of `last_lines_`. They are 0 for those of an earlier command.
  std::deque<std::string> unverified_lines_;  ///< The last repeats whose text may be new, since a line was printed.
  std::uint64_t end_index_ = 0;               ///< Follows that of the last add_line().
  std::uint64_t command_hash_ = 0;
  std::optional<std::uint64_t> first_changed_index_;  ///< Of a repeat with another text.
  std::uint64_t shifted_line_count_ = 0;  ///< Of the last identified repeats that were printed at higher indices.
  std::uint64_t matched_index_ = 0;       ///< At which the last of those was printed.
  std::uint64_t shift_ = 0;               ///< Between that index and its present one.
  bool has_later_letters_ = false;        ///< A repeat has had the letters of a later line, instead of its own.
  bool is_notice_taken_ = false;
  bool has_new_lines_ = false;
};

}  // namespace reprise::cluster
