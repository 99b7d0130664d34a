// Runs one test in a temporary directory of its own, and fails it if it leaves a file or a process. With the privilege
// to do so, it also gives the test its own PID, network and mount namespaces, with an empty /dev/shm.
// Usage: isolate_test COMMAND [ARGUMENT...]
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <sstream>

#include "support/command.hpp"

namespace {

namespace fs = std::filesystem;
using namespace reprise::testing;

/// The time for the processes that a test has signalled to exit.
constexpr std::chrono::seconds exit_timeout{20};
constexpr std::uintmax_t full_disk_bytes = 1 << 30;

int check_result(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

/// Forks a child that ends with this process.
pid_t fork_child() {
  const pid_t pid = check_result(fork(), "fork");
  if (pid == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
  return pid;
}

/// Reaps orphans until `pid` has ended, and returns its exit status as a shell does.
int wait_for_child(pid_t pid) {
  int status = 0;
  while (check_result(wait(&status), "wait") != pid) {
  }
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  std::cout << "the test ended with signal " << WTERMSIG(status) << std::endl;
  return 128 + WTERMSIG(status);
}

void set_up_namespaces() {
  check_result(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make the mounts private");
  check_result(mount("proc", "/proc", "proc", 0, nullptr), "mount /proc");
  check_result(mount("tmpfs", "/dev/shm", "tmpfs", 0, nullptr), "mount /dev/shm");
  ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  const int descriptor = check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  check_result(ioctl(descriptor, SIOCSIFFLAGS, &request), "enable the loopback interface");
  close(descriptor);
}

/// Reaps the children that have ended.
bool has_running_child() {
  pid_t pid = 0;
  while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) {
  }
  return pid == 0;
}

/// Prints and kills the processes that outlast `exit_timeout`, and returns their number.
int kill_leftover_processes() {
  if (wait_until([] { return !has_running_child(); }, exit_timeout)) return 0;
  int process_count = 0;
  while (has_running_child()) {
    std::istringstream children(read_file("/proc/thread-self/children"));
    for (pid_t pid = 0; children >> pid; ++process_count) {
      std::string command = read_file(fs::path("/proc") / std::to_string(pid) / "cmdline");
      std::replace(command.begin(), command.end(), '\0', ' ');
      std::cout << "the test has left the process " << command << std::endl;
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }
  return process_count;
}

/// Prints the entries of `directory`, and returns their number. Two kinds of entries are no fault of the test, and are
/// removed instead: those of a run that it has killed, and a TemporaryDirectory to which such a run has written while
/// it was being removed.
int report_leftover_files(const fs::path& directory) {
  int file_count = 0;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(".reprise-") || name.starts_with("reprise-test-")) {
      fs::remove_all(entry.path());
      continue;
    }
    std::cout << "the test has left the file " << entry.path() << std::endl;
    ++file_count;
  }
  return file_count;
}

int supervise_test(char** command, const fs::path& directory, bool has_namespaces) {
  if (has_namespaces) set_up_namespaces();
  check_result(prctl(PR_SET_CHILD_SUBREAPER, 1), "become a subreaper");
  const pid_t pid = fork_child();
  if (pid == 0) {
    fs::current_path(directory);
    setenv("PWD", directory.c_str(), 1);
    setenv("TMPDIR", directory.c_str(), 1);
    check_result(execvp(command[0], command), command[0]);
  }
  const int status = wait_for_child(pid);
  int leftover_count = kill_leftover_processes();
  leftover_count += report_leftover_files(directory) + (has_namespaces ? report_leftover_files("/dev/shm") : 0);
  return leftover_count > 0 ? 1 : status;
}

/// Only the parent returns.
int run_isolated_test(char** command) {
  const TemporaryDirectory directory("test");
  // Some tests continue as another user.
  fs::permissions(directory.get_path(), fs::perms::all | fs::perms::sticky_bit);
  const bool has_namespaces = unshare(CLONE_NEWPID | CLONE_NEWNET) == 0;
  const pid_t pid = fork_child();
  if (pid == 0) {
    try {
      if (has_namespaces) check_result(unshare(CLONE_NEWNS), "create a mount namespace");
      _exit(supervise_test(command, directory.get_path(), has_namespaces));
    } catch (const std::exception& error) {
      std::cout << "isolate_test: " << error.what() << std::endl;
      _exit(1);
    }
  }
  const int status = wait_for_child(pid);
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto cpu_seconds = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec;
  if (cpu_seconds > 0) std::cerr << "the test has used " << cpu_seconds << " s of CPU" << std::endl;
  if (const auto free_bytes = fs::space(directory.get_path()).available; status != 0 && free_bytes < full_disk_bytes) {
    std::cout << "the disk of " << directory.get_path() << " is full: " << free_bytes << " bytes are free" << std::endl;
  }
  return status;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count > 1) return run_isolated_test(arguments + 1);
  std::cerr << "usage: isolate_test COMMAND [ARGUMENT...]\n";
  return 2;
}
