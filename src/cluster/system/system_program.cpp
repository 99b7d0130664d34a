#include "cluster/system/system_program.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "cluster/codec.hpp"
#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_queued_event_count = 64;
constexpr std::size_t max_mark_bytes = 128;

class SystemProgram final : public Program {
 public:
  SystemProgram(const std::vector<std::string>& command, const ProgramConfig& config, std::function<void()> wake)
      : wake_(std::move(wake)), mark_prefix_(config.output_mark_prefix) {
    auto [link, child_link] = create_socket_pair();
    auto [output, child_output] = create_pipe();
    auto [error, child_error] = create_pipe();
    const Descriptor null_device = open_descriptor("/dev/null", O_RDWR);
    const int output_target = config.options.node_index == 0 ? child_output.get() : null_device.get();
    ChildProcess::Options options;
    options.arguments = command;
    options.descriptors = {{null_device.get(), STDIN_FILENO},
                           {output_target, STDOUT_FILENO},
                           {output_target, output_mark_descriptor},
                           {child_error.get(), STDERR_FILENO},
                           {child_link.get(), agent_link_descriptor}};
    // libgfortran buffers standard output where fflush() does not reach it, which would misplace output marks.
    options.added_variables = {std::string(agent_link_variable) + "=1", "GFORTRAN_UNBUFFERED_PRECONNECTED=y"};
    // A batch scheduler signals every process, and the program must live to write the final checkpoint.
    options.is_sigterm_ignored = true;
    process_.emplace(std::move(options));
    auto [exit_notifier, exit_signaller] = create_pipe();
    exit_notifier_ = std::move(exit_notifier);
    waiter_ = std::thread([pid = process_->get_pid(), signaller = std::move(exit_signaller)] {
      siginfo_t information{};
      TEMP_FAILURE_RETRY(waitid(P_PID, pid, &information, WEXITED | WNOWAIT));
      write_all(signaller.get(), "\n");
    });
    link_ = std::move(link);
    output_ = std::move(output);
    error_ = std::move(error);
    for (const auto* stream : {&link_, &output_, &error_}) fcntl(stream->get(), F_SETFL, O_NONBLOCK);
    unsent_bytes_ = encode_line(config);
    transmit();
    reader_ = std::thread([this] { read_streams(); });
  }

  ~SystemProgram() override {
    {
      const std::scoped_lock lock(mutex_);
      is_closing_ = true;
    }
    has_space_.notify_all();
    process_->send_signal(SIGKILL);
    waiter_.join();
    reader_.join();
  }

  void send_command(const ProgramCommand& command) override {
    const std::scoped_lock lock(mutex_);
    unsent_bytes_ += encode_line(command);
    transmit();
  }

  std::optional<ProgramEvent> take_event() override {
    const std::scoped_lock lock(mutex_);
    if (events_.empty()) return std::nullopt;
    ProgramEvent event = std::move(events_.front());
    events_.pop_front();
    has_space_.notify_all();
    if (std::holds_alternative<ProgramExit>(event)) return process_->wait();
    return event;
  }

  int get_pid() override { return process_->get_pid(); }
  bool is_suspended() override { return process_->is_suspended(); }

 private:
  /// Writes what fits, since the program may not read its link for a long time. Requires the lock.
  void transmit() {
    const ssize_t count = write(link_.get(), unsent_bytes_.data(), unsent_bytes_.size());
    if (count > 0) unsent_bytes_.erase(0, count);
  }

  void push_event(ProgramEvent event) {
    std::unique_lock lock(mutex_);
    has_space_.wait(lock, [&] { return is_closing_ || events_.size() < max_queued_event_count; });
    if (is_closing_) return;
    events_.push_back(std::move(event));
    lock.unlock();
    wake_();
  }

  void parse_output(LineReader& reader) {
    std::string text;
    while (const auto line = reader.take_line()) {
      const std::size_t mark = line->find(mark_prefix_);
      text.append(*line, 0, mark);
      if (mark == std::string::npos) continue;
      push_event(OutputText{std::exchange(text, {})});
      push_event(OutputMark{std::stoull(line->substr(mark + mark_prefix_.size()))});
    }
    text += reader.take_bytes(max_mark_bytes);
    if (!text.empty()) push_event(OutputText{std::move(text)});
  }

  /// Reads once from stream `index`. Returns false if it had no data.
  bool read_stream(std::size_t index, LineReader& reader) {
    if (!reader.fill_buffer()) return false;
    if (index == 0) {
      while (const auto line = reader.take_line()) push_event(decode_line<ProgramMessage>(*line));
    } else if (index == 1) {
      parse_output(reader);
    } else {
      push_event(ErrorText{false, reader.take_bytes()});
    }
    return true;
  }

  void read_streams() {
    std::array<LineReader, 3> readers{LineReader(link_.get()), LineReader(output_.get()), LineReader(error_.get())};
    std::array<pollfd, 4> sources{pollfd{link_.get(), POLLIN, 0}, pollfd{output_.get(), POLLIN, 0},
                                  pollfd{error_.get(), POLLIN, 0}, pollfd{exit_notifier_.get(), POLLIN, 0}};
    while (sources.back().revents == 0) {
      {
        const std::scoped_lock lock(mutex_);
        if (!unsent_bytes_.empty()) transmit();
        sources[0].events = unsent_bytes_.empty() ? POLLIN : POLLIN | POLLOUT;
      }
      if (poll(sources.data(), sources.size(), -1) < 0) continue;
      for (std::size_t index = 0; index < readers.size(); ++index) {
        const bool is_readable = (sources[index].revents & ~POLLOUT) != 0;
        if (is_readable && !read_stream(index, readers[index])) sources[index].fd = -1;
      }
    }
    kill(-process_->get_pid(), SIGKILL);  // A surviving descendant could write to the pipes forever.
    for (std::size_t index = 0; index < readers.size(); ++index) {
      while (read_stream(index, readers[index])) continue;
    }
    push_event(OutputText{readers[1].take_bytes()});
    push_event(ProgramExit{});
  }

  std::function<void()> wake_;
  std::string mark_prefix_;
  Descriptor link_;
  Descriptor output_;
  Descriptor error_;
  Descriptor exit_notifier_;
  std::optional<ChildProcess> process_;
  std::mutex mutex_;
  std::condition_variable has_space_;
  std::string unsent_bytes_;
  std::deque<ProgramEvent> events_;
  bool is_closing_ = false;
  std::thread waiter_;
  std::thread reader_;
};

}  // namespace

std::unique_ptr<Program> start_system_program(const std::vector<std::string>& command, const ProgramConfig& config,
                                              std::function<void()> wake) {
  return std::make_unique<SystemProgram>(command, config, std::move(wake));
}

}  // namespace reprise::cluster
