#include "supervision/process_link.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <deque>
#include <filesystem>
#include <iostream>
#include <mutex>
#include <numeric>
#include <thread>

#include "execution/running_task.hpp"
#include "execution/task_watchdog.hpp"
#include "files/agent_socket.hpp"
#include "files/protocol.hpp"
#include "files/server_link.hpp"
#include "identity/loaded_code.hpp"
#include "supervision/agent_link_serialization.hpp"
#include "supervision/line_stream.hpp"
#include "supervision/output_filters.hpp"

// glibc exports its list of open streams, but no header declares it.
extern "C" {
extern std::FILE* _IO_list_all;  // NOLINT
void _IO_list_lock();            // NOLINT
void _IO_list_unlock();          // NOLINT
}

namespace reprise {
namespace {

std::atomic<bool> is_stop_requested = false;
int link_descriptor = -1;
int output_descriptor = -1;  ///< The pipe from which the agent reads standard output, wherever descriptor 1 leads.

/// The agents pass a message on in one frame.
constexpr std::size_t max_failure_message_bytes = std::size_t{64} << 10;

int receive_descriptor(const Descriptor& connection) {
  char byte = 0;
  iovec part{&byte, 1};
  msghdr message{};
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  files::DescriptorMessage control;
  const ssize_t size = files::receive_reply([&] {
    control.prepare_receiving(message);
    return recvmsg(connection.get(), &message, MSG_CMSG_CLOEXEC);
  });
  if (size >= 0) errno = size == 0 ? ECONNRESET : EMFILE;
  const Descriptor received(size > 0 ? files::DescriptorMessage::get_descriptor(message) : -1);
  // The script may have closed a standard stream.
  return received.get() < 0 ? -1 : fcntl(received.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
}

void connect_to_agent(const std::string& socket_name) {
  const auto get_pipes =
      reinterpret_cast<decltype(&reprise_get_inherited_pipes)>(dlsym(RTLD_DEFAULT, "reprise_get_inherited_pipes"));
  const Descriptor connection(
      send_agent_request(socket_name, {AgentRequest::Kind::join, 0, get_pipes != nullptr ? get_pipes() : 0}));
  if (connection.get() >= 0) link_descriptor = receive_descriptor(connection);
  if (link_descriptor >= 0) output_descriptor = receive_descriptor(connection);
  if (output_descriptor >= 0) return;
  write_all(STDERR_FILENO, fmt::format("reprise: the program cannot join the run: {}. It needs the user and the "
                                       "network namespace of its agent\n",
                                       std::strerror(errno)));
  std::_Exit(1);
}

ProgramMessage truncate_message(ProgramFailure failure) {
  if (const std::size_t size = failure.message.size(); size > max_failure_message_bytes) {
    failure.message.resize(max_failure_message_bytes);
    failure.message += fmt::format("... (the first {} of {} bytes)", max_failure_message_bytes, size);
  }
  return failure;
}

std::atomic<std::int32_t> load_percent = -1;

/// Adds a sample, and sets `load_percent` to the mean of the last 30.
void sample_load(std::deque<double>& busy_fractions) {
  constexpr std::size_t sample_count = 30;
  busy_fractions.push_back(sample_busy_fraction());
  if (busy_fractions.size() > sample_count) busy_fractions.pop_front();
  load_percent =
      static_cast<std::int32_t>(std::lround(100 * std::accumulate(busy_fractions.begin(), busy_fractions.end(), 0.0) /
                                            static_cast<double>(busy_fractions.size())));
}

/// Reports a task that has run for 5 times `stall_interval`, and a task or the program's own code if it delays a stop
/// for 10 times that. Any number of tasks may delay it for 75 times that: by default 150 s of the 180 s that the Slurm
/// script allows.
[[noreturn]] void watch_tasks(const std::shared_ptr<AgentLink>& link, const std::shared_ptr<ProgramTimer>& timer,
                              Duration stall_interval) {
  Clock& clock = get_system_clock();
  const Duration stop_timeout = 10 * stall_interval;
  const Duration drain_timeout = 75 * stall_interval;
  LongTask reported_task;
  std::deque<double> busy_fractions;
  Duration stop_program_time = timer->get_program_time();
  for (Duration stop_time = clock.get_time();;) {
    clock.sleep_for(stall_interval / 2);
    const Duration now = clock.get_time();
    sample_load(busy_fractions);
    if (!is_stop_requested) {
      stop_time = now;
      stop_program_time = timer->get_program_time();
    }
    LongTask task;
    if (const auto sample = sample_longest_task(now); sample && sample->duration >= 5 * stall_interval) {
      // The message changes, and so is logged again, each time that the duration has doubled.
      const std::chrono::duration<double> duration =
          5 * stall_interval * std::bit_floor<std::uint64_t>(sample->duration / (5 * stall_interval));
      task = {fmt::format("{} has not returned after {:g} s", sample->description, duration.count()),
              std::min(sample->duration, now - stop_time) >= stop_timeout};
    }
    if (timer->get_program_time() - stop_program_time >= stop_timeout) {
      if (task.description.empty())
        task.description =
            fmt::format("the program has computed for {:g} s without reaching a call at which a checkpoint can start",
                        std::chrono::duration<double>(stop_timeout).count());
      task.is_blocking_stop = true;
    }
    if (!task.is_blocking_stop && now - stop_time >= drain_timeout && is_any_task_running()) {
      task = {fmt::format("the tasks that were already issued have not finished after {:g} s",
                          std::chrono::duration<double>(drain_timeout).count()),
              true};
    }
    if (std::exchange(reported_task, task) != task) link->send_message(task);
  }
}

ProgramMessage add_usage(NodeReport report) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report.peak_rss_bytes = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
  report.load_percent = load_percent;
  return report;
}

/// Whether the program has called fdopen(STDOUT_FILENO). ThreadSanitizer does not see the lock inside glibc.
[[gnu::no_sanitize_thread]] bool has_second_stdout_stream() {
  _IO_list_lock();
  std::FILE* file = _IO_list_all;
  while (file != nullptr && (file == stdout || fileno(file) != STDOUT_FILENO)) file = file->_chain;
  _IO_list_unlock();
  return file != nullptr;
}

/// Other threads open and close descriptors meanwhile, so this uses a path instead of the descriptor.
std::pair<dev_t, ino_t> read_file_id(int descriptor) {
  struct stat status {};
  stat(fmt::format("/proc/self/fd/{}", descriptor).c_str(), &status);
  return {status.st_dev, status.st_ino};
}

/// The program's descriptors of the standard output that the agent reads.
std::vector<int> list_output_descriptors() {
  const auto output_id = read_file_id(output_descriptor);
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor != output_descriptor && read_file_id(descriptor) == output_id) descriptors.push_back(descriptor);
  }
  return descriptors;
}

bool is_output_redirected() { return read_file_id(STDOUT_FILENO) != read_file_id(output_descriptor); }

std::shared_ptr<ProgramIdentity> create_identity(const ProgramConfig& config, const std::shared_ptr<AgentLink>& link) {
  const CodeWatchHandlers handlers{
      .on_conflict =
          [link](const std::string& message) {
            link->send_message(ProgramFailure{message});
            std::_Exit(1);
          },
      .on_overwrite = [link](const Path& path) { link->send_message(CodeChange{path}); },
      .on_unleased_files = [link](const std::vector<CodeFile>& files) { link->send_message(UnleasedCode{files}); }};
  return watch_process_identity({config.invocation_id, config.is_changed_program_accepted}, config.pin_directory,
                                handlers);
}

/// `link` must exist until the process ends.
void watch_task_exit(AgentLink& link) {
  static AgentLink& exit_link = link;
  static const pid_t pid = getpid();
  std::atexit([] {
    if (getpid() == pid && get_running_task().type != nullptr) exit_link.send_message(TaskExit{});
  });
}

class ProcessAgentLink final : public AgentLink, public std::enable_shared_from_this<ProcessAgentLink> {
 public:
  void send_message(const ProgramMessage& message) override {
    const auto* report = std::get_if<NodeReport>(&message);
    const auto* failure = std::get_if<ProgramFailure>(&message);
    const std::string line = report != nullptr    ? serialize_line(add_usage(*report))
                             : failure != nullptr ? serialize_line(truncate_message(*failure))
                                                  : serialize_line(message);
    const std::scoped_lock lock(mutex_);
    write_all(link_descriptor, line);
  }

  void mark_output(std::uint64_t position) override {
    std::cout.flush();
    std::fflush(stdout);
    // The first such mark ends the fast-forward. A follower that starts after it would omit or repeat lines.
    const bool is_resuming = position != start_mark_position && std::exchange(is_resuming_, false);
    if (is_resuming && config_.checkpoint_filter.is_followed && is_output_redirected() &&
        !wait_for_late_follower(config_.command_pid))
      refuse_line_count(
          "the script followed the program's log there, and has not done so within 30 s. Start `tail -f` with the "
          "program");
    // The mark would overtake the lines that are still in a filter.
    const bool is_holding = filter_drainer_.drain_filters(config_.command_pid, output_descriptor, is_resuming);
    std::optional<std::uint64_t> message_count;
    if (is_output_redirected() && read_file_id(STDERR_FILENO) == read_file_id(STDOUT_FILENO))
      message_count = files::count_messages();
    if (is_resuming && config_.options.node_index == 0) check_held_lines(is_holding, message_count);
    std::string suffix;
    // The lines that a filter held at the checkpoint have to come from the fast-forward.
    if (is_output_redirected() || is_holding || (is_resuming && config_.checkpoint_filter.is_mark_inexact)) {
      // The filter has not seen the lines that a jump has skipped.
      suffix = is_holding && !files::has_skipped_launches() ? inexact_mark_suffix : filtered_mark_suffix;
      if (filter_drainer_.is_file_followed()) suffix += followed_mark_suffix;
      if (message_count) suffix += fmt::format("{}{}", message_count_prefix, *message_count);
    }
    write_all(output_descriptor, fmt::format("{}{}{}\n", config_.output_mark_prefix, position, suffix));
  }

  [[noreturn]] void exit_program() override {
    // A fast-forward fills the buffers again, and the resumed run prints them where this one would have.
    const int null_device = open("/dev/null", O_WRONLY | O_CLOEXEC);
    for (const int descriptor : list_output_descriptors()) dup2(null_device, descriptor);
    std::fflush(nullptr);
    // No wrapper script can take this for a success. The agent knows the cause.
    kill(getpid(), SIGKILL);
    std::_Exit(1);
  }

  ProgramConfig wait_for_config() override {
    if (!command_thread_) read_commands([](const ProgramCommand&) {});
    command_thread_.reset();
    if (!timer_) timer_ = std::make_shared<ProgramTimer>(get_system_clock(), config_.start_time);
    is_resuming_ = !config_.resume_record.empty();
    return config_;
  }

  void deliver_commands(std::function<void(const ProgramCommand&)> handle_command) override {
    if (!std::exchange(is_watching_tasks_, true)) {
      const Duration interval =
          std::max<Duration>(config_.options.stall_report_interval, std::chrono::milliseconds(100));
      std::thread(watch_tasks, shared_from_this(), timer_, interval).detach();
      watch_task_exit(*this);
    }
    is_stop_requested = false;
    command_thread_ = get_system_platform().start_thread([this, handle_command] { read_commands(handle_command); });
  }

  bool has_other_output_stream() override {
    return has_second_stdout_stream() ||
           std::ranges::any_of(list_output_descriptors(), [](int descriptor) { return descriptor > STDERR_FILENO; });
  }

  [[nodiscard]] const std::shared_ptr<ProgramTimer>& get_timer() const { return timer_; }

 private:
  /// Behind a filter that holds lines back, only a fast-forward that repeats all of its input gives the lines' indices.
  void check_held_lines(bool is_holding, std::optional<std::uint64_t> message_count) {
    if (is_holding && files::has_skipped_launches()) {
      refuse_line_count(
          "a filter holds lines back, and has not seen those that the loop state skips. Put that filter outside "
          "`reprise run`");
    } else if ((is_holding || config_.checkpoint_filter.is_mark_inexact) && config_.has_earlier_lines &&
               message_count != config_.checkpoint_filter.message_count) {
      refuse_line_count(
          "a filter holds lines back, and had received other messages there, such as those of tasks. Keep standard "
          "error out of that filter");
    }
  }

  /// Ends the run, unless the user has named the checkpoint.
  void refuse_line_count(std::string_view cause) {
    const std::string message =
        fmt::format("cannot tell which lines of standard output follow the checkpoint: {}", cause);
    if (config_.has_resume_name && config_.can_reject_checkpoint)
      return send_message(LogText{message + ". Lines near it may be missing or repeated; program.log has all of them"});
    send_message(ProgramFailure{
        message + ". To continue nevertheless, pass --resume-from with a name from `reprise checkpoints`"});
    std::_Exit(1);
  }

  /// Exits if the agent has another version of Reprise, which may not understand a ProgramFailure.
  static AgentMessage decode_agent_message(std::string_view line) {
    std::string agent_version;
    try {
      auto message = deserialize_line<AgentMessage>(line);
      const auto* config = std::get_if<ProgramConfig>(&message);
      if (config == nullptr || config->version == get_version()) return message;
      agent_version = config->version;
    } catch (const nlohmann::json::exception&) {
      agent_version = "another version";
    }
    write_all(STDERR_FILENO, fmt::format("reprise: the program uses Reprise {}, but the `reprise` command is {}; build "
                                         "the program with that installation\n",
                                         get_version(), agent_version));
    std::_Exit(1);
  }

  /// Returns after a ProgramConfig.
  void read_commands(const std::function<void(const ProgramCommand&)>& handle_command) {
    while (true) {
      const auto line = reader_.read_line();
      if (!line) std::_Exit(1);  // The agent has died.
      AgentMessage message = decode_agent_message(*line);
      if (auto* config = std::get_if<ProgramConfig>(&message)) {
        config_ = std::move(*config);
        return;
      }
      is_stop_requested = std::get<ProgramCommand>(message).is_stop_requested;
      handle_command(std::get<ProgramCommand>(message));
    }
  }

  ProgramConfig config_;
  LineReader reader_{link_descriptor};
  std::shared_ptr<ProgramTimer> timer_;
  std::mutex mutex_;
  std::unique_ptr<Thread> command_thread_;
  FilterDrainer filter_drainer_;
  bool is_resuming_ = false;
  bool is_watching_tasks_ = false;
};

}  // namespace

int get_link_descriptor() { return link_descriptor; }

NodeContext join_run(const std::string& socket_name) {
  connect_to_agent(socket_name);
  std::signal(SIGPIPE, [](int) {});
  std::fflush(stdout);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // With a buffer of its own, the order of its lines and those of stdout would depend on the flush at each checkpoint.
  if (!std::ios::sync_with_stdio(true)) std::cout << std::unitbuf << std::flush;  // That argument changes nothing.

  // The identity's thread keeps the link, whose destructor would wait for the agent, until the process ends.
  const auto link = std::make_shared<ProcessAgentLink>();
  const ProgramConfig config = link->wait_for_config();
  write_all(link_descriptor, format_version_line());
  std::error_code ignored;
  const auto output_status = std::filesystem::status("/proc/self/fd/1", ignored);
  if (is_regular_file(output_status) ? wait_for_file_follower(config.command_pid)
                                     : is_fifo(output_status) && is_output_redirected())
    link->mark_output(start_mark_position);
  auto identity = create_identity(config, link);
  link->get_timer()->pause();  // A follower may have to wait for another checkpoint.
  NodeContext context = create_supervised_context(get_system_platform(), config, link);
  context.identity = std::move(identity);
  context.program_timer = link->get_timer();
  context.program_timer->resume();
  return context;
}

}  // namespace reprise
