#include "supervision/process_link.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <bit>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <mutex>
#include <thread>

#include "execution/task_watchdog.hpp"
#include "identity/input_files.hpp"
#include "identity/loaded_code.hpp"
#include "supervision/agent_link_serialization.hpp"
#include "supervision/line_stream.hpp"
#include "supervision/program_streams.hpp"

namespace reprise {
namespace {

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

class ProcessAgentLink final : public AgentLink, public std::enable_shared_from_this<ProcessAgentLink> {
 public:
  void send_message(const ProgramMessage& message) override {
    const std::string line = serialize_line(message);
    const std::scoped_lock lock(mutex_);
    write_all(program_descriptors[link_stream], line);
  }

  void mark_output(std::uint64_t position) override {
    std::cout.flush();
    std::fflush(stdout);
    write_all(program_descriptors[output_stream], config_.output_mark_prefix + std::to_string(position) + '\n');
  }

  [[noreturn]] void exit_program() override {
    std::fflush(nullptr);
    std::_Exit(0);
  }

  ProgramConfig wait_for_config() override {
    if (!command_thread_) read_commands([](const ProgramCommand&) {});
    command_thread_.reset();
    return config_;
  }

  void deliver_commands(std::function<void(const ProgramCommand&)> handle_command) override {
    if (!std::exchange(is_watching_tasks_, true)) {
      const Duration interval =
          std::max<Duration>(config_.options.stall_report_interval, std::chrono::milliseconds(100));
      std::thread(watch_tasks, shared_from_this(), interval).detach();
    }
    is_stop_requested = false;
    command_thread_ = get_system_platform().start_thread([this, handle_command] { read_commands(handle_command); });
  }

 private:
  /// Returns after a ProgramConfig.
  void read_commands(const std::function<void(const ProgramCommand&)>& handle_command) {
    while (true) {
      const auto line = reader_.read_line();
      if (!line) std::_Exit(1);  // The agent has died.
      auto message = deserialize_line<AgentMessage>(*line);
      if (auto* config = std::get_if<ProgramConfig>(&message)) {
        config_ = std::move(*config);
        return;
      }
      is_stop_requested = std::get<ProgramCommand>(message).is_stop_requested;
      handle_command(std::get<ProgramCommand>(message));
    }
  }

  ProgramConfig config_;
  LineReader reader_{program_descriptors[link_stream]};
  std::mutex mutex_;
  std::unique_ptr<Thread> command_thread_;
  bool is_watching_tasks_ = false;
};

}  // namespace

NodeContext join_run() {
  for (const StreamIndex index : {link_stream, output_stream}) fcntl(program_descriptors[index], F_SETFD, FD_CLOEXEC);
  std::signal(SIGPIPE, [](int) {});
  std::fflush(stdout);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  // The identity's thread keeps the link, whose destructor would wait for the agent, until the process ends.
  const auto link = std::make_shared<ProcessAgentLink>();
  const ProgramConfig config = link->wait_for_config();
  auto identity = create_identity(config, link);
  NodeContext context = create_supervised_context(get_system_platform(), config, link);
  context.identity = std::move(identity);
  return context;
}

}  // namespace reprise
