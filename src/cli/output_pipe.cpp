#include "cli/output_pipe.hpp"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "supervision/line_stream.hpp"
#include "supervision/process_tree.hpp"

namespace reprise::cli {
namespace {

/// Covers a full pipe and one read from it.
constexpr std::size_t min_recent_bytes = std::size_t{256} << 10;
constexpr off_t max_compared_bytes = 1024;

off_t get_file_size(const Descriptor& file) { return lseek(file.get(), 0, SEEK_END); }

}  // namespace

void OutputPipe::prepare_write(int descriptor) {
  if (descriptor != STDOUT_FILENO || std::exchange(is_inspected_, true)) return;
  const auto pipe = read_process_descriptor(getpid(), STDOUT_FILENO);
  if (!pipe || !S_ISFIFO(pipe->mode)) return;
  const auto standard_error = read_process_descriptor(getpid(), STDERR_FILENO);
  has_standard_error_ = standard_error && standard_error->file_id == pipe->file_id;
  for (const pid_t pid : list_process_group(getpgrp())) {
    const auto input = read_process_descriptor(pid, STDIN_FILENO);
    if (!input || input->file_id != pipe->file_id) continue;
    for (const ProcessDescriptor& output : list_process_descriptors(pid)) {
      if (!output.is_writable || !S_ISREG(output.mode) || output.number == STDERR_FILENO) continue;
      Descriptor file(open(output.link.c_str(), O_RDONLY | O_CLOEXEC));
      const off_t size = get_file_size(file);
      copies_.push_back({std::move(file), size});
    }
  }
}

void OutputPipe::record_write(int descriptor, std::string_view text) {
  if (copies_.empty() || (descriptor != STDOUT_FILENO && !has_standard_error_)) return;
  if (recent_text_.size() > 2 * min_recent_bytes) recent_text_.erase(0, recent_text_.size() - min_recent_bytes);
  recent_text_ += text;
}

bool OutputPipe::has_lost_reader() {
  pollfd output{STDOUT_FILENO, 0, 0};
  return poll(&output, 1, 0) > 0 && (output.revents & POLLERR) != 0;
}

std::size_t OutputPipe::count_missing_bytes(const Copy& copy, std::string_view consumed_text) {
  const off_t size = get_file_size(copy.file);
  std::string suffix(std::clamp<off_t>(size - copy.initial_size, 0, max_compared_bytes), '\0');
  const off_t suffix_size = std::ssize(suffix);
  if (pread(copy.file.get(), suffix.data(), suffix.size(), size - suffix_size) != suffix_size) return 0;
  const std::size_t offset = consumed_text.rfind(suffix);
  return offset == std::string_view::npos ? 0 : consumed_text.size() - offset - suffix.size();
}

// A process with a pending fatal signal still completes the read() in which it waits.
std::string OutputPipe::take_unread_text() {
  const Descriptor pipe(open("/proc/self/fd/1", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  LineReader reader(pipe.get());
  while (reader.fill_buffer()) continue;
  std::string content = reader.take_bytes();
  if (!recent_text_.ends_with(content)) return content;
  const std::string_view consumed_text(recent_text_.data(), recent_text_.size() - content.size());
  std::size_t missing_bytes = 0;
  for (const Copy& copy : copies_) missing_bytes = std::max(missing_bytes, count_missing_bytes(copy, consumed_text));
  return recent_text_.substr(consumed_text.size() - missing_bytes);
}

}  // namespace reprise::cli
