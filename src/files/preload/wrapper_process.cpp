#include "files/preload/wrapper_process.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "files/agent_socket.hpp"

namespace reprise::files {
namespace {

std::array<char, sizeof(sockaddr_un::sun_path)> socket_name;
pid_t agent_pid = -1;

bool is_pipe(int descriptor) {
  struct stat status {};
  return syscall(SYS_newfstatat, descriptor, "", &status, AT_EMPTY_PATH) == 0 && S_ISFIFO(status.st_mode);
}

/// A filter that holds lines back would hide which of them precede a checkpoint.
[[gnu::constructor]] void set_line_buffering_of_filter() {
  if (get_agent_pid() != 0 && is_pipe(STDIN_FILENO) && is_pipe(STDOUT_FILENO)) std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

}  // namespace

pid_t get_agent_pid() {
  if (agent_pid >= 0) return agent_pid;
  if (environ == nullptr) return 0;  // A sanitizer starts before the C library.
  const char* name = std::getenv(agent_link_variable);
  if (name != nullptr) std::strncpy(socket_name.data(), name, socket_name.size() - 1);
  return agent_pid = static_cast<pid_t>(std::strtol(socket_name.data(), nullptr, 10));
}

void report_child_status(pid_t child_pid, int wait_status) {
  if (get_agent_pid() == 0 || !(WIFEXITED(wait_status) || WIFSIGNALED(wait_status))) return;
  const int previous_error = errno;
  const int connection =
      send_agent_request(socket_name.data(), {AgentRequest::Kind::report_child, child_pid, wait_status});
  if (char byte = 0; connection >= 0) {
    TEMP_FAILURE_RETRY(syscall(SYS_read, connection, &byte, 1));
    syscall(SYS_close, connection);
  }
  errno = previous_error;
}

}  // namespace reprise::files
