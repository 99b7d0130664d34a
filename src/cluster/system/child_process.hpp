#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/host.hpp"
#include "platform/pipes.hpp"

namespace reprise::cluster {

/// Opens `path` with `flags` and O_CLOEXEC. Throws std::system_error.
Descriptor open_descriptor(const std::string& path, int flags, mode_t mode = 0666);

/// Searches PATH unless `name` contains a slash.
std::optional<std::string> find_executable(const std::string& name);

/// The children of the main thread.
std::vector<pid_t> list_child_processes();
/// Those of them that no ChildProcess has started, but that this process has inherited as a subreaper. Thread-safe.
std::vector<pid_t> list_orphans();
void reap_orphans();

/// A child in a process group of its own. The destructor kills the group and reaps the child.
class ChildProcess {
 public:
  struct Options {
    std::vector<std::string> arguments;
    std::vector<std::pair<int, int>> descriptors;  ///< Pairs of a descriptor here and its number in the child.
    std::vector<std::string> added_variables;      ///< NAME=VALUE.
    std::vector<std::string> removed_variable_prefixes;
    int parent_death_signal = SIGKILL;  ///< Sent when the creating thread ends.
    bool is_sigterm_ignored = false;
    Duration timer_slack{};    ///< How late the kernel may end the child's timeouts; 0 for the default.
    std::string executable{};  ///< If empty, the first argument is searched in PATH.
    std::shared_ptr<Descriptor> referenced_file{};  ///< Stays open here until the child is destroyed.
  };

  /// If the program cannot be executed, the child says so on its standard error and exits with status 127.
  explicit ChildProcess(Options options);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Thread-safe, as long as no thread has called wait().
  void send_signal(int signal_number) const;
  [[nodiscard]] bool has_exited() const;
  [[nodiscard]] bool is_suspended() const;
  /// Kills what is left of the process group, and returns how the child ended.
  ProgramExit wait();

 private:
  [[nodiscard]] bool has_state(int state) const;

  std::shared_ptr<Descriptor> referenced_file_;
  pid_t pid_ = 0;
  std::optional<ProgramExit> exit_;
};

}  // namespace reprise::cluster
