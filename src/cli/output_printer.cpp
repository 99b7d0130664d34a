#include "cli/output_printer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <tuple>

#include "cli/legacy_stop.hpp"
#include "cluster/system/log_file.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {

std::string read_standard_output_path() {
  const Path link = "/proc/self/fd/1";
  std::error_code error;
  return is_regular_file(link, error) ? read_symlink(link, error) : Path();
}

OutputPrinter::OutputPrinter(const Path& directory, bool is_launcher, const RunOptions& options)
    : copy_path_(directory / "stdout"),
      unread_path_(directory / "unread-output"),
      command_hash_(cluster::hash_command(options.command, options.is_changed_program_accepted)) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  interrupt_signal_ = Descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  if (!is_launcher) return;
  const Path path = directory / "printed-lines";
  const PrintRecord record = read_print_record(path);
  printed_lines_ = {record.line_count, record.last_lines, command_hash_};
  branch_ = record.branch;
  run_id_ = record.run_id;
  if (!record.logging_nodes.empty() && !is_direct_command(options.command)) logging_nodes_ = record.logging_nodes;
  has_earlier_unread_text_ = exists(unread_path_);
  state_file_ = get_system_disk().open_file(path, OpenMode::update);
  chmod(path.c_str(), cluster::private_log_mode);  // The hash of a short line reveals it.
  save_record(record);
}

void OutputPrinter::adopt_logged_lines(const std::deque<std::uint64_t>& hashes) {
  const std::uint64_t line_count = printed_lines_.get_line_count();
  const PrintRecord record{line_count, branch_, cluster::align_logged_lines(hashes, line_count)};
  printed_lines_ = {line_count, record.last_lines, command_hash_};
  logging_nodes_.clear();
  save_record(record);
}

void OutputPrinter::save_record(PrintRecord record, bool should_close) {
  record.run_id = run_id_;
  try {
    state_file_->write(0, format_print_record(record));
    if (!should_close) return;
    state_file_->sync();  // A power loss must not bring back a higher count.
    state_file_->close();
  } catch (const std::system_error& error) {
    if (!std::exchange(has_state_error_, true))
      print_error(fmt::format("reprise: {}; a resume may repeat or omit printed lines\n", error.what()));
  }
}

bool OutputPrinter::try_append_to_copy(const std::string& text) {
  try {
    cluster::append_to_file(copy_path_, text);
    has_unsynced_copy_ = true;
    return true;
  } catch (const std::system_error& error) {
    cluster::report_log_error(error);
    return false;
  }
}

bool OutputPrinter::sync_output() {
  try {
    if (std::exchange(has_unsynced_copy_, false)) {
      sync_file(get_system_disk(), copy_path_);
      if (!std::exchange(is_directory_synced_, true)) get_system_disk().sync_directory(copy_path_.parent_path());
    }
  } catch (const std::system_error& error) {
    cluster::report_log_error(error);
  }
  try {
    if (is_pipe_closed_ && error_.empty()) sync_file(get_system_disk(), unread_path_);
  } catch (const std::system_error& error) {
    error_ = error.what();
  }
  if (std::exchange(has_unsynced_file_, false) && fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL)
    error_ = std::strerror(errno);
  return error_.empty();
}

bool OutputPrinter::write_interruptibly(int descriptor, std::string_view& text,
                                        const std::function<void()>& report_progress) {
  pipe_.prepare_write(descriptor);
  while (!text.empty()) {
    std::array<pollfd, 2> sources{pollfd{descriptor, POLLOUT, 0}, pollfd{interrupt_signal_.get(), POLLIN, 0}};
    TEMP_FAILURE_RETRY(poll(sources.data(), sources.size(), is_interrupted_ ? 0 : -1));
    errno = EINTR;
    // A writable pipe accepts PIPE_BUF bytes without blocking.
    std::string_view part = descriptor == STDOUT_FILENO && !output_path_.empty() ? text : text.substr(0, PIPE_BUF);
    if (const std::size_t offset = part.rfind('\n'); part.size() < text.size() && offset != std::string_view::npos)
      part = part.substr(0, offset + 1);
    if (sources[0].revents == 0 || !write_all(descriptor, part)) return false;
    pipe_.record_write(descriptor, part);
    text.remove_prefix(part.size());
    if (report_progress && !text.empty()) report_progress();
  }
  return true;
}

void OutputPrinter::print_error(std::string_view text) { std::ignore = write_interruptibly(STDERR_FILENO, text); }

bool OutputPrinter::save_unread_text(std::string_view text) try {
  if (std::exchange(is_pipe_closed_, true))
    cluster::append_to_file(unread_path_, text);
  else
    write_file_atomically(get_system_disk(), unread_path_, pipe_.take_unread_text().append(text),
                          OpenMode::replace_private);
  return true;
} catch (const std::system_error& error) {
  error_ = error.what();
  return false;
}

bool OutputPrinter::print_unread_text() try {
  if (!std::exchange(has_earlier_unread_text_, false)) return true;
  if (!write_text(read_file(get_system_disk(), unread_path_)) || !sync_output()) return false;
  if (!is_pipe_closed_) remove(unread_path_);
  return true;
} catch (const std::system_error& error) {
  error_ = error.what();
  return false;
}

bool OutputPrinter::write_text(const std::string& text) {
  if (is_pipe_closed_) return save_unread_text(text);
  std::string_view unwritten_text = text;
  const bool is_written = write_interruptibly(STDOUT_FILENO, unwritten_text);
  if (text.empty() || (!is_written && errno == EINTR)) return is_written;
  if (!is_written && errno == EPIPE) return save_unread_text(unwritten_text);
  const int error_number = errno;
  has_unsynced_file_ |= is_written && !output_path_.empty();
  // A run on separate machines outlives its terminal.
  if (!is_written && !(has_terminal_ && try_append_to_copy(text))) error_ = std::strerror(error_number);
  return error_.empty();
}

bool OutputPrinter::copy_and_print_lines(const cluster::OutputLines& output) {
  const std::string text = fmt::to_string(fmt::join(output.lines, ""));
  // The copy comes first: if its disk hung after the print, the next coordinator would print the lines again.
  const bool is_copied = !text.empty() && try_append_to_copy(text) && sync_output();
  std::string_view unwritten_text = text;
  std::size_t line_count = 0;  // Of the lines that are completely written.
  std::size_t line_bytes = 0;
  const bool is_written = write_interruptibly(STDOUT_FILENO, unwritten_text, [&] {
    while (line_bytes + output.lines[line_count].size() <= text.size() - unwritten_text.size())
      line_bytes += output.lines[line_count++].size();
    written_line_count_ = output.first_index + line_count;
  });
  const int error_number = errno;
  written_line_count_ = 0;
  has_unsynced_file_ |= is_written && !text.empty() && !output_path_.empty();
  // Ctrl-C also ends the reader of a pipe, so a failed write belongs to the interrupt too.
  if (pollfd source{interrupt_signal_.get(), POLLIN, 0}; !is_written && poll(&source, 1, 0) > 0) {
    const std::size_t unprinted_bytes = text.size() - line_bytes;
    first_unprinted_index_ = output.first_index + line_count;
    std::error_code error;  // The resume appends these lines to the copy again.
    if (const auto size = file_size(copy_path_, error); is_copied && !error && size >= unprinted_bytes)
      resize_file(copy_path_, size - unprinted_bytes, error);
    return false;
  }
  if (!is_written && !is_copied) error_ = std::strerror(error_number);
  if (!is_written && is_copied && !std::exchange(has_reported_copy_, true))
    print_error(fmt::format("reprise: cannot write to standard output: {}; its lines are in {}\n",
                            std::strerror(error_number), copy_path_.string()));
  // Other nodes save the count of printed lines as soon as this returns.
  return error_.empty() && sync_output();
}

bool OutputPrinter::print_lines(const cluster::OutputLines& output) {
  if (!error_.empty()) return false;
  if (!state_file_) return copy_and_print_lines(output);
  if (output.lines.empty()) return sync_output();
  if (!print_unread_text()) return false;
  // A launcher on another host may have overwritten the run that this directory last saw.
  const bool is_other_run = !run_id_.empty() && run_id_ != output.run_id;
  run_id_ = output.run_id;
  if (std::exchange(branch_, output.branch) != output.branch || is_other_run) printed_lines_ = {0, {}, command_hash_};
  if (!logging_nodes_.empty() && output.first_index < printed_lines_.get_line_count()) {
    error_ = missing_log_message;
    return false;
  }
  logging_nodes_.clear();
  // A pipe accepts PIPE_BUF bytes entirely or not at all, so the count is exact whenever the launcher ends.
  const auto& lines = output.lines;
  for (std::size_t begin = 0, end = 0; begin < lines.size();) {
    std::string text;
    for (; end < lines.size() && (text.empty() || text.size() + lines[end].size() <= PIPE_BUF); ++end) {
      if (!printed_lines_.is_repeat(output.first_index + end, lines[end])) text += lines[end];
    }
    const auto save_line_count = [&](std::string_view next_text, std::uint64_t next_line_count) {
      PrintRecord record{printed_lines_.get_line_count(), branch_, printed_lines_.get_last_lines(false)};
      if (!output_path_.empty())
        record.pending_write =
            describe_write(STDOUT_FILENO, output_path_, next_text, std::max(record.line_count, next_line_count));
      save_record(record);
    };
    if (!text.empty() && !output_path_.empty()) save_line_count(text, output.first_index + end);
    if (!write_text(text)) return false;
    for (; begin < end; ++begin) printed_lines_.add_line(output.first_index + begin, lines[begin]);
    if (const auto notice = printed_lines_.take_notice()) print_error("reprise: " + *notice + '\n');
    if (!text.empty()) save_line_count({}, 0);
  }
  return true;
}

void OutputPrinter::finish(const cluster::Outcome& outcome) {
  if (!state_file_) return;
  const bool had_error = !error_.empty();
  // The signal that has stopped the run may have ended the reader after the last write.
  if (outcome.is_stopped && !had_error && !has_earlier_unread_text_ && OutputPipe::has_lost_reader())
    save_unread_text({});
  if (outcome.exit_status == 0 && !had_error && print_unread_text())
    write_text(fmt::to_string(fmt::join(printed_lines_.take_lines_of_shorter_run(), "")));
  if (!sync_output() && !had_error) {
    print_error(fmt::format("reprise: cannot write to standard output: {}\n", error_));
    return;  // The last record lets a resume check the file.
  }
  // After a completed run, a longer run that resumes from its last checkpoint prints different lines.
  if (outcome.exit_status == 0 && error_.empty() && !is_pipe_closed_) return save_record({0, branch_}, true);
  // A command that has printed nothing, such as a refused one, leaves the record as it is.
  if (printed_lines_.has_new_lines())
    save_record({printed_lines_.get_line_count(), branch_, printed_lines_.get_last_lines(!outcome.is_stopped)}, true);
}

}  // namespace reprise::cli
