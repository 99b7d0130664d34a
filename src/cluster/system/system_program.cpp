#include "cluster/system/system_program.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "cluster/codec.hpp"
#include "cluster/system/command_supervisor.hpp"
#include "cluster/system/log_file.hpp"
#include "platform/resolver.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_queued_program_event_count = 64;
constexpr std::size_t max_mark_bytes = 128;
/// Covers the lines that the filter of a standby has passed on, and that of the failed program had not.
constexpr std::size_t max_recent_output_bytes = std::size_t{256} << 10;
/// Standard output that is only logged is read at growing intervals, so that a line for each step does not wake the
/// agent.
constexpr Duration max_output_delay = std::chrono::milliseconds(250);
constexpr std::size_t min_bulk_output_bytes = 4096;  ///< After a read of this size, the next one follows at once.
constexpr int max_drain_read_count = 4;              ///< These reads empty a full pipe.
constexpr int withheld_output_milliseconds = 20;

enum StreamIndex : std::size_t { link_stream, output_stream, error_stream, stream_count };

using StreamEnds = std::array<Descriptor, stream_count>;
using StreamReaders = std::array<LineReader, stream_count>;

struct ProgramSettings {
  std::function<void()> wake;
  Path log_path;
  std::string mark_prefix;
  std::unique_ptr<ProgramFiles> files;
};

FilteredOutput parse_filtered_mark(const std::string& mark) {
  FilteredOutput filter{mark.find(inexact_mark_suffix) != std::string::npos};
  if (const std::size_t offset = mark.find(message_count_prefix); offset != std::string::npos)
    filter.message_count = std::stoull(mark.substr(offset + message_count_prefix.size()));
  filter.is_followed = mark.find(followed_mark_suffix) != std::string::npos;
  return filter;
}

class SystemProgram final : public Program {
 public:
  SystemProgram(std::unique_ptr<CommandSupervisor> command, StreamEnds streams, ProgramSettings settings)
      : settings_(std::move(settings)), streams_(std::move(streams)), command_(std::move(command)) {
    settings_.files->start_serving(
        command_->get_pid(),
        [this](ProgramMessage message) {
          if (std::holds_alternative<LogText>(message) || std::holds_alternative<StorageStatus>(message))
            command_->require_recovery();
          push_event(std::move(message));
        },
        [this] { return has_pending_text(); });
    for (const Descriptor& stream : streams_) fcntl(stream.get(), F_SETFL, O_NONBLOCK);
    reader_ = std::thread([this] { read_streams(); });
  }

  ~SystemProgram() override {
    {
      const std::scoped_lock lock(mutex_);
      is_closing_ = true;
    }
    has_space_.notify_all();
    command_->kill_command();
    eventfd_write(send_notifier_.get(), 1);
    reader_.join();
  }

  void send_command(const ProgramCommand& command) override {
    settings_.files->observe_command(command);
    command_->set_stopping(command.is_stop_requested);
    send_message(command);
  }

  void send_config(const ProgramConfig& config) override {
    ProgramConfig resolved_config = config;
    resolved_config.command_pid = command_->get_pid();
    // The agent has cached the names, so the program never waits for a name server.
    for (Address& address : resolved_config.addresses) address.host = get_numeric_host(address.host);
    for (StoragePeer& peer : resolved_config.storage_peers) peer.address.host = get_numeric_host(peer.address.host);
    is_output_printed_ = config.options.node_index == 0 && !config.is_follower;
    command_->set_rank_zero(is_output_printed_);
    is_output_logged_ = !config.is_follower;
    settings_.files->observe_config(config);
    send_message(resolved_config);
  }

  std::optional<ProgramEvent> take_event() override {
    const std::scoped_lock lock(mutex_);
    if (events_.empty()) return std::nullopt;
    ProgramEvent event = std::move(events_.front());
    events_.pop_front();
    has_space_.notify_all();
    has_unconfirmed_text_ = true;
    if (std::holds_alternative<ProgramExit>(event)) return command_->wait_for_exit();
    if (const auto* output = std::get_if<OutputText>(&event)) {
      recent_output_.append_text(output->text, {});
      recent_output_.drop_lines(max_recent_output_bytes);
    }
    if (const auto* mark = std::get_if<OutputMark>(&event); mark != nullptr && mark->position == start_mark_position)
      recent_output_.add_mark(mark->position);
    return event;
  }

  OutputTracker get_recent_output() override { return recent_output_; }
  void confirm_printed_text() override { has_unconfirmed_text_ = false; }

  int get_pid() override { return command_->get_pid(); }
  bool is_suspended() override { return command_->is_suspended(); }

 private:
  /// Checks the stages in the order in which text passes them, so none is missed while it moves.
  bool has_pending_text() {
    for (const StreamIndex index : {output_stream, error_stream}) {
      if (int byte_count = 0; ioctl(streams_[index].get(), FIONREAD, &byte_count) == 0 && byte_count != 0) return true;
    }
    if (!is_reader_idle_) return true;
    const std::scoped_lock lock(mutex_);
    return !events_.empty() || has_unconfirmed_text_;
  }

  void send_message(const AgentMessage& message) {
    const std::scoped_lock lock(mutex_);
    unsent_bytes_ += encode_line(message);
    transmit();
    if (!unsent_bytes_.empty()) eventfd_write(send_notifier_.get(), 1);
  }

  /// Writes what fits, since the program may not read its link for a long time. Requires the lock.
  void transmit() {
    const ssize_t count = write(streams_[link_stream].get(), unsent_bytes_.data(), unsent_bytes_.size());
    if (count > 0) unsent_bytes_.erase(0, count);
  }

  void push_event(ProgramEvent event) {
    const auto log_text = [this](const auto* content) {
      if (content != nullptr && is_output_logged_ && !content->text.empty())
        append_log(settings_.log_path, content->text);
    };
    log_text(std::get_if<OutputText>(&event));
    log_text(std::get_if<ErrorText>(&event));
    std::unique_lock lock(mutex_);
    has_space_.wait(lock, [&] { return is_closing_ || events_.size() < max_queued_program_event_count; });
    if (is_closing_) return;
    events_.push_back(std::move(event));
    lock.unlock();
    settings_.wake();
  }

  void parse_output(LineReader& reader) {
    // A partial result, as of `wc -l`, would take the index of the real one.
    is_output_withheld_ = is_output_printed_ && !has_command_ended_ && command_->may_have_truncated_stream();
    if (is_output_withheld_ || (is_output_printed_ && command_->has_truncated_stream())) return;
    std::string text;
    while (const auto line = reader.take_line()) {
      const std::size_t mark = line->find(settings_.mark_prefix);
      text.append(*line, 0, mark);
      if (mark == std::string::npos) continue;
      push_event(OutputText{std::exchange(text, {})});
      if (line->find(filtered_mark_suffix, mark) != std::string::npos)
        push_event(parse_filtered_mark(line->substr(mark)));
      push_event(OutputMark{std::stoull(line->substr(mark + settings_.mark_prefix.size()))});
    }
    text += reader.take_bytes(is_output_printed_ ? max_mark_bytes : 0);
    if (!text.empty()) push_event(OutputText{std::move(text)});
  }

  void parse_messages(StreamReaders& readers) {
    while (const auto line = readers[link_stream].take_line()) {
      // The messages of another version may have another meaning.
      if (*line == format_version_line()) {
        has_own_version_ = true;
        continue;
      }
      if (!has_own_version_) {
        push_event(ProgramMessage(
            ProgramFailure{"the program uses another version of Reprise than the `reprise` command, which is " +
                           get_version() + "; build the program with that installation"}));
        continue;
      }
      auto message = decode_line<ProgramMessage>(*line);
      if (auto* code = std::get_if<UnleasedCode>(&message)) {
        unleased_files_ = std::move(code->files);
        continue;
      }
      command_->observe_message(message);
      if (!settings_.files->observe_message(message)) continue;
      for (int count = 0; count < max_drain_read_count && std::holds_alternative<ProgramFailure>(message); ++count) {
        for (const StreamIndex index : {output_stream, error_stream}) read_text(index, readers[index]);
      }
      push_event(std::move(message));
    }
  }

  /// A file's time changes before its content, so text that was read before a negative check is from the right code.
  bool has_overwritten_code() {
    if (is_code_overwritten_) return true;
    const auto file = std::ranges::find_if(unleased_files_, &CodeFile::is_overwritten);
    if (file == unleased_files_.end()) return false;
    push_event(CodeChange{file->path});
    kill(-command_->get_pid(), SIGKILL);
    return is_code_overwritten_ = true;
  }

  bool read_text(std::size_t index, LineReader& reader) {
    if (!reader.fill_buffer()) return false;
    if (index == error_stream) {
      push_event(ErrorText{reader.take_bytes()});
      return true;
    }
    if (is_output_printed_ && has_overwritten_code()) {
      reader.take_bytes();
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
    std::array<int, stream_count> descriptors{};
    std::ranges::transform(streams_, descriptors.begin(), &Descriptor::get);
    StreamReaders readers{LineReader(descriptors[link_stream]), LineReader(descriptors[output_stream]),
                          LineReader(descriptors[error_stream])};
    const auto drain_streams = [&] {
      while (read_stream(link_stream, readers)) continue;
      for (int count = 0; count < max_drain_read_count; ++count) read_stream(output_stream, readers);
      // The program has ended, so its script may replace its libraries.
      if (!has_overwritten_code()) unleased_files_.clear();
    };
    for (bool is_running = true; is_running && !is_closing_;) {
      const auto delay =
          std::chrono::ceil<std::chrono::milliseconds>(next_output_time_ - get_system_clock().get_time()).count();
      std::vector sources{pollfd{descriptors[link_stream], POLLIN, 0},
                          pollfd{delay > 0 ? -1 : descriptors[output_stream], POLLIN, 0},
                          pollfd{descriptors[error_stream], POLLIN, 0}, pollfd{send_notifier_.get(), POLLIN, 0}};
      int timeout = command_->prepare_poll(sources);
      if (is_output_withheld_) timeout = std::min(timeout, withheld_output_milliseconds);
      if (delay > 0 && (timeout < 0 || delay < timeout)) timeout = static_cast<int>(delay);
      {
        const std::scoped_lock lock(mutex_);
        if (!unsent_bytes_.empty()) transmit();
        if (!unsent_bytes_.empty()) sources[link_stream].events |= POLLOUT;
      }
      is_reader_idle_ = !is_output_withheld_;
      if (poll(sources.data(), sources.size(), timeout) < 0) continue;
      is_reader_idle_ = false;
      for (std::size_t index = 0; index < stream_count; ++index) {
        const bool is_readable = (sources[index].revents & ~POLLOUT) != 0;
        if (is_readable && !read_stream(index, readers)) descriptors[index] = -1;
      }
      if (eventfd_t count = 0; sources[stream_count].revents != 0) eventfd_read(send_notifier_.get(), &count);
      is_running = command_->supervise_processes(drain_streams);
      if (is_output_withheld_) parse_output(readers[output_stream]);
      if (const auto exit = command_->take_own_exit()) push_event(*exit);
    }
    command_->kill_processes();  // A surviving descendant could write to the pipes forever.
    settings_.files->stop_serving();
    has_command_ended_ = true;
    parse_output(readers[output_stream]);
    for (std::size_t index = 0; index < stream_count; ++index) {
      while (read_stream(index, readers)) continue;
    }
    if (!is_output_printed_ || !command_->has_truncated_stream())
      push_event(OutputText{readers[output_stream].take_bytes()});
    if (!command_->get_error().empty()) push_event(ProgramFailure{command_->get_error()});
    push_event(ProgramExit{});
  }

  ProgramSettings settings_;
  StreamEnds streams_;
  std::unique_ptr<CommandSupervisor> command_;
  std::vector<CodeFile> unleased_files_;
  bool has_own_version_ = false;  ///< The program has sent format_version_line(). Only the reader thread uses it.
  OutputTracker recent_output_{std::nullopt};
  bool is_code_overwritten_ = false;
  bool is_output_withheld_ = false;
  bool has_command_ended_ = false;
  std::atomic<bool> is_output_printed_ = false;
  std::atomic<bool> is_output_logged_ = true;
  std::atomic<bool> is_reader_idle_ = false;        ///< `reader_` has passed all complete lines to `events_`.
  std::atomic<bool> has_unconfirmed_text_ = false;  ///< See confirm_printed_text().
  Duration output_delay_{0};
  Duration next_output_time_{0};
  Descriptor send_notifier_{eventfd(0, EFD_CLOEXEC)};
  std::mutex mutex_;
  std::condition_variable has_space_;
  std::string unsent_bytes_;
  std::deque<ProgramEvent> events_;
  std::atomic<bool> is_closing_ = false;
  std::thread reader_;
};

}  // namespace

std::unique_ptr<Program> start_system_program(ChildProcess::Options options, const ProgramConfig& config, Path log_path,
                                              std::unique_ptr<ProgramFiles> files, std::function<void()> wake) {
  StreamEnds agent_ends;
  StreamEnds program_ends;
  for (std::size_t index = 0; index < stream_count; ++index)
    std::tie(agent_ends[index], program_ends[index]) = index == link_stream ? create_socket_pair() : create_pipe();
  const Descriptor null_device = open_descriptor("/dev/null", O_RDWR);
  options.descriptors = {{null_device.get(), STDIN_FILENO},
                         {program_ends[output_stream].get(), STDOUT_FILENO},
                         {program_ends[error_stream].get(), STDERR_FILENO}};
  // libgfortran buffers standard output where fflush() does not reach it, which would misplace output marks.
  options.added_variables.insert(options.added_variables.end(),
                                 {"GFORTRAN_UNBUFFERED_PRECONNECTED=y", "PYTHONUNBUFFERED=1"});
  // Otherwise the order of a Python set differs between nodes.
  if (std::getenv("PYTHONHASHSEED") == nullptr) options.added_variables.emplace_back("PYTHONHASHSEED=0");
  // A batch scheduler signals every process, and the program must live to write the final checkpoint.
  options.is_sigterm_ignored = true;
  std::ranges::move(files->get_variables(), std::back_inserter(options.added_variables));
  auto program = std::make_unique<SystemProgram>(
      std::make_unique<CommandSupervisor>(std::move(options), std::move(program_ends[link_stream]),
                                          std::move(program_ends[output_stream])),
      std::move(agent_ends),
      ProgramSettings{std::move(wake), std::move(log_path), config.output_mark_prefix, std::move(files)});
  ProgramConfig first_config = config;
  first_config.start_time = get_system_clock().get_time();
  program->send_config(first_config);
  return program;
}

}  // namespace reprise::cluster
