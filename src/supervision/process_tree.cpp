#include "supervision/process_tree.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "platform/descriptor.hpp"
#include "supervision/line_stream.hpp"

namespace reprise {
namespace {

namespace fs = std::filesystem;

/// A read fails with ESRCH once the process has ended, for which a stream would throw.
std::string read_process_file(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  LineReader reader(file.get());
  while (reader.fill_buffer()) continue;
  return reader.take_bytes();
}

std::vector<fs::path> list_entries(pid_t pid, std::string_view directory_name) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/{}", pid, directory_name), error), end; entry != end;
       entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

ProcessStatus read_status_file(const fs::path& path) {
  constexpr int fields_between_group_and_exit_code = 46;
  const std::string text = read_process_file(path);
  const std::size_t name_begin = text.find('(') + 1;
  const std::size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return {};
  ProcessStatus status{text.substr(name_begin, name_end - name_begin)};
  std::istringstream fields(text.substr(name_end + 1));
  fields >> status.state >> status.parent >> status.group;
  std::string skipped_field;
  for (int count = 0; count < fields_between_group_and_exit_code; ++count) fields >> skipped_field;
  fields >> status.wait_status;
  return status;
}

/// The inodes of the connected sequenced-packet sockets in this network namespace.
std::set<ino_t> list_packet_connections() {
  constexpr std::string_view type_and_state = " 0005 03 ";
  const std::string table = read_process_file("/proc/net/unix");
  std::set<ino_t> inodes;
  for (std::size_t offset = 0; (offset = table.find(type_and_state, offset)) != std::string::npos;)
    inodes.insert(std::strtoull(&table[offset += type_and_state.size()], nullptr, 10));
  return inodes;
}

}  // namespace

ProcessStatus read_process_status(pid_t pid) { return read_status_file(fmt::format("/proc/{}/stat", pid)); }

bool has_variable(pid_t pid, const std::string& assignment) {
  return read_process_file(fmt::format("/proc/{}/environ", pid)).find(assignment + '\0') != std::string::npos;
}

std::vector<pid_t> list_process_tree(pid_t root, pid_t leaf_pid) {
  std::vector<pid_t> pids{root};
  for (std::size_t index = 0; index < pids.size(); ++index) {
    if (pids[index] == leaf_pid) continue;
    for (const fs::path& thread : list_entries(pids[index], "task")) {
      std::istringstream children(read_process_file(thread / "children"));
      for (pid_t child = 0; children >> child;) pids.push_back(child);
    }
  }
  return pids;
}

std::vector<pid_t> list_process_group(pid_t group) {
  std::vector<pid_t> pids;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (pid > 0 && getpgid(pid) == group) pids.push_back(pid);
  }
  return pids;
}

std::uint64_t read_written_bytes(pid_t pid) {
  std::istringstream fields(read_process_file(fmt::format("/proc/{}/io", pid)));
  std::string skipped_field;
  std::uint64_t byte_count = 0;
  fields >> skipped_field >> skipped_field >> skipped_field >> byte_count;
  return byte_count;
}

bool is_waiting_for_server(pid_t pid) {
  std::vector<ProcessDescriptor> sockets = list_process_descriptors(pid);
  std::erase_if(sockets, [](const ProcessDescriptor& descriptor) { return !S_ISSOCK(descriptor.mode); });
  const std::set<ino_t> connections = sockets.empty() ? std::set<ino_t>() : list_packet_connections();
  return std::ranges::any_of(
      sockets, [&](const ProcessDescriptor& socket) { return connections.contains(socket.file_id.second); });
}

ThreadActivity read_thread_activity(pid_t pid) {
  ThreadActivity activity;
  for (const fs::path& thread : list_entries(pid, "task")) {
    const std::string function = read_process_file(thread / "wchan");
    const char state = read_status_file(thread / "stat").state;
    const auto is_in = [&](std::string_view name) { return state == 'S' && function.find(name) != std::string::npos; };
    activity.is_running |= state == 'R' || state == 'D';
    activity.is_reading_pipe |= is_in("pipe_read");
    activity.is_waiting_for_child |= is_in("do_wait");
    activity.has_timer |= is_in("nanosleep");
  }
  return activity;
}

std::vector<std::pair<pid_t, std::uint64_t>> list_file_system_waits(pid_t pid) {
  constexpr std::string_view label = "\nvoluntary_ctxt_switches:";
  std::vector<std::pair<pid_t, std::uint64_t>> threads;
  for (const fs::path& thread : list_entries(pid, "task")) {
    const char state = read_status_file(thread / "stat").state;
    // Unlike other file systems, FUSE waits interruptibly.
    if (state != 'D' && !(state == 'S' && read_process_file(thread / "wchan").starts_with("request_wait_answer")))
      continue;
    const std::string status = read_process_file(thread / "status");
    if (const std::size_t offset = status.find(label); offset != std::string::npos)
      threads.emplace_back(std::stoi(thread.filename()), std::stoull(status.substr(offset + label.size())));
  }
  return threads;
}

std::optional<ProcessDescriptor> read_process_descriptor(pid_t pid, int number) {
  std::string link = fmt::format("/proc/{}/fd/{}", pid, number);
  struct stat link_status {};
  struct stat status {};
  if (lstat(link.c_str(), &link_status) != 0 || stat(link.c_str(), &status) != 0) return std::nullopt;
  return ProcessDescriptor{number,
                           std::move(link),
                           {status.st_dev, status.st_ino},
                           status.st_mode,
                           status.st_nlink != 0,
                           (link_status.st_mode & S_IRUSR) != 0,
                           (link_status.st_mode & S_IWUSR) != 0};
}

std::vector<ProcessDescriptor> list_process_descriptors(pid_t pid) {
  std::vector<ProcessDescriptor> descriptors;
  for (const fs::path& link : list_entries(pid, "fd")) {
    if (auto descriptor = read_process_descriptor(pid, std::stoi(link.filename())))
      descriptors.push_back(*std::move(descriptor));
  }
  return descriptors;
}

std::int64_t count_remaining_bytes(const ProcessDescriptor& descriptor) {
  const fs::path link = descriptor.link;
  std::istringstream fields(read_process_file(link.parent_path().parent_path() / "fdinfo" / link.filename()));
  std::string skipped_field;
  std::int64_t offset = 0;
  struct stat status {};
  if (!(fields >> skipped_field >> offset) || stat(link.c_str(), &status) != 0) return 0;
  return std::max<std::int64_t>(status.st_size - offset, 0);
}

}  // namespace reprise
