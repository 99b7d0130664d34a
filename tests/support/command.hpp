// Runs programs from tests, with a timeout and captured output.
#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <ostream>
#include <string>
#include <thread>
#include <vector>

#include "support/temporary_directory.hpp"

namespace reprise::testing {

using Arguments = std::vector<std::string>;
inline constexpr std::chrono::seconds default_timeout{240};

/// Polls `predicate`, and returns false if it does not hold within `timeout`.
template <class Predicate>
bool wait_until(const Predicate& predicate, std::chrono::milliseconds timeout = default_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

struct CommandResult {
  int exit_status = 0;  ///< 128 plus the signal number if a signal ended the process.
  bool is_timed_out = false;
  std::string standard_output;
  std::string standard_error;
};

inline std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit status " << result.exit_status << (result.is_timed_out ? " (timed out)" : "")
                << "\nstandard output:\n"
                << result.standard_output << "\nstandard error:\n"
                << result.standard_error;
}

/// A process in a new process group. Destruction kills the group unless wait() has returned.
class BackgroundCommand {
 public:
  /// Searches PATH for `arguments[0]`. An empty `working_directory` is inherited.
  explicit BackgroundCommand(Arguments arguments, const std::filesystem::path& working_directory = {}) {
    std::vector<char*> pointers(arguments.size() + 1);
    for (std::size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
    const int flags = O_WRONLY | O_CREAT | O_APPEND;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, (directory_ / "stdout").c_str(), flags, 0600);
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, (directory_ / "stderr").c_str(), flags, 0600);
    if (!working_directory.empty()) posix_spawn_file_actions_addchdir_np(&actions, working_directory.c_str());
    // A shell starts background jobs with SIGINT ignored, so the dispositions are reset.
    sigset_t all_signals;
    sigfillset(&all_signals);
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setsigdefault(&attributes, &all_signals);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF);
    const int error = posix_spawnp(&pid_, pointers[0], &actions, &attributes, pointers.data(), environ);
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + arguments[0]);
  }
  ~BackgroundCommand() { kill_group(); }
  BackgroundCommand(const BackgroundCommand&) = delete;
  BackgroundCommand& operator=(const BackgroundCommand&) = delete;

  [[nodiscard]] pid_t get_pid() const { return pid_; }  ///< Also the process group.
  [[nodiscard]] std::string read_standard_output() const { return read_file(directory_ / "stdout"); }
  [[nodiscard]] std::string read_standard_error() const { return read_file(directory_ / "stderr"); }

  bool has_exited() {
    if (!has_exited_) has_exited_ = waitpid(pid_, &wait_status_, WNOHANG) == pid_;
    return has_exited_;
  }
  /// Kills the process group if `timeout` passes.
  CommandResult wait(std::chrono::milliseconds timeout = default_timeout) {
    const bool is_timed_out = !wait_until([this] { return has_exited(); }, timeout);
    kill_group();
    return {WIFEXITED(wait_status_) ? WEXITSTATUS(wait_status_) : 128 + WTERMSIG(wait_status_), is_timed_out,
            read_standard_output(), read_standard_error()};
  }

 private:
  void kill_group() {
    if (has_exited_) return;
    kill(-pid_, SIGKILL);
    waitpid(pid_, &wait_status_, 0);
    has_exited_ = true;
  }

  TemporaryDirectory directory_;
  pid_t pid_ = 0;
  int wait_status_ = 0;
  bool has_exited_ = false;
};

inline CommandResult run_command(Arguments arguments, std::chrono::milliseconds timeout = default_timeout,
                                 const std::filesystem::path& working_directory = {}) {
  return BackgroundCommand(std::move(arguments), working_directory).wait(timeout);
}

}  // namespace reprise::testing
