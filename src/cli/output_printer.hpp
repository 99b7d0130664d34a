#pragma once

#include <unistd.h>

#include "cluster/events.hpp"
#include "cluster/printed_lines.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"

namespace reprise::cli {

/// Writes the program's lines to standard output. That of a launcher also drops repeated lines, and records in the
/// file "printed-lines" which lines standard output has accepted.
class OutputPrinter {
 public:
  /// `is_rewound`: the run continues from a checkpoint that the user has chosen, so its lines are new.
  OutputPrinter(const Path& directory, bool is_launcher, bool is_rewound);

  /// Blocks while the reader of standard output is behind. Returns false if a line is left unprinted, because of an
  /// error or because SIGINT is pending.
  bool print_lines(const cluster::OutputLines& output);
  /// Prepares "printed-lines" for a resume.
  void finish(const cluster::Outcome& outcome);
  /// Why standard output has failed, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  bool write_text(const std::string& text);
  [[nodiscard]] bool try_append_to_copy(const std::string& text) const;
  /// A full disk must not end the run, so an error is only reported, once.
  void save_state(std::uint64_t line_count, std::string_view last_lines = {}, bool should_close = false);

  Path copy_path_;
  std::unique_ptr<File> state_file_;  ///< Open in a launcher only.
  Descriptor interrupt_signal_;       ///< Readable while SIGINT is blocked and pending. Open in a launcher only.
  cluster::PrintedLines printed_lines_;
  bool has_terminal_ = isatty(STDOUT_FILENO) != 0;
  std::uint64_t saved_line_count_ = 0;
  bool has_state_error_ = false;
  std::string error_;
};

}  // namespace reprise::cli
