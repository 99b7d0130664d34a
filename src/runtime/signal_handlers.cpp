#include "runtime/signal_handlers.hpp"

#include <dlfcn.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdlib>

#include "execution/invocation.hpp"
#include "files/agent_socket.hpp"
#include "runtime/crash_report.hpp"
#include "runtime/forked_child.hpp"
#include "supervision/line_stream.hpp"

namespace reprise {
namespace {

std::array<struct sigaction, NSIG> previous_actions;
pid_t program_pid = 0;

/// Builds a message without allocation, and truncates what does not fit.
class CrashMessage {
 public:
  void append(std::string_view text) { size_ += text.copy(bytes_.data() + size_, bytes_.size() - size_); }
  void append(std::uint64_t number) {
    size_ = std::to_chars(bytes_.data() + size_, bytes_.end(), number).ptr - bytes_.data();
  }
  void append_all(const auto&... parts) { (append(parts), ...); }
  [[nodiscard]] std::string_view get_text() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 2048> bytes_{};
  std::size_t size_ = 0;
};

/// Every address between the stack pointer and the caller of the task is valid, unless the stack has overflowed.
bool is_stack_overflow(const siginfo_t& information, const ucontext_t& context) {
  constexpr std::uintptr_t max_probe_distance = std::uintptr_t{64} << 10;
#if defined(__x86_64__)
  const auto stack_pointer = static_cast<std::uintptr_t>(context.uc_mcontext.gregs[REG_RSP]);
#else
  const std::uintptr_t stack_pointer = context.uc_mcontext.sp;
#endif
  const auto address = reinterpret_cast<std::uintptr_t>(information.si_addr);
  return information.si_signo == SIGSEGV && information.si_code > 0 && address + max_probe_distance >= stack_pointer &&
         address < reinterpret_cast<std::uintptr_t>(active_task.caller_frame);
}

const void* get_program_counter(const ucontext_t& context) {
#if defined(__x86_64__)
  return reinterpret_cast<const void*>(context.uc_mcontext.gregs[REG_RIP]);
#else
  return reinterpret_cast<const void*>(context.uc_mcontext.pc);
#endif
}

/// Writes the running task and its stack to standard error, then passes the signal to its previous handler.
void report_crash(int signal_number, siginfo_t* information, void* context) {
  if (const RunningTask task = get_running_task(); task.type != nullptr) {
    CrashMessage message;
    message.append_all("reprise: task ", task.type->name, " launched at ", task.site.file, ":", task.site.line);
    if (task.point != RunningTask::no_point) message.append_all(", point ", task.point + task.type->first_point, ",");
    message.append(is_stack_overflow(*information, *static_cast<const ucontext_t*>(context))
                       ? " crashed with a stack overflow; raise the limit with `ulimit -s`\n"
                       : " crashed\n");
    write_all(STDERR_FILENO, message.get_text());
  }
  write_crash_report(get_program_counter(*static_cast<const ucontext_t*>(context)));
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A hardware fault recurs when this handler returns.
  if (information->si_code <= 0) std::raise(signal_number);
}

void report_exit_in_task() {
  if (is_forked_child()) return;
  if (const RunningTask task = get_running_task(); task.type != nullptr) {
    write_all(STDERR_FILENO, "reprise: " + describe_running_task(task) + " ended the process with exit()\n");
  }
}

void terminate_if_forked(int signal_number) {
  if (getpid() == program_pid) return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

/// Child processes would inherit SIG_IGN, but not a handler.
void ignore_sigterm_in_this_process() {
  program_pid = getpid();
  struct sigaction action {};
  action.sa_handler = terminate_if_forked;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
}

bool has_sigterm_action(sighandler_t handler) {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  return action.sa_handler == handler;
}

/// Without the preloaded library, the program starts with SIGTERM ignored. This runs before main(), which may start a
/// process before it creates the Runtime.
[[gnu::constructor]] void replace_ignored_sigterm() {
  if (std::getenv(agent_link_variable) != nullptr && has_sigterm_action(SIG_IGN)) ignore_sigterm_in_this_process();
}

}  // namespace

void ignore_sigterm() {
  if (void* function = dlsym(RTLD_DEFAULT, "reprise_release_sigterm"))
    reinterpret_cast<decltype(&reprise_release_sigterm)>(function)();
  if (has_sigterm_action(SIG_IGN) || has_sigterm_action(SIG_DFL)) ignore_sigterm_in_this_process();
}

void install_crash_handlers() {
  std::atexit(report_exit_in_task);
  prepare_crash_report();
  struct sigaction action {};
  action.sa_sigaction = report_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

}  // namespace reprise
