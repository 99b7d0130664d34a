#include "cluster/system/background_processes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

namespace reprise::cluster {
namespace {

/// A shell may be between two commands.
constexpr int required_idle_scan_count = 5;
constexpr std::size_t max_listed_writer_count = 8;

bool is_written_file(const ProcessDescriptor& descriptor) {
  return descriptor.is_writable && descriptor.is_linked && S_ISREG(descriptor.mode);
}

/// Whether one of `pids` continues by itself. Nothing follows a `sleep` command whose parent has ended.
bool has_sleeper(std::span<const pid_t> pids) {
  return std::ranges::any_of(pids, [&](pid_t pid) {
    const ProcessStatus status = read_process_status(pid);
    return (read_thread_activity(pid).has_timer || is_in_finite_wait(pid)) &&
           (status.name != "sleep" || std::ranges::count(pids, status.parent) != 0);
  });
}

}  // namespace

void BackgroundProcesses::exempt_open_files(pid_t pid) {
  for (const ProcessDescriptor& descriptor : list_process_descriptors(pid)) {
    if (is_written_file(descriptor)) exempt_files_.insert(descriptor.file_id);
  }
}

std::optional<std::string> BackgroundProcesses::find_written_file(pid_t pid) const {
  // This comes first, because the request ends by adding a descriptor.
  if (is_waiting_for_server(pid)) return "a file that it is still opening";
  for (const ProcessDescriptor& descriptor : list_process_descriptors(pid)) {
    if (!is_written_file(descriptor)) continue;
    std::error_code error;
    if (!exempt_files_.contains(descriptor.file_id) || read_thread_activity(pid).is_running)
      return std::filesystem::read_symlink(descriptor.link, error);
  }
  return std::nullopt;
}

bool BackgroundProcesses::has_unfinished_work(std::span<const pid_t> pids, bool has_results, Duration elapsed_time) {
  const bool is_busy = std::ranges::any_of(
      pids, [&](pid_t pid) { return read_thread_activity(pid).is_running || (has_results && find_written_file(pid)); });
  pause_scan_count_ = is_busy ? 0 : pause_scan_count_ + 1;
  if (pause_scan_count_ >= required_idle_scan_count) last_pause_time_ = elapsed_time;
  const bool is_unfinished = is_busy || (has_results && elapsed_time < max_wait_time && has_sleeper(pids));
  idle_scan_count_ = is_unfinished ? 0 : idle_scan_count_ + 1;
  return !pids.empty() && idle_scan_count_ < required_idle_scan_count;
}

std::string BackgroundProcesses::describe_writers(std::span<const pid_t> pids) const {
  std::vector<std::string> writers;
  for (const pid_t pid : pids) {
    if (const auto path = find_written_file(pid); path && writers.size() < max_listed_writer_count)
      writers.push_back(fmt::format("{} (pid {}) writes {}", read_process_status(pid).name, pid, *path));
  }
  return fmt::to_string(fmt::join(writers, ", "));
}

}  // namespace reprise::cluster
