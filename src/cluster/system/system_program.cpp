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
#include "cluster/system/log_file.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_queued_event_count = 64;
constexpr std::size_t max_mark_bytes = 128;
/// Standard output that is only logged is read at growing intervals, so that a line for each step does not wake the
/// agent.
constexpr Duration max_output_delay = std::chrono::milliseconds(250);
constexpr std::size_t min_bulk_output_bytes = 4096;  ///< After a read of this size, the next one follows at once.
constexpr int max_drain_read_count = 4;              ///< These reads empty a full pipe.

enum StreamIndex : std::size_t { link_stream, output_stream, error_stream, stream_count };
using StreamReaders = std::array<LineReader, stream_count>;

class SystemProgram final : public Program {
 public:
  SystemProgram(ChildProcess::Options options, const ProgramConfig& config, Path log_path, std::function<void()> wake)
      : wake_(std::move(wake)),
        log_path_(std::move(log_path)),
        is_output_printed_(config.options.node_index == 0),
        mark_prefix_(config.output_mark_prefix) {
    auto [link, child_link] = create_socket_pair();
    auto [output, child_output] = create_pipe();
    auto [error, child_error] = create_pipe();
    const Descriptor null_device = open_descriptor("/dev/null", O_RDWR);

    options.descriptors = {{null_device.get(), STDIN_FILENO},
                           {child_output.get(), STDOUT_FILENO},
                           {child_output.get(), output_mark_descriptor},
                           {child_error.get(), STDERR_FILENO},
                           {child_link.get(), agent_link_descriptor}};
    // libgfortran buffers standard output where fflush() does not reach it, which would misplace output marks.
    options.added_variables.insert(options.added_variables.end(),
                                   {std::string(agent_link_variable) + "=1", "GFORTRAN_UNBUFFERED_PRECONNECTED=y"});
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
    if (const auto* output = std::get_if<OutputText>(&event); output != nullptr && !output->text.empty())
      append_log(log_path_, output->text);
    if (const auto* error = std::get_if<ErrorText>(&event)) append_log(log_path_, error->text);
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
    text += reader.take_bytes(is_output_printed_ ? max_mark_bytes : 0);
    if (!text.empty()) push_event(OutputText{std::move(text)});
  }

  void parse_messages(StreamReaders& readers) {
    while (const auto line = readers[link_stream].take_line()) {
      auto message = decode_line<ProgramMessage>(*line);
      for (int count = 0; count < max_drain_read_count && std::holds_alternative<ProgramFailure>(message); ++count) {
        for (const StreamIndex index : {output_stream, error_stream}) read_text(index, readers[index]);
      }
      push_event(std::move(message));
    }
  }

  bool read_text(std::size_t index, LineReader& reader) {
    if (!reader.fill_buffer()) return false;
    if (index == error_stream) {
      push_event(ErrorText{reader.take_bytes()});
      return true;
    }
    if (!is_output_printed_) {
      const bool is_bulk = reader.get_buffered_size() >= min_bulk_output_bytes;
      output_delay_ =
          is_bulk ? Duration(0) : std::min(2 * output_delay_ + std::chrono::milliseconds(1), max_output_delay);
      next_output_time_ = get_system_clock().get_time() + output_delay_;
    }
    parse_output(reader);
    return true;
  }

  /// Reads once from stream `index`. Returns false if it had no data.
  bool read_stream(std::size_t index, StreamReaders& readers) {
    if (index != link_stream) return read_text(index, readers[index]);
    const bool has_data = readers[link_stream].fill_buffer();
    parse_messages(readers);
    return has_data;
  }

  void read_streams() {
    StreamReaders readers{LineReader(link_.get()), LineReader(output_.get()), LineReader(error_.get())};
    std::array<int, stream_count> descriptors{link_.get(), output_.get(), error_.get()};
    for (bool has_exited = false; !has_exited;) {
      const auto delay =
          std::chrono::ceil<std::chrono::milliseconds>(next_output_time_ - get_system_clock().get_time()).count();
      std::array sources{pollfd{descriptors[link_stream], POLLIN, 0},
                         pollfd{delay > 0 ? -1 : descriptors[output_stream], POLLIN, 0},
                         pollfd{descriptors[error_stream], POLLIN, 0}, pollfd{exit_notifier_.get(), POLLIN, 0}};
      {
        const std::scoped_lock lock(mutex_);
        if (!unsent_bytes_.empty()) transmit();
        if (!unsent_bytes_.empty()) sources[link_stream].events |= POLLOUT;
      }
      if (poll(sources.data(), sources.size(), delay > 0 ? static_cast<int>(delay) : -1) < 0) continue;
      for (std::size_t index = 0; index < stream_count; ++index) {
        const bool is_readable = (sources[index].revents & ~POLLOUT) != 0;
        if (is_readable && !read_stream(index, readers)) descriptors[index] = -1;
      }
      has_exited = sources.back().revents != 0;
    }
    kill(-process_->get_pid(), SIGKILL);  // A surviving descendant could write to the pipes forever.
    for (std::size_t index = 0; index < stream_count; ++index) {
      while (read_stream(index, readers)) continue;
    }
    push_event(OutputText{readers[output_stream].take_bytes()});
    push_event(ProgramExit{});
  }

  std::function<void()> wake_;
  Path log_path_;
  bool is_output_printed_;
  Duration output_delay_{0};
  Duration next_output_time_{0};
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

std::unique_ptr<Program> start_system_program(ChildProcess::Options options, const ProgramConfig& config, Path log_path,
                                              std::function<void()> wake) {
  return std::make_unique<SystemProgram>(std::move(options), config, std::move(log_path), std::move(wake));
}

}  // namespace reprise::cluster
