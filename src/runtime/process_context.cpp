// Binds a Runtime to its process: the inherited link to an agent, uncaught exceptions and fatal signals.
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <mutex>
#include <thread>

#include "execution/task_watchdog.hpp"
#include "execution/worker_thread.hpp"
#include "identity/input_files.hpp"
#include "identity/loaded_code.hpp"
#include "network/transport_factory.hpp"
#include "output/local_outputs.hpp"
#include "platform/cpu_quota.hpp"
#include "reprise/error.hpp"
#include "runtime/signal_handlers.hpp"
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

void prepare_process() {
  std::set_terminate(report_uncaught_exception);
  install_crash_handlers();
  limit_default_stack_size();
}

std::atomic<bool> is_stop_requested = false;

/// Reports a task that has run for 5 times `stall_interval`, and one that delays a stop for 10 times that.
[[noreturn]] void watch_tasks(const std::shared_ptr<AgentLink>& link, Duration stall_interval) {
  Clock& clock = get_system_clock();
  LongTask reported_task;
  for (Duration stop_time = clock.get_time();;) {
    clock.sleep_for(stall_interval / 2);
    const Duration now = clock.get_time();
    if (!is_stop_requested) stop_time = now;
    LongTask task;
    if (const auto sample = sample_longest_task(now); sample && sample->duration >= 5 * stall_interval) {
      // The message changes, and so is logged again, each time that the duration has doubled.
      const std::chrono::duration<double> duration =
          5 * stall_interval * std::bit_floor<std::uint64_t>(sample->duration / (5 * stall_interval));
      task = {fmt::format("{} has not returned after {:g} s", sample->description, duration.count()),
              std::min(sample->duration, now - stop_time) >= 10 * stall_interval};
    }
    if (std::exchange(reported_task, task) != task) link->send_message(task);
  }
}

std::shared_ptr<ProgramIdentity> create_identity(const ProgramConfig& config, const std::shared_ptr<AgentLink>& link) {
  auto identity = watch_process_identity({config.invocation_id, config.is_changed_program_accepted},
                                         config.pin_directory, [link](const std::string& message) {
                                           link->send_message(ProgramFailure{message});
                                           std::_Exit(1);
                                         });
  set_input_file_receiver(identity);
  return identity;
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
  node.context.identity = create_identity(config, link);
  std::thread([reader = std::move(reader), handle_command = std::move(node.handle_command)]() mutable {
    while (const auto line = reader.read_line()) {
      const auto command = deserialize_line<ProgramCommand>(*line);
      is_stop_requested = command.is_stop_requested;
      handle_command(command);
    }
    std::_Exit(1);  // The agent has died, and a wrapper script kept its parent-death signal from this process.
  }).detach();
  std::thread(watch_tasks, link,
              std::max<Duration>(config.options.stall_report_interval, std::chrono::milliseconds(100)))
      .detach();
  return std::move(node.context);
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
  if (std::getenv(agent_link_variable) != nullptr) {
    unsetenv(agent_link_variable);
    has_joined = true;
    return join_run();
  }
  set_input_file_receiver(std::make_shared<ProgramIdentity>(ComponentHashes{}, ProgramIdentity::Options{}));
  NodeContext context;
  context.options.worker_count = get_allowed_core_count();
  context.options.may_spin = true;
  context.transport = create_single_node_transport();
  context.outputs = create_local_output_service();
  return context;
}

}  // namespace reprise
