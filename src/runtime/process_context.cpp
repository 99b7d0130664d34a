// Binds a Runtime to its process: the link to an agent, uncaught exceptions and fatal signals.
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <mutex>

#include "execution/task_threads.hpp"
#include "execution/task_watchdog.hpp"
#include "execution/worker_thread.hpp"
#include "files/agent_socket.hpp"
#include "files/server_link.hpp"
#include "identity/audit/pin_variable.hpp"
#include "network/transport_factory.hpp"
#include "output/local_outputs.hpp"
#include "platform/cpu_quota.hpp"
#include "reprise/error.hpp"
#include "runtime/file_hooks.hpp"
#include "runtime/signal_handlers.hpp"
#include "supervision/process_link.hpp"

namespace reprise {
namespace {

[[noreturn]] void report_uncaught_exception() {
  if (!std::current_exception()) std::abort();
  std::cout.flush();
  std::fflush(stdout);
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

void prepare_process() {
  std::set_terminate(report_uncaught_exception);
  install_crash_handlers();
  limit_default_stack_size();
}

/// Sets the variables that join_run() needs again, if the program has cleared its environment.
void restore_cleared_variables() {
  const RuntimeScope scope;
  std::ifstream initial_environment("/proc/self/environ");
  for (std::string assignment; std::getline(initial_environment, assignment, '\0');) {
    const std::string name = assignment.substr(0, assignment.find('='));
    if (name.size() != assignment.size() && (name == agent_link_variable || name == pin_directory_variable))
      setenv(name.c_str(), &assignment[name.size() + 1], 0);
  }
}

}  // namespace

std::uint32_t get_allowed_core_count() {
  std::array<cpu_set_t, 8> mask{};
  sched_getaffinity(0, sizeof(mask), mask.data());
  const std::uint32_t core_count = std::max(1, CPU_COUNT_S(sizeof(mask), mask.data()));
  return std::min(core_count, read_cpu_quota().value_or(core_count));
}

NodeContext create_process_context() {
  static std::once_flag once;
  std::call_once(once, prepare_process);
  install_signal_stack();
  register_task_thread();
  static bool has_joined = false;
  if (has_joined) throw Error("a program that is started by the reprise command can create only one Runtime");
  if (files::has_server()) restore_cleared_variables();
  if (const char* variable = std::getenv(agent_link_variable)) {
    const std::string socket_name = variable;
    unsetenv(agent_link_variable);
    ignore_sigterm();
    has_joined = true;
    const RuntimeScope scope;
    const bool has_file_server = install_file_hooks();
    NodeContext context = join_run(socket_name);
    if (!has_file_server && context.options.node_index == 0) {
      std::fputs(
          "reprise: code outside tasks repeats its file operations on every node and in every recovery, because "
          "libreprise-files.so is not active; start reprise inside the program's container\n",
          stderr);
    }
    return context;
  }
  files::detach_runtime();
  NodeContext context;
  limit_task_threads();
  // Without an agent, nothing sees a call that changes what a task reads, and nothing could restart the program.
  context.options.is_sequential = true;
  context.options.are_outputs_synchronous = true;
  context.transport = create_single_node_transport();
  context.outputs = create_local_output_service();
  return context;
}

}  // namespace reprise
