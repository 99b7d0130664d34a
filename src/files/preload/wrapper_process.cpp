#include "files/preload/wrapper_process.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <initializer_list>

#include "files/protocol.hpp"

namespace reprise::files {
namespace {

std::array<char, sizeof(sockaddr_un::sun_path)> socket_name;
std::atomic<pid_t> agent_pid = -1;

std::array<ino_t, STDERR_FILENO + 1> initial_pipes;

/// Returns 0 unless `descriptor` is a pipe.
ino_t read_pipe_inode(int descriptor) {
  struct stat status {};
  syscall(SYS_newfstatat, descriptor, "", &status, AT_EMPTY_PATH);
  return S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

[[gnu::constructor]] void inspect_standard_streams() {
  if (get_agent_pid() == 0) return;
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor)
    initial_pipes[descriptor] = read_pipe_inode(descriptor);
  // A filter that holds lines back would hide which of them precede a checkpoint.
  if (initial_pipes[STDIN_FILENO] != 0 && initial_pipes[STDOUT_FILENO] != 0) std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

void report_children(AgentRequest::Kind kind) {
  if (get_agent_pid() == 0) return;
  const int previous_error = errno;
  siginfo_t status{};
  if (syscall(SYS_waitid, P_ALL, 0, &status, WEXITED | WNOHANG | WNOWAIT, nullptr) == 0) call_agent({kind});
  errno = previous_error;
}

/// bash starts the `tee` of `./model 2> >(tee log)` from the process that then executes the model.
[[gnu::constructor]] void report_inherited_children() { report_children(AgentRequest::Kind::inherit_children); }

/// `sort` in `sort <(gunzip) | head` is the parent of `gunzip`, and does not notice if that is killed.
[[gnu::destructor]] void report_abandoned_children() { report_children(AgentRequest::Kind::abandon_children); }

}  // namespace

pid_t get_agent_pid() {
  if (agent_pid >= 0) return agent_pid;
  if (environ == nullptr) return 0;  // A sanitizer starts before the C library.
  const char* name = std::getenv(agent_link_variable);
  if (name != nullptr) std::strncpy(socket_name.data(), name, socket_name.size() - 1);
  return agent_pid = static_cast<pid_t>(std::strtol(socket_name.data(), nullptr, 10));
}

extern "C" int reprise_get_inherited_pipes() {
  int mask = 0;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (initial_pipes[descriptor] != 0 && initial_pipes[descriptor] == read_pipe_inode(descriptor))
      mask |= 1 << descriptor;
  }
  return mask;
}

void leave_wrapper_script() { agent_pid = 0; }

bool call_agent(const AgentRequest& request) {
  if (get_agent_pid() == 0) return false;
  const int previous_error = errno;
  const int connection = send_agent_request(socket_name.data(), request);
  char byte = 0;
  const bool has_answer = connection >= 0 && receive_reply([&] { return syscall(SYS_read, connection, &byte, 1); }) > 0;
  if (connection >= 0) syscall(SYS_close, connection);
  errno = previous_error;
  return has_answer;
}

void report_child_status(pid_t child_pid, int wait_status) {
  if (WIFEXITED(wait_status) || WIFSIGNALED(wait_status))
    call_agent({AgentRequest::Kind::report_child, child_pid, wait_status});
}

}  // namespace reprise::files
