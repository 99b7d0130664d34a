// Binds a Runtime to its process: the inherited link to an agent, uncaught exceptions and fatal signals.
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <mutex>
#include <thread>

#include "checkpoint/local_outputs.hpp"
#include "execution/running_task.hpp"
#include "network/transport_factory.hpp"
#include "supervision/agent_link_serialization.hpp"
#include "supervision/line_stream.hpp"

namespace reprise {
namespace {

void flush_standard_output() {
  std::cout.flush();
  std::fflush(stdout);
}

class ProcessAgentLink final : public AgentLink {
 public:
  explicit ProcessAgentLink(std::string mark_prefix) : mark_prefix_(std::move(mark_prefix)) {}

  void send_message(const ProgramMessage& message) override {
    const std::string line = serialize_line(message);
    const std::scoped_lock lock(mutex_);
    write_all(agent_link_descriptor, line);
  }
  void mark_output(std::uint64_t position) override {
    flush_standard_output();
    write_all(output_mark_descriptor, mark_prefix_ + std::to_string(position) + '\n');
  }
  [[noreturn]] void exit_program() override {
    std::fflush(nullptr);
    std::_Exit(0);
  }

 private:
  std::string mark_prefix_;
  std::mutex mutex_;
};

[[noreturn]] void report_uncaught_exception() {
  if (!std::current_exception()) std::abort();
  flush_standard_output();
  try {
    throw;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "reprise: %s\n", error.what());
  } catch (...) {
    std::fputs("reprise: uncaught exception that is not a std::exception\n", stderr);
  }
  std::fflush(nullptr);
  std::_Exit(1);
}

std::array<struct sigaction, NSIG> previous_actions;

/// Names the running task on standard error, then passes the signal to its previous handler.
void report_crash(int signal_number, siginfo_t* information, void* /*context*/) {
  const RunningTask task = get_running_task();
  if (task.type != nullptr) {
    std::array<char, 16> digits{};
    const std::string_view line(digits.data(), std::to_chars(digits.begin(), digits.end(), task.site.line).ptr);
    for (const std::string_view part : std::initializer_list<std::string_view>{
             "reprise: task ", task.type->name, " launched at ", task.site.file, ":", line, " crashed\n"}) {
      write_all(STDERR_FILENO, part);
    }
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A hardware fault recurs when this handler returns.
  if (information->si_code <= 0) std::raise(signal_number);
}

void install_failure_handlers() {
  std::set_terminate(report_uncaught_exception);
  stack_t current_stack{};
  sigaltstack(nullptr, &current_stack);
  if ((current_stack.ss_flags & SS_DISABLE) != 0) {
    static std::array<char, std::size_t{64} << 10> memory;
    const stack_t stack{memory.data(), 0, memory.size()};
    sigaltstack(&stack, nullptr);
  }
  struct sigaction action {};
  action.sa_sigaction = report_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

NodeContext join_run() {
  for (const int descriptor : {agent_link_descriptor, output_mark_descriptor}) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  std::signal(SIGPIPE, [](int) {});
  std::fflush(stdout);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  LineReader reader(agent_link_descriptor);
  const auto first_line = reader.read_line();
  if (!first_line) throw Error("the agent that started this program has exited");
  const auto config = deserialize_line<ProgramConfig>(*first_line);
  const auto link = std::make_shared<ProcessAgentLink>(config.output_mark_prefix);
  SupervisedNode node = create_supervised_node(get_system_platform(), config, link);
  std::thread([reader = std::move(reader), handle_command = std::move(node.handle_command)]() mutable {
    while (const auto line = reader.read_line()) handle_command(deserialize_line<ProgramCommand>(*line));
    std::_Exit(1);  // The agent has died, and a wrapper script kept its parent-death signal from this process.
  }).detach();
  return std::move(node.context);
}

}  // namespace

std::uint32_t get_allowed_core_count() {
  std::array<cpu_set_t, 8> mask{};
  sched_getaffinity(0, sizeof(mask), mask.data());
  std::int64_t core_count = CPU_COUNT_S(sizeof(mask), mask.data());
  // A container's quota is "max PERIOD" or "QUOTA PERIOD".
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) core_count = std::min(core_count, quota / period);
  return static_cast<std::uint32_t>(std::max<std::int64_t>(1, core_count));
}

NodeContext create_process_context() {
  static std::once_flag once;
  std::call_once(once, install_failure_handlers);
  static bool has_joined = false;
  if (has_joined) throw Error("a program that is started by the reprise command can create only one Runtime");
  if (std::getenv(agent_link_variable) != nullptr) {
    unsetenv(agent_link_variable);
    has_joined = true;
    return join_run();
  }
  NodeContext context;
  context.options.worker_count = get_allowed_core_count();
  context.options.may_spin = true;
  context.transport = create_single_node_transport();
  context.outputs = create_local_output_service();
  return context;
}

}  // namespace reprise
