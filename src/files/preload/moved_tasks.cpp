// The tasks that have a working directory of their own. See TaskDirectories.
#include <pthread.h>
#include <sys/syscall.h>

#include <cstdlib>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

struct MovedTask {
  MovedTask* next;
  const void* thread;  ///< A result of RuntimeHooks::get_thread.
  std::uint64_t position;
};

MovedTask* first_task = nullptr;
std::atomic<pid_t> owner_pid;  ///< Of the process with the runtime, once a task has moved.
pthread_mutex_t task_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;

void add_moved_task() {
  const RuntimeHooks& hooks = *get_runtime_hooks();
  const std::uint64_t position = describe_caller().position;
  pthread_mutex_lock(&task_mutex);
  MovedTask** link = &first_task;
  while (*link != nullptr && (*link)->position != position) link = &(*link)->next;
  if (*link == nullptr) {
    *link = static_cast<MovedTask*>(std::malloc(sizeof(MovedTask)));
    if (*link == nullptr) std::abort();
    **link = {nullptr, hooks.is_in_task() ? hooks.get_thread() : thread_origin.owner, position};
  }
  owner_pid = getpid();
  pthread_mutex_unlock(&task_mutex);
}

}  // namespace

std::optional<int> enter_task_directory(int directory) {
  if (directory < 0 || get_runtime_hooks() == nullptr) return std::nullopt;
  const ServerCall reply(Operation::enter_task_directory, {directory, "."});
  if (reply.is_direct()) return std::nullopt;
  add_moved_task();
  return reply.get_result();
}

void release_task_directories() {
  // The lock fails in a signal handler that has interrupted its owner.
  if (owner_pid == 0 || owner_pid != getpid() || pthread_mutex_lock(&task_mutex) != 0) return;
  for (MovedTask** link = &first_task; *link != nullptr;) {
    const std::uint64_t position = (*link)->position;
    if (get_runtime_hooks()->describe_thread((*link)->thread).position == position) {
      link = &(*link)->next;
      continue;
    }
    ReceivedReply reply;
    call_server({.operation = Operation::release_task_directory, .value = position}, "", "", reply);
    if (reply.text[0] != '\0') syscall(SYS_chdir, reply.text.data());
    std::free(std::exchange(*link, (*link)->next));
  }
  pthread_mutex_unlock(&task_mutex);
}

bool may_have_task_directory() { return owner_pid != 0 && is_in_task(); }

}  // namespace reprise::files
