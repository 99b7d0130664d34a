// Filters SIGTERM in a wrapper script and in the commands that it or the program starts. A batch scheduler sends it to
// every process, and these must live until the final checkpoint. They cannot just ignore it: a shell passes that on to
// all its children, whatever their traps, and `kill $!` would then have no effect. So a handler drops the signal unless
// its sender belongs to the command, sigaction() hides that handler, and a wait that it has interrupted is restarted.
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include <charconv>
#include <csignal>
#include <cstdlib>

#include "files/agent_socket.hpp"
#include "files/preload/server_calls.hpp"
#include "files/preload/wrapper_process.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise;
using namespace reprise::files;

namespace {

using Action = struct sigaction;

enum class Filter : std::uint8_t { unknown, inactive, active };

Filter filter = Filter::unknown;
pid_t command_pid = 0;  ///< Set in the process that the agent has started, which drops every SIGTERM.
/// The default action has a handler of its own, so a child of vfork() can select it without overwriting this.
Action handler_action{};
pid_t agent_pid = 0;
[[gnu::tls_model("initial-exec")]] thread_local volatile std::sig_atomic_t has_dropped_signal = 0;

/// Returns -1 if `pid` has ended.
pid_t read_parent_pid(pid_t pid) {
  std::array<char, 128> text{};
  stpcpy(std::to_chars(stpcpy(text.data(), "/proc/"), &text[32], pid).ptr, "/stat");
  const long descriptor = syscall(SYS_openat, AT_FDCWD, text.data(), O_RDONLY | O_CLOEXEC);
  const long size = syscall(SYS_read, descriptor, text.data(), text.size() - 1);
  syscall(SYS_close, descriptor);
  const char* name_end = size > 0 ? std::strrchr(text.data(), ')') : nullptr;
  return name_end != nullptr ? static_cast<pid_t>(std::strtol(name_end + std::strlen(") S "), nullptr, 10)) : -1;
}

/// Returns `agent_pid` for a descendant of the agent, and -1 if `pid` or one of its ancestors has ended.
pid_t find_root_pid(pid_t pid) {
  const int previous_error = errno;
  while (pid > 1 && pid != agent_pid) pid = read_parent_pid(pid);
  errno = previous_error;
  return pid;
}

bool is_sent_by_command(pid_t sender_pid) {
  const pid_t root_pid = find_root_pid(sender_pid);
  if (root_pid == agent_pid) return true;
  if (get_agent_pid() != 0) return root_pid < 0 && call_agent({AgentRequest::Kind::identify_sender, sender_pid});
  // The children of the program announce no signals, and may be in another PID namespace.
  return root_pid < 0 || find_root_pid(getpid()) != agent_pid;
}

bool is_delivered(const siginfo_t& information) {
  has_dropped_signal = getpid() == command_pid || !is_sent_by_command(information.si_pid) ? 1 : 0;
  return has_dropped_signal == 0;
}

/// Repeats `wait` while a dropped SIGTERM interrupts it. SA_RESTART does not apply to these calls.
template <class Wait>
int restart_wait(Wait wait) {
  for (const int previous_error = errno;; errno = previous_error) {
    has_dropped_signal = 0;
    const int result = wait();
    if (result != -1 || errno != EINTR || has_dropped_signal == 0) return result;
  }
}

/// The address of the file server begins with a mount namespace and the agent's pid. Returns 0 outside a run.
pid_t read_server_pid() {
  const char* address = std::getenv(server_variable);
  const char* separator = address != nullptr ? std::strchr(address, '-') : nullptr;
  return separator != nullptr ? static_cast<pid_t>(std::strtol(separator + 1, nullptr, 10)) : 0;
}

void filter_default_action(int signal_number, siginfo_t* information, void* /*context*/) {
  if (!is_delivered(*information)) return;
  const Action default_action{};
  REPRISE_NEXT(sigaction)(signal_number, &default_action, nullptr);
  std::raise(signal_number);
}

void filter_handler(int signal_number, siginfo_t* information, void* context) {
  if (!is_delivered(*information)) return;
  if ((handler_action.sa_flags & SA_SIGINFO) != 0)
    return handler_action.sa_sigaction(signal_number, information, context);
  handler_action.sa_handler(signal_number);
}

Action get_visible_action() {
  Action action{};
  REPRISE_NEXT(sigaction)(SIGTERM, nullptr, &action);
  if (action.sa_sigaction == filter_handler) return handler_action;
  return action.sa_sigaction == filter_default_action ? Action{} : action;
}

int set_filtered_action(Action action) {
  if (action.sa_handler == SIG_DFL) {
    action.sa_sigaction = filter_default_action;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
  } else if (action.sa_handler != SIG_IGN) {
    handler_action = action;
    action.sa_sigaction = filter_handler;
    action.sa_flags |= SA_SIGINFO;
  }
  return REPRISE_NEXT(sigaction)(SIGTERM, &action, nullptr);
}

/// The constructor of another library may set an action before that of this one runs.
[[gnu::constructor]] void start_filter() {
  if (filter != Filter::unknown || environ == nullptr) return;
  agent_pid = get_agent_pid() != 0 ? get_agent_pid() : read_server_pid();
  filter = agent_pid != 0 ? Filter::active : Filter::inactive;
  if (filter == Filter::inactive) return;
  if (getppid() == get_agent_pid() && getpgrp() == getpid() && getsid(0) != getpid()) command_pid = getpid();
  // The agent starts the command with SIGTERM ignored, in case it does not load this library.
  set_filtered_action(command_pid != 0 ? Action{} : get_visible_action());
}

bool is_filtered(int signal_number) {
  if (signal_number != SIGTERM) return false;
  start_filter();
  return filter == Filter::active;
}

}  // namespace

extern "C" {

void reprise_release_sigterm() {
  if (!is_filtered(SIGTERM)) return;
  filter = Filter::inactive;
  Action action = get_visible_action();
  if (action.sa_handler == SIG_DFL) action.sa_handler = SIG_IGN;
  REPRISE_NEXT(sigaction)(SIGTERM, &action, nullptr);
  leave_wrapper_script();
}

// The agent takes a SIGKILL or SIGSTOP that nobody has announced for a fault. The sender of a SIGTERM may have ended
// before its receiver looks for it.
int kill(pid_t pid, int signal_number) noexcept {
  if ((signal_number == SIGKILL || signal_number == SIGSTOP || signal_number == SIGTERM) && pid != getpid())
    call_agent({AgentRequest::Kind::announce_signal, pid, signal_number});
  // A task uses these signals to look for its own child, or to end it.
  const bool is_message = signal_number != 0 && signal_number != SIGKILL && signal_number != SIGTERM;
  if (is_message && pid != getpid() && is_in_task()) prepare_message(-1);
  return REPRISE_NEXT(kill)(pid, signal_number);
}

int killpg(pid_t group, int signal_number) noexcept {
  if (group >= 0) return kill(-group, signal_number);
  errno = EINVAL;
  return -1;
}

int sigaction(int signal_number, const Action* action, Action* previous_action) noexcept {
  if (!is_filtered(signal_number)) return REPRISE_NEXT(sigaction)(signal_number, action, previous_action);
  const Action visible_action = get_visible_action();
  if (action != nullptr && set_filtered_action(*action) != 0) return -1;
  if (previous_action != nullptr) *previous_action = visible_action;
  return 0;
}

sighandler_t signal(int signal_number, sighandler_t handler) noexcept {
  if (!is_filtered(signal_number)) return REPRISE_NEXT(signal)(signal_number, handler);
  Action action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  const Action visible_action = get_visible_action();
  return set_filtered_action(action) == 0 ? visible_action.sa_handler : SIG_ERR;
}

int poll(pollfd* sources, nfds_t count, int timeout) {
  return restart_wait([&] { return REPRISE_NEXT(poll)(sources, count, timeout); });
}

// NOLINTNEXTLINE(*-reserved-identifier, *-identifier-naming)
int __poll_chk(pollfd* sources, nfds_t count, int timeout, std::size_t size) {
  return restart_wait([&] { return REPRISE_NEXT(__poll_chk)(sources, count, timeout, size); });
}

int ppoll(pollfd* sources, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  return restart_wait([&] { return REPRISE_NEXT(ppoll)(sources, count, timeout, mask); });
}

int select(int count, fd_set* readers, fd_set* writers, fd_set* others, timeval* timeout) {
  return restart_wait([&] { return REPRISE_NEXT(select)(count, readers, writers, others, timeout); });
}

int pselect(int count, fd_set* readers, fd_set* writers, fd_set* others, const timespec* timeout,
            const sigset_t* mask) {
  return restart_wait([&] { return REPRISE_NEXT(pselect)(count, readers, writers, others, timeout, mask); });
}

int epoll_wait(int descriptor, epoll_event* events, int count, int timeout) {
  return restart_wait([&] { return REPRISE_NEXT(epoll_wait)(descriptor, events, count, timeout); });
}

int epoll_pwait(int descriptor, epoll_event* events, int count, int timeout, const sigset_t* mask) {
  return restart_wait([&] { return REPRISE_NEXT(epoll_pwait)(descriptor, events, count, timeout, mask); });
}

int nanosleep(const timespec* duration, timespec* remainder) {
  return restart_wait([&] { return REPRISE_NEXT(nanosleep)(duration, remainder); });
}

int usleep(useconds_t microseconds) {
  return restart_wait([&] { return REPRISE_NEXT(usleep)(microseconds); });
}

unsigned sleep(unsigned seconds) {
  timespec duration{seconds, 0};
  return nanosleep(&duration, &duration) == 0 ? 0 : static_cast<unsigned>(duration.tv_sec);
}

int pause() {
  return restart_wait([] { return REPRISE_NEXT(pause)(); });
}
}
