#pragma once

#include <unistd.h>
#include <atomic>
#include <functional>

#include "cli/output_pipe.hpp"
#include "cli/print_record.hpp"
#include "cli/run_options.hpp"
#include "cluster/events.hpp"
#include "cluster/printed_lines.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"

namespace reprise::cli {

/// Returns an empty string unless standard output is a regular file.
std::string read_standard_output_path();

/// Writes the program's lines to standard output. That of a launcher also drops repeated lines, and records in the
/// file "printed-lines" which lines standard output has accepted.
class OutputPrinter {
 public:
  OutputPrinter(const Path& directory, bool is_launcher, const RunOptions& options);

  /// Blocks while the reader of standard output is behind. Returns false if a line is left unprinted, because of an
  /// error or because SIGINT is pending.
  bool print_lines(const cluster::OutputLines& output);
  /// Writes to standard error. Blocks while its reader is behind, unless SIGINT is pending.
  void print_error(std::string_view text);
  /// SIGINT has been received, so no later call waits for a reader.
  void interrupt() { is_interrupted_ = true; }
  /// See PrintRecord::logging_nodes.
  [[nodiscard]] const std::vector<NodeId>& get_logging_nodes() const { return logging_nodes_; }
  /// `hashes` are from the log of one of get_logging_nodes(). Call it before print_lines().
  void adopt_logged_lines(const std::deque<std::uint64_t>& hashes);
  /// Prepares "printed-lines" for a resume.
  void finish(const cluster::Outcome& outcome);
  /// Why standard output has failed, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  /// Whether the reader of a launcher's standard output has ended. Lines then go to the file "unread-output", which the
  /// next command prints first.
  [[nodiscard]] bool is_pipe_closed() const { return is_pipe_closed_; }
  /// Without a launcher, the index of the first line that print_lines() has left unprinted because of SIGINT.
  [[nodiscard]] std::optional<std::uint64_t> get_first_unprinted_index() const { return first_unprinted_index_; }
  /// See cluster::Host::get_written_line_count(). Thread-safe.
  [[nodiscard]] std::uint64_t get_written_line_count() const { return written_line_count_; }

 private:
  /// Removes the written bytes from `text`. Returns false after an error, with its cause in errno, which is EINTR for
  /// SIGINT.
  /// It calls `report_progress` after each write that leaves a part of `text`.
  [[nodiscard]] bool write_interruptibly(int descriptor, std::string_view& text,
                                         const std::function<void()>& report_progress = {});
  bool write_text(const std::string& text);
  /// Adds `text` to "unread-output". The first call prepends what the reader has not passed on.
  bool save_unread_text(std::string_view text);
  /// Prints the "unread-output" of an earlier command, once.
  bool print_unread_text();
  /// Implements print_lines() without a launcher.
  bool copy_and_print_lines(const cluster::OutputLines& output);
  [[nodiscard]] bool try_append_to_copy(const std::string& text);
  /// Makes the lines in regular files durable. Returns false if standard output has failed.
  bool sync_output();
  /// A full disk must not end the run, so an error is only reported, once.
  void save_record(PrintRecord record, bool should_close = false);

  Path copy_path_;
  Path unread_path_;
  OutputPipe pipe_;
  std::unique_ptr<File> state_file_;  ///< Open in a launcher only.
  Descriptor interrupt_signal_;       ///< Readable while SIGINT is blocked and pending.
  cluster::PrintedLines printed_lines_;
  bool has_terminal_ = isatty(STDOUT_FILENO) != 0;
  std::uint64_t command_hash_;
  std::string run_id_;        ///< Of `printed_lines_`.
  std::uint64_t branch_ = 0;  ///< Of `printed_lines_`.
  std::string output_path_ = read_standard_output_path();
  std::vector<NodeId> logging_nodes_;
  std::optional<std::uint64_t> first_unprinted_index_;
  std::atomic<std::uint64_t> written_line_count_ = 0;
  bool has_earlier_unread_text_ = false;
  bool is_pipe_closed_ = false;
  bool has_unsynced_file_ = false;
  bool has_unsynced_copy_ = false;
  bool is_directory_synced_ = false;
  bool is_interrupted_ = false;
  bool has_reported_copy_ = false;
  bool has_state_error_ = false;
  std::string error_;
};

}  // namespace reprise::cli
