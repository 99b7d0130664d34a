// Runs a workload while a test injects faults, and checks it against a fault-free sequential run.
#pragma once

#include <map>
#include <optional>

#include "cluster/run_observer.hpp"

namespace reprise::testing {

using Json = nlohmann::json;

enum class Workload { dunmere, coastal, steps, steps_with_loop_state };

std::string get_workload_name(Workload workload);

/// The checks that every faulty run must pass.
class CheckedRun {
 public:
  /// The run takes about `length` times 3 s on four idle cores. Tests with several stages use a workload
  /// whose tasks sleep, so that it cannot end before the last stage on a fast machine.
  CheckedRun(Workload workload, int length);

  [[nodiscard]] std::filesystem::path get_run_directory() const { return directory_ / "run"; }
  [[nodiscard]] std::filesystem::path get_node_directory(int node) const;
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_ / name; }
  /// Remembers the acknowledgement that the status shows, for check_result().
  Json observe_status();
  Json wait_for(const std::function<bool(const Json&)>& predicate);
  /// Waits until `active_count` nodes run the program in an epoch after that of `previous_status`.
  Json wait_for_recovery(const Json& previous_status, int active_count);
  /// Waits until a checkpoint is acknowledged after the one of `previous_status`.
  Json wait_for_next_checkpoint(const Json& previous_status);
  /// Under `reprise node`, the successor of a killed coordinator may print that one's last lines a second time.
  void permit_repeated_lines() { may_repeat_lines_ = true; }
  void expect_no_etcd_files(int node) const;

 protected:
  [[nodiscard]] Arguments get_program() const { return create_program(directory_ / "output"); }
  /// Options that make checkpoints frequent and failure detection quick. Concurrent tests share the cores.
  [[nodiscard]] Arguments get_common_options() const;
  /// Expects the sequential output and files, and that no restart went back before an observed acknowledgement.
  /// `killed_outputs` has the part of `standard_output` of each killed agent.
  void check_result(const std::string& standard_output, const Json& report,
                    const std::vector<std::string>& killed_outputs = {}) const;
  void record_status(const Json& status);

 private:
  [[nodiscard]] Arguments create_program(const std::filesystem::path& output_directory) const;

  Workload workload_;
  int length_;
  bool may_repeat_lines_ = false;
  TemporaryDirectory directory_;
  std::unique_ptr<BackgroundRun> reference_run_;
  std::map<std::uint64_t, std::uint64_t> acknowledged_positions_;  ///< By epoch.
};

/// A run under `reprise run`, which restarts dead agents.
class LocalRun : public CheckedRun {
 public:
  LocalRun(Workload workload, const Arguments& options, int length = 1);

  /// Each returns 0 if there is no such process at present.
  [[nodiscard]] pid_t find_agent(int node) const;
  [[nodiscard]] pid_t find_program(int node) const { return find_child(node, false); }
  [[nodiscard]] pid_t find_etcd(int node) const { return find_child(node, true); }
  [[nodiscard]] bool has_exited() const { return run_->get_command().has_exited(); }
  /// Kills every process of the run at once.
  void kill_all();
  void resume(const Arguments& options);

  /// Waits for the end, checks the result and returns the recoveries.
  Json finish();

 private:
  [[nodiscard]] pid_t find_child(int node, bool is_etcd) const;

  std::unique_ptr<BackgroundRun> run_;
  std::string earlier_output_;
};

/// A run of `reprise node` processes, which only the test restarts.
class MachineRun : public CheckedRun {
 public:
  /// `wrappers[node]` precedes the command of a node. Without `hosts`, the nodes have loopback addresses.
  MachineRun(Workload workload, int node_count, int length, const Arguments& hosts = {},
             std::vector<Arguments> wrappers = {});

  void start_node(int node, const Arguments& options = {});
  void start_all_nodes(const Arguments& options = {});
  /// Starts the node with the next index on the machine 127.0.0.1, with `--join` and the address of `contact`.
  void join_node(int node, int contact, const Arguments& options = {});
  void kill_node(int node);
  CommandResult wait_for_result(int node);
  /// Returns the exit status.
  int wait_for_node(int node);
  /// Returns whether `message` appears on the node's standard error in time.
  [[nodiscard]] bool wait_for_message(int node, std::string_view message) const;
  /// Signals the agent and its children.
  void signal_node(int node, int signal_number);
  /// Waits until each thread of the agent has one of `states`, which are letters as in ps.
  void wait_for_thread_states(int node, std::string_view states);
  /// Waits for all nodes that are started, checks the result and returns the recoveries.
  Json finish();

 private:
  void start_agent(int node, const Arguments& identity, const Arguments& options);

  std::vector<std::string> addresses_;  ///< By node.
  std::string host_list_;
  std::vector<Arguments> wrappers_;
  std::vector<std::unique_ptr<BackgroundCommand>> nodes_;
  std::vector<std::string> killed_outputs_;
  std::string earlier_output_;
};

/// Does nothing if `pid` is 0.
void send_signal(pid_t pid, int signal_number);
/// Signals `agent` and its children, as a fault of their machine would affect them.
void signal_tree(pid_t agent, int signal_number);

}  // namespace reprise::testing
