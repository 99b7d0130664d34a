#include "cli/output_printer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/signalfd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>

#include "cluster/system/log_file.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {

// "printed-lines" holds the line count. After a failed run, the members of a LineHashes follow.
OutputPrinter::OutputPrinter(const Path& directory, bool is_launcher, bool is_rewound)
    : copy_path_(directory / "stdout") {
  if (!is_launcher) return;
  const Path path = directory / "printed-lines";
  std::uint64_t line_count = 0;
  cluster::LineHashes failed_run_lines;
  std::ifstream file(path);
  file >> line_count >> failed_run_lines.first_index;
  failed_run_lines.hashes.assign(std::istream_iterator<std::uint64_t>(file), {});
  if (!is_rewound) printed_lines_ = {line_count, std::move(failed_run_lines)};
  state_file_ = get_system_disk().open_file(path, OpenMode::update);
  save_state(line_count);

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  interrupt_signal_ = Descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
}

void OutputPrinter::save_state(std::uint64_t line_count, std::string_view last_lines, bool should_close) {
  saved_line_count_ = line_count;
  try {
    state_file_->write(0, fmt::format("{:20}\n{}", line_count, last_lines));
    if (should_close) state_file_->close();
  } catch (const std::system_error& error) {
    if (!std::exchange(has_state_error_, true))
      write_all(STDERR_FILENO, fmt::format("reprise: {}; a resume may repeat or omit printed lines\n", error.what()));
  }
}

bool OutputPrinter::try_append_to_copy(const std::string& text) const {
  try {
    cluster::append_to_file(copy_path_, text);
    return true;
  } catch (const std::system_error& error) {
    cluster::report_log_error(error);
    return false;
  }
}

bool OutputPrinter::write_text(const std::string& text) {
  if (text.empty()) return true;
  std::array<pollfd, 2> sources{pollfd{STDOUT_FILENO, POLLOUT, 0}, pollfd{interrupt_signal_.get(), POLLIN, 0}};
  TEMP_FAILURE_RETRY(poll(sources.data(), sources.size(), -1));
  if (sources[0].revents == 0) return false;
  const bool is_written = write_all(STDOUT_FILENO, text);
  const int error_number = errno;
  // A run on separate machines outlives its terminal.
  const bool is_copied = (!state_file_ || (!is_written && has_terminal_)) && try_append_to_copy(text);
  if (!is_written && !is_copied) error_ = std::strerror(error_number);
  return error_.empty();
}

bool OutputPrinter::print_lines(const cluster::OutputLines& output) {
  if (!error_.empty()) return false;
  if (!state_file_) return write_text(fmt::to_string(fmt::join(output.lines, "")));
  // A pipe accepts PIPE_BUF bytes entirely or not at all, so the count is exact whenever the launcher ends.
  const auto& lines = output.lines;
  for (std::size_t begin = 0, end = 0; begin < lines.size();) {
    std::string text;
    for (; end < lines.size() && (text.empty() || text.size() + lines[end].size() <= PIPE_BUF); ++end) {
      if (!printed_lines_.is_repeat(output.first_index + end, lines[end])) text += lines[end];
    }
    if (!write_text(text)) return false;
    for (; begin < end; ++begin) printed_lines_.add_line(output.first_index + begin, lines[begin]);
    save_state(printed_lines_.get_line_count());
  }
  return true;
}

void OutputPrinter::finish(const cluster::Outcome& outcome) {
  if (!state_file_) return;
  if (outcome.is_stopped) return save_state(saved_line_count_, {}, true);
  // After a completed run, a longer run that resumes from its last checkpoint prints different lines.
  const bool is_completed = outcome.exit_status == 0 && error_.empty();
  const cluster::LineHashes last_lines = is_completed ? cluster::LineHashes{} : printed_lines_.get_last_lines();
  // "end" hides the remainder of a longer list.
  save_state(is_completed ? 0 : printed_lines_.get_line_count(),
             fmt::format("{} {} end\n", last_lines.first_index, fmt::join(last_lines.hashes, " ")), true);
}

}  // namespace reprise::cli
