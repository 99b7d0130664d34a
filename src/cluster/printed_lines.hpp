#pragma once

#include <cstdint>
#include <deque>
#include <string_view>

namespace reprise::cluster {

/// Hashes of consecutive lines of standard output.
struct LineHashes {
  std::uint64_t first_index = 0;
  std::deque<std::uint64_t> hashes;
};

/// Decides which numbered lines of standard output are repeats.
///
/// A line is a repeat if its index has been printed. The exception are the last lines of a failed run, which may be its
/// error message: a line of the resumed run repeats one of those only if the text is equal too.
class PrintedLines {
 public:
  PrintedLines() = default;
  PrintedLines(std::uint64_t line_count, LineHashes failed_run_lines);

  [[nodiscard]] bool is_repeat(std::uint64_t index, std::string_view line) const;
  /// Call for every line in order, once it is printed or found to be a repeat.
  void add_line(std::uint64_t index, std::string_view line);
  /// Another process has printed the lines before `line_count`.
  void raise_line_count(std::uint64_t line_count);

  [[nodiscard]] std::uint64_t get_line_count() const { return line_count_; }
  /// The `failed_run_lines` for a resume, if this run fails.
  [[nodiscard]] const LineHashes& get_last_lines() const { return last_lines_; }

 private:
  std::uint64_t line_count_ = 0;
  std::uint64_t next_index_ = 0;  ///< Lower indices are repeats whatever their text.
  LineHashes last_lines_;         ///< They end at `line_count_`.
};

}  // namespace reprise::cluster
