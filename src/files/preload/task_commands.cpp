#include "files/preload/task_commands.hpp"

#include <spawn.h>
#include <sys/wait.h>

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {
namespace {

/// By the descriptor of a stream of open_task_command().
DescriptorTable<pid_t> shell_pids;

/// Returns -1, and sets errno, after an error.
pid_t start_shell(const char* command, const posix_spawn_file_actions_t* actions) {
  const std::array<const char*, 4> arguments{"sh", "-c", command, nullptr};
  pid_t pid = -1;
  const int error = posix_spawn(&pid, "/bin/sh", actions, nullptr, const_cast<char* const*>(arguments.data()), environ);
  if (error != 0) errno = error;
  return error != 0 ? -1 : pid;
}

int wait_for_shell(pid_t pid) {
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid ? status : -1;
}

}  // namespace

int run_task_command(const char* command) {
  const pid_t pid = start_shell(command, nullptr);
  return pid < 0 ? W_EXITCODE(127, 0) : wait_for_shell(pid);
}

FILE* open_task_command(const char* command, const char* mode) {
  const bool is_reading = std::strchr(mode, 'r') != nullptr;
  if (is_reading == (std::strchr(mode, 'w') != nullptr)) {
    errno = EINVAL;
    return nullptr;
  }
  // No other child may inherit either end: it would keep the end of the file from this one.
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return nullptr;
  const int own_end = ends[is_reading ? 0 : 1];
  const int shell_end = ends[is_reading ? 1 : 0];
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, shell_end, is_reading ? STDOUT_FILENO : STDIN_FILENO);
  FILE* stream = DescriptorTable<pid_t>::contains(own_end) ? fdopen(own_end, is_reading ? "r" : "w") : nullptr;
  const pid_t pid = stream != nullptr ? start_shell(command, &actions) : -1;
  posix_spawn_file_actions_destroy(&actions);
  close(shell_end);
  if (pid < 0) {
    stream != nullptr ? fclose(stream) : close(own_end);
    return nullptr;
  }
  shell_pids[own_end] = pid;
  return stream;
}

std::optional<int> close_task_command(FILE* stream) {
  const pid_t pid = DescriptorTable<pid_t>::contains(stream->_fileno) ? shell_pids[stream->_fileno].exchange(0) : 0;
  if (pid == 0) return std::nullopt;
  fclose(stream);
  return wait_for_shell(pid);
}

}  // namespace reprise::files
