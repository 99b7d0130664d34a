#pragma once

#include <functional>
#include <map>

#include "cluster/program_config.hpp"

namespace reprise::cluster {

/// Starts this node's program for one epoch, from a standby if there is one, and interprets what it does.
class ProgramMonitor {
 public:
  ProgramMonitor(Node& node, const EpochStart& start, std::uint32_t rank);
  /// Call when the epoch ends. Makes the program a standby if it stands by already or, with `may_demote`, can do so.
  /// Otherwise the destructor kills it.
  void release_program(bool may_demote);

  /// Handles the program's next event, and returns it. Returns nothing if there is none.
  std::optional<ProgramEvent> take_event();
  /// Call once in each heartbeat interval.
  void handle_tick();
  void send_command(const ProgramCommand& command);
  void confirm_printed_text() { program_->confirm_printed_text(); }
  /// Rank 0 only.
  void request_checkpoint(CheckpointService::Request request = CheckpointService::Request::checkpoint);

  [[nodiscard]] OutputTracker get_recent_output() const { return program_->get_recent_output(); }
  [[nodiscard]] int get_pid() const { return pid_; }
  [[nodiscard]] const NodeReport& get_node_report() const { return report_; }
  [[nodiscard]] Duration get_checkpoint_cost() const {
    return node_.checkpoint_cost.get_cost(report_.field_bytes / active_nodes_.size());
  }
  [[nodiscard]] RunReport get_run_report() const;
  /// Sets the members of `progress` that describe programs.
  void fill_progress(SubtreeProgress& progress) const;
  /// Whether the program has exited by itself, and its script or a background process is still running.
  [[nodiscard]] bool is_script_finishing() const { return !exit_ && own_exit_; }
  [[nodiscard]] bool has_exited() const { return exit_.has_value(); }
  /// Whether the program was idle in a call of its Runtime after `time`. It sends no report outside such calls.
  [[nodiscard]] bool is_stalled_after(Duration time) const { return report_.is_stalled && report_time_ > time; }
  /// Set if the epoch must end.
  [[nodiscard]] const std::optional<Failure>& get_failure() const { return failure_; }
  /// Set if the run must end with an error.
  [[nodiscard]] const std::optional<Outcome>& get_error() const { return error_; }
  [[nodiscard]] const std::map<std::string, Diagnostics>& get_diagnostics() const { return diagnostics_; }

 private:
  void complete_promotion();
  void handle_message(const ProgramMessage& message);
  void handle_exit(const ProgramExit& exit);
  /// Replaces the checks of handle_tick() while the command outlives its program.
  void watch_script(int program_exit_status);
  /// Whether the error of any node must end the run without waiting for the exit of rank 0, which may never come.
  [[nodiscard]] bool needs_abort() const;
  void set_error(int exit_status, const std::string& description);
  /// The ends of the program's standard output and standard error, unless the user has seen them.
  [[nodiscard]] std::string format_hidden_text(bool has_crashed) const;

  Node& node_;
  std::uint64_t epoch_;
  std::uint32_t rank_;
  std::vector<NodeId> active_nodes_;
  Duration server_cpu_time_;  ///< At the last CheckpointCost.
  std::unique_ptr<Program> program_;
  bool is_promoted_ = false;
  std::optional<ProgramConfig> unsent_config_;
  std::optional<std::uint64_t> standby_position_;
  std::uint64_t provisional_position_ = 0;  ///< Of the provisional checkpoint that the program has resumed from, or 0.
  int pid_ = 0;
  ProgramCommand command_;
  NodeReport report_;
  Duration report_time_{0};
  std::optional<ProgramExit> exit_;
  std::optional<OwnExit> own_exit_;
  Sharing sharing_ = Sharing::unknown;
  bool has_runtime_ = false;
  bool is_running_ = false;
  bool is_stopped_ = false;
  bool has_task_exited_ = false;
  bool needs_restart_ = false;  ///< See LogText.
  std::string output_tail_;
  std::string error_tail_;
  std::string storage_status_;
  std::map<std::string, std::string> storage_progress_;  ///< By activity.
  std::string task_status_;
  std::optional<std::string> reported_error_;
  std::optional<std::string> overwritten_path_;
  std::optional<UnreachablePeer> unreachable_peer_;
  std::uint32_t suspended_tick_count_ = 0;
  std::uint32_t error_tick_count_ = 0;
  std::uint32_t exit_tick_count_ = 0;  ///< Since `error_` was set.
  std::uint32_t stop_tick_count_ = 0;
  std::uint32_t unreachable_tick_count_ = 0;
  std::map<std::string, Diagnostics> diagnostics_;
  std::optional<Failure> failure_;
  std::optional<Outcome> error_;
};

}  // namespace reprise::cluster
