#include "cluster/system/machine_activity.hpp"

#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

#include "supervision/process_tree.hpp"

namespace reprise::cluster {

std::optional<BlockedThread> BlockedThreadScanner::scan_threads() {
  const Duration now = get_system_clock().get_time();
  const auto previous_times = std::exchange(start_times_, {});
  std::optional<BlockedThread> longest;
  for (const pid_t pid : list_process_tree(getpid())) {
    for (const auto& thread : list_file_system_waits(pid)) {
      const auto previous = previous_times.find(thread);
      const Duration start_time = start_times_[thread] = previous != previous_times.end() ? previous->second : now;
      if (!longest || now - start_time > longest->duration) longest = {read_process_status(pid).name, now - start_time};
    }
  }
  return longest;
}

std::uint64_t read_tcp_retransmission_count() {
  std::ifstream file("/proc/net/snmp");
  // Each protocol has a line of names, and one of values.
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    if (!names.starts_with("Tcp:")) continue;
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == "RetransSegs") return std::stoull(value);
    }
  }
  return 0;
}

std::uint64_t read_interface_traffic() {
  constexpr std::size_t sent_bytes_index = 8;
  std::ifstream table("/proc/net/dev");
  std::uint64_t byte_count = 0;
  for (std::string line; std::getline(table, line);) {
    const std::size_t name_end = line.find(':');
    if (name_end == std::string::npos || line.substr(0, name_end).ends_with(" lo")) continue;
    std::istringstream fields(line.substr(name_end + 1));
    std::array<std::uint64_t, sent_bytes_index + 1> counters{};
    for (std::uint64_t& counter : counters) fields >> counter;
    byte_count += counters.front() + counters.back();
  }
  return byte_count;
}

}  // namespace reprise::cluster
