#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "cli/output_printer.hpp"
#include "cli/recorded_membership.hpp"
#include "cli/run_options.hpp"
#include "cluster/events.hpp"

namespace reprise::cli {

/// Turns the events of one or more agents into standard output, messages, the status file, diagnostics and the report.
class RunRecorder {
 public:
  /// The status and the log go to `status_directory`. A launcher's recorder also removes repeated output lines.
  RunRecorder(RunOptions options, std::vector<Address> nodes, Path status_directory, bool is_launcher);

  /// Returns whether `event` is OutputLines and is now printed.
  bool record(const cluster::Event& event);
  /// The first outcome that was recorded, unless a later epoch has started.
  [[nodiscard]] const std::optional<cluster::Outcome>& get_outcome() const { return outcome_; }
  /// Writes the last lines and the report. Returns the exit status: the outcome's, or 1 if a result could not be
  /// written.
  int finish();
  /// Whether an election reports that too few nodes answer.
  [[nodiscard]] bool is_waiting_for_nodes() const { return status_.active_nodes.empty() && !status_.message.empty(); }
  /// Whether a line can be neither printed nor saved, as on a full disk.
  [[nodiscard]] bool has_output_failed() const { return !printer_.get_error().empty(); }
  /// The launcher has received SIGTERM, which explains a closed pipe of standard output.
  void record_sigterm() { has_sigterm_ = true; }
  /// Names a further node in the status. Otherwise it appears with the address that the agents use.
  void set_added_host(NodeId id, const std::string& host) { added_hosts_[id] = host; }
  [[nodiscard]] const cluster::RunStatus& get_status() const { return status_; }
  [[nodiscard]] const RunOptions& get_options() const { return options_; }
  [[nodiscard]] OutputPrinter& get_printer() { return printer_; }

 private:
  void handle(const cluster::ErrorText& error);
  void handle(const cluster::LogMessage& message);
  void handle(const cluster::Progress& progress);
  void handle(const cluster::RunStatus& status);
  void handle(const Diagnostics& diagnostics);
  void handle(const cluster::Outcome& outcome);
  void print_progress(const cluster::Progress& progress);
  [[nodiscard]] const std::string& get_host(NodeId id) const;
  void record_membership();
  void write_status();
  void write_report() const;

  RunOptions options_;
  std::vector<Address> nodes_;  ///< The host list.
  std::map<NodeId, std::string> added_hosts_;
  Path status_directory_;
  std::vector<std::string> previous_hosts_;  ///< Their disks hold the run until this command has started it.
  const bool is_launcher_;
  std::optional<RecordedMembership> membership_;  ///< Only a launcher records it.
  OutputPrinter printer_;
  cluster::RunStatus status_;
  std::chrono::steady_clock::time_point progress_time_ = std::chrono::steady_clock::now();
  std::uint64_t progress_position_ = 0;
  cluster::Progress progress_;
  std::chrono::steady_clock::time_point status_time_;  ///< Of the last write_status().
  std::int64_t checkpoint_time_ = 0;  ///< When the last checkpoint was acknowledged, as a Unix time; 0 if unknown.
  std::optional<cluster::Outcome> outcome_;
  bool has_sigterm_ = false;
};

}  // namespace reprise::cli
