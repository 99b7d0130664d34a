#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "cli/run_options.hpp"
#include "cluster/events.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cli {

/// Turns the events of one or more agents into standard output, messages, the status file, diagnostics and the report.
class RunRecorder {
 public:
  /// The status and the log go to `status_directory`. A launcher's recorder also removes repeated output lines.
  RunRecorder(RunOptions options, std::vector<Address> nodes, Path status_directory, bool is_launcher);

  void record(const cluster::Event& event);
  /// The first outcome that was recorded.
  [[nodiscard]] const std::optional<cluster::Outcome>& get_outcome() const { return outcome_; }
  /// Writes the last lines and the report. Returns the exit status: the outcome's, or 1 if a result could not be
  /// written.
  int finish();
  /// Whether an election reports that too few nodes answer.
  [[nodiscard]] bool is_waiting_for_nodes() const { return status_.workers.empty() && !status_.message.empty(); }
  /// Whether the reader of standard output has gone, or its disk is full.
  [[nodiscard]] bool has_output_failed() const { return has_output_failed_; }

 private:
  void handle(const cluster::OutputLines& output);
  void handle(const cluster::ErrorText& error);
  void handle(const cluster::LogMessage& message);
  void handle(const cluster::Progress& progress);
  void handle(const cluster::RunStatus& status);
  void handle(const Diagnostics& diagnostics);
  void handle(const cluster::Outcome& outcome);
  void print_lines(const cluster::OutputLines& output);
  void save_printed_line_count(std::uint64_t line_count);
  void write_status();
  void write_report() const;

  RunOptions options_;
  std::vector<Address> nodes_;
  Path status_directory_;
  Descriptor printed_lines_file_;  ///< Open in a launcher only.
  std::uint64_t printed_line_count_ = 0;
  bool has_received_output_ = false;
  bool has_output_failed_ = false;
  bool has_terminal_ = isatty(STDOUT_FILENO) != 0;
  /// Lines of a new coordinator that overtook those of the previous one, by first index.
  std::map<std::uint64_t, cluster::OutputLines> early_output_;
  cluster::RunStatus status_;
  std::chrono::steady_clock::time_point progress_time_ = std::chrono::steady_clock::now();
  std::uint64_t progress_position_ = 0;
  std::optional<cluster::Outcome> outcome_;
};

}  // namespace reprise::cli
