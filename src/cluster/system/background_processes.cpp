#include "cluster/system/background_processes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace reprise::cluster {
namespace {

/// A shell may be between two commands.
constexpr int required_idle_scan_count = 5;
constexpr std::size_t max_listed_process_count = 8;

bool has_unread_file(pid_t pid) {
  return std::ranges::any_of(list_process_descriptors(pid), [](const ProcessDescriptor& descriptor) {
    return descriptor.is_readable && !descriptor.is_writable && S_ISREG(descriptor.mode) &&
           descriptor.number > STDERR_FILENO && count_remaining_bytes(descriptor) != 0;
  });
}

/// Such a process continues only after another one has written to its pipe or has ended.
bool is_waiting_for_input(pid_t pid) {
  const ThreadActivity activity = read_thread_activity(pid);
  return activity.is_reading_pipe || activity.is_waiting_for_child;
}

std::string describe_process(pid_t pid) {
  std::string text = fmt::format("{} (pid {})", read_process_status(pid).name, pid);
  for (const ProcessDescriptor& descriptor : list_process_descriptors(pid)) {
    std::error_code error;
    if (descriptor.is_writable && descriptor.is_linked && S_ISREG(descriptor.mode))
      return text + " writes " + std::filesystem::read_symlink(descriptor.link, error).string();
  }
  return text;
}

}  // namespace

void BackgroundProcesses::dismiss_process_tree(pid_t pid) {
  std::erase_if(dismissed_pids_, [](pid_t other_pid) { return read_process_status(other_pid).state == 'X'; });
  // `pid` itself may handle the signal, and then write its results.
  const std::vector<pid_t> pids = list_process_tree(pid);
  dismissed_pids_.insert(pids.begin() + 1, pids.end());
}

bool BackgroundProcesses::check_idleness(std::span<const pid_t> pids) {
  const bool is_busy = std::ranges::any_of(
      pids, [](pid_t pid) { return is_waiting_for_server(pid) || read_thread_activity(pid).is_running; });
  idle_scan_count_ = is_busy ? 0 : idle_scan_count_ + 1;
  return idle_scan_count_ >= required_idle_scan_count;
}

bool BackgroundProcesses::is_disposable(pid_t pid) const {
  const std::string name = read_process_status(pid).name;
  if (name == "tail") return !has_unread_file(pid) && !read_thread_activity(pid).is_reading_pipe;
  return name == "sleep" || (dismissed_pids_.contains(pid) && !read_thread_activity(pid).is_reading_pipe);
}

std::vector<pid_t> BackgroundProcesses::list_disposable_processes(std::span<const pid_t> pids) const {
  std::vector<pid_t> disposable_pids;
  for (const pid_t pid : pids) {
    if (is_disposable(pid) && std::ranges::count(pids, read_process_status(pid).parent) == 0)
      disposable_pids.push_back(pid);
    else if (!is_waiting_for_input(pid))
      return {};
  }
  return disposable_pids;
}

std::string describe_processes(std::span<const pid_t> pids) {
  std::vector<std::string> descriptions;
  for (const pid_t pid : pids.first(std::min(pids.size(), max_listed_process_count)))
    descriptions.push_back(describe_process(pid));
  return fmt::to_string(fmt::join(descriptions, ", "));
}

}  // namespace reprise::cluster
