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

/// The preloaded library has such a connection only during a request, which may take as long as the copy of a file.
bool is_waiting_for_server(pid_t pid) {
  std::vector<ProcessDescriptor> sockets = list_process_descriptors(pid);
  std::erase_if(sockets, [](const ProcessDescriptor& descriptor) { return !S_ISSOCK(descriptor.mode); });
  const std::set<ino_t> connections = sockets.empty() ? std::set<ino_t>() : list_packet_connections();
  return std::ranges::any_of(
      sockets, [&](const ProcessDescriptor& socket) { return connections.contains(socket.file_id.second); });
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

bool BackgroundProcesses::has_unfinished_work(std::span<const pid_t> pids, bool includes_idle_writers) {
  const bool is_busy = std::ranges::any_of(pids, [&](pid_t pid) {
    return read_thread_activity(pid).is_running || (includes_idle_writers && find_written_file(pid));
  });
  idle_scan_count_ = is_busy ? 0 : idle_scan_count_ + 1;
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
