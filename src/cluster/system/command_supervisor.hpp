#pragma once

#include <poll.h>

#include <csignal>
#include <deque>
#include <map>
#include <mutex>

#include "cluster/system/background_processes.hpp"
#include "cluster/system/child_process.hpp"
#include "files/agent_socket.hpp"

namespace reprise::cluster {

/// Supervises the processes of the user's command. Its *program* is the process that creates the Runtime: the agent's
/// child, or a descendant if that child is a wrapper script.
///
/// A script must not act on an end of the program that a recovery or a resume will undo. Its wait() therefore blocks in
/// the preloaded library, and its filters get no end of file, until this class has either killed or released them.
///
/// One thread drives it. The members that say so may be called from another.
class CommandSupervisor {
 public:
  /// The program receives `link` and `output` when it joins the run.
  CommandSupervisor(ChildProcess::Options options, Descriptor link, Descriptor output);

  /// Appends what the next poll() must watch, and returns its longest timeout in milliseconds.
  int prepare_poll(std::vector<pollfd>& sources) const;
  /// Call after each poll(). `read_streams` must pass all messages that the program has sent to observe_message().
  /// Returns false once the command has ended.
  bool supervise_processes(const std::function<void()>& read_streams);
  void observe_message(const ProgramMessage& message);
  /// Whether a signal has, or may have, given a process of the command an early end of file. Output that was read
  /// before a negative answer does not stem from that.
  bool may_have_truncated_stream();
  /// Whether that is certain.
  [[nodiscard]] bool has_truncated_stream() const {
    return fault_signal_ == SIGKILL || (fault_signal_ != 0 && has_other_reader_);
  }
  /// Kills every process of the command, and waits until the program has released its ports.
  void kill_processes();
  /// Returns a value once, after the program has exited by itself.
  std::optional<OwnExit> take_own_exit() { return std::exchange(own_exit_, std::nullopt); }
  /// Why the run must fail, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  /// Reaps the command. Call it after kill_processes(), on any thread.
  ProgramExit wait_for_exit();

  // These are thread-safe.
  [[nodiscard]] pid_t get_pid() const { return command_.get_pid(); }
  void set_rank_zero(bool has_rank_zero) { has_rank_zero_ = has_rank_zero; }
  void set_stopping(bool is_stopping) { is_stopping_ = is_stopping; }
  /// Makes wait_for_exit() report SIGKILL, even if only background processes were left to kill.
  void require_recovery() { needs_recovery_ = true; }
  void kill_command() const { command_.send_signal(SIGKILL); }
  /// Whether a signal has stopped the command, the program or a process on which that depends.
  [[nodiscard]] bool is_suspended() const;

 private:
  struct ChildReport {
    AgentRequest request;
    Descriptor connection;
  };

  void receive_requests();
  void record_children(pid_t pid);
  void admit_program(const Descriptor& connection, pid_t pid, int inherited_pipes);
  void inspect_program();
  /// Finds a killed filter that nobody reaps, such as that of `./model > >(tee log)`.
  void check_filters();
  [[nodiscard]] bool is_external_signal(pid_t pid, int wait_status, int signal_number) const;
  /// Whether the end of `pid` is a fault: a SIGKILL from outside the command, or such a SIGTERM to a filter.
  [[nodiscard]] bool is_external_kill(pid_t pid, int wait_status) const;
  void check_child_status(pid_t pid, int wait_status);
  void record_signal(const AgentRequest& request, pid_t sender);
  /// The entries of `signal_targets_` for a kill() of `target` by `sender`.
  [[nodiscard]] std::vector<pid_t> list_signal_targets(pid_t target, pid_t sender) const;
  /// Whether no process of the command has sent `signal_number` to `pid`, which is 0 if it is unknown.
  [[nodiscard]] bool is_signal_external(pid_t pid, int signal_number) const;
  void check_program_end(const std::vector<ChildReport>& reports, const std::function<void()>& read_streams);
  void handle_program_end(std::optional<int> wait_status);
  bool wait_for_background_processes();
  [[nodiscard]] bool is_program_running() const { return program_pid_ != 0 && !has_program_ended_; }
  /// Without zombies. Each follows its parent.
  [[nodiscard]] std::vector<pid_t> list_processes() const;
  /// With zombies, and without orphans, the program and the processes that it has started. Requires the lock.
  [[nodiscard]] std::vector<pid_t> list_script_processes() const;
  /// Finds a killed process of the script that its parent has not reaped.
  void check_script_processes();

  std::string socket_name_;
  std::string marker_variable_;  ///< NAME=VALUE, which identifies a descendant that has lost its parent.
  Descriptor listener_;
  std::vector<std::pair<Descriptor, pid_t>> connections_;  ///< Their requests have not arrived yet.
  std::vector<ChildReport> reports_;
  /// The connections of blocked waits, each with the time at which it continues unless the run stops.
  std::vector<std::pair<Duration, Descriptor>> held_reports_;
  Descriptor link_;
  Descriptor output_;
  ChildProcess command_;
  Descriptor command_handle_;
  std::atomic<bool> has_rank_zero_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> needs_recovery_ = false;

  std::atomic<pid_t> program_pid_ = 0;
  Descriptor program_handle_;
  std::vector<Descriptor> held_pipes_;  ///< Write ends of the program's standard output and standard error.
  std::vector<pid_t> filter_pids_;
  /// The program and the script's readers of its pipes, until a wait reports them. Each has a deadline for that once it
  /// is reaped.
  std::map<pid_t, std::optional<Duration>> unreported_pids_;
  /// The program writes to a further pipe. Otherwise its last lines before a crash are safe to print.
  bool has_other_reader_ = false;
  NodeReport report_{.is_fast_forwarding = true};
  bool has_failure_ = false;
  bool is_ended_by_runtime_ = false;
  std::optional<Duration> status_deadline_;  ///< The program has been reaped, and its parent has not reported yet.
  bool has_program_ended_ = false;
  bool is_status_unknown_ = false;
  std::optional<OwnExit> own_exit_;
  int fault_signal_ = 0;
  bool is_aborted_ = false;
  std::string error_;

  BackgroundProcesses background_processes_;
  std::optional<Duration> command_end_time_;
  Duration next_scan_time_{0};
  Duration next_reap_time_{0};

  mutable std::mutex mutex_;
  std::vector<pid_t> essential_pids_;  ///< The running program, its ancestors within the command, and its filters.
  std::deque<pid_t> signal_targets_;   ///< Of the last announcements of SIGKILL and SIGSTOP. Negative for a group.
  std::deque<pid_t> sigterm_targets_;
  std::deque<pid_t> sigterm_senders_;
  /// The children that a process had when it executed a program. Complete once the program has joined.
  std::map<pid_t, std::vector<pid_t>> inherited_children_;
};

}  // namespace reprise::cluster
