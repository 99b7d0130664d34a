// What /proc shows of the agent's processes and of its machine's network.
#pragma once

#include <map>

#include "cluster/host.hpp"

namespace reprise::cluster {

/// Finds the threads of this process and its descendants that wait for a file system without ever waking.
class BlockedThreadScanner {
 public:
  /// Returns the thread that has been blocked for longest, counted from the first scan that has seen it so.
  std::optional<BlockedThread> scan_threads();

 private:
  /// By the thread's id and its number of context switches.
  std::map<std::pair<pid_t, std::uint64_t>, Duration> start_times_;
};

/// The bytes that the interfaces of this network namespace have received and sent, without the loopback.
std::uint64_t read_interface_traffic();
std::uint64_t read_tcp_retransmission_count();

}  // namespace reprise::cluster
