#include "cluster/system/child_process.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <mutex>
#include <set>
#include <system_error>

#include "supervision/line_stream.hpp"

namespace reprise::cluster {
namespace {

std::mutex started_pids_mutex;
std::set<pid_t> started_pids;  ///< Of every ChildProcess that is not reaped yet.

[[noreturn]] void report_start_error(const char* command, int error_number) {
  for (const char* part : {"reprise: cannot execute ", command, ": ", strerrordesc_np(error_number), "\n"})
    write_all(STDERR_FILENO, part);
  _exit(127);
}

std::vector<char*> get_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (auto& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// Runs between fork() and exec(), so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(ChildProcess::Options& options, pid_t parent, char** arguments, char** variables) {
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, options.parent_death_signal);
  prctl(PR_SET_TIMERSLACK, options.timer_slack.count());
  if (getppid() != parent) _exit(1);
  for (const auto& [source, target] : options.descriptors) {
    if (dup2(source, target) < 0) report_start_error(arguments[0], errno);
  }
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) std::signal(signal_number, SIG_DFL);
  if (options.is_sigterm_ignored) std::signal(SIGTERM, SIG_IGN);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execvpe(options.executable.empty() ? arguments[0] : options.executable.c_str(), arguments, variables);
  report_start_error(arguments[0], errno);
}

}  // namespace

Descriptor open_descriptor(const std::string& path, int flags, mode_t mode) {
  return Descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, mode), "cannot open", path));
}

std::optional<std::string> find_executable(const std::string& name) {
  std::vector<std::string> directories{""};
  const char* search_path = std::getenv("PATH");
  if (name.find('/') == std::string::npos)
    directories = absl::StrSplit(search_path ? search_path : "/bin:/usr/bin", ':');
  for (const auto& directory : directories) {
    std::filesystem::path path = std::filesystem::path(directory) / name;
    if (access(path.c_str(), X_OK) == 0 && is_regular_file(path)) return path;
  }
  return std::nullopt;
}

ChildProcess::ChildProcess(Options options) : referenced_file_(options.referenced_file) {
  std::vector<std::string> variables = options.added_variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "=") + 1);
    if (std::ranges::any_of(options.added_variables, [&](const std::string& added) { return added.starts_with(name); }))
      continue;
    if (std::ranges::none_of(options.removed_variable_prefixes,
                             [&](const std::string& prefix) { return name.starts_with(prefix); }))
      variables.emplace_back(*entry);
  }
  auto argument_pointers = get_pointers(options.arguments);
  auto variable_pointers = get_pointers(variables);
  // The sources move above all targets, so that no dup2() of the child overwrites one.
  int first_free_number = 0;
  for (const auto& [source, target] : options.descriptors) first_free_number = std::max(first_free_number, target + 1);
  std::vector<Descriptor> sources;
  for (auto& [source, target] : options.descriptors) {
    source = check_system_call(fcntl(source, F_DUPFD_CLOEXEC, first_free_number), "cannot start", options.arguments[0]);
    sources.emplace_back(source);
  }
  const pid_t parent = getpid();
  const std::scoped_lock lock(started_pids_mutex);
  pid_ = check_system_call(fork(), "cannot start", options.arguments[0]);
  if (pid_ == 0) execute_child(options, parent, argument_pointers.data(), variable_pointers.data());
  setpgid(pid_, pid_);
  started_pids.insert(pid_);
}

ChildProcess::~ChildProcess() { wait(); }

std::vector<pid_t> list_child_processes() {
  std::ifstream children("/proc/self/task/" + std::to_string(getpid()) + "/children");
  return {std::istream_iterator<pid_t>(children), {}};
}

std::vector<pid_t> list_orphans() {
  const std::scoped_lock lock(started_pids_mutex);
  std::vector<pid_t> pids = list_child_processes();
  std::erase_if(pids, [](pid_t pid) { return started_pids.contains(pid); });
  return pids;
}

void reap_orphans() {
  for (const pid_t pid : list_orphans()) waitpid(pid, nullptr, WNOHANG);
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_) kill(pid_, signal_number);
}

bool ChildProcess::has_state(int state) const {
  siginfo_t information{};
  return waitid(P_PID, pid_, &information, state | WNOHANG | WNOWAIT) == 0 && information.si_pid != 0;
}

bool ChildProcess::has_exited() const { return exit_ || has_state(WEXITED); }

bool ChildProcess::is_suspended() const { return !exit_ && has_state(WSTOPPED); }

ProgramExit ChildProcess::wait() {
  if (exit_) return *exit_;
  kill(-pid_, SIGKILL);
  kill(pid_, SIGKILL);
  int status = 0;
  rusage usage{};
  TEMP_FAILURE_RETRY(wait4(pid_, &status, 0, &usage));
  exit_ = ProgramExit{WIFEXITED(status) ? WEXITSTATUS(status) : 0, WIFSIGNALED(status) ? WTERMSIG(status) : 0,
                      static_cast<std::uint64_t>(usage.ru_maxrss) * 1024};
  const std::scoped_lock lock(started_pids_mutex);
  started_pids.erase(pid_);
  return *exit_;
}

}  // namespace reprise::cluster
