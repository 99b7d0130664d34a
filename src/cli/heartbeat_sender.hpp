#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "supervision/line_stream.hpp"

namespace reprise::cli {

/// Sends `heartbeat_command` to remote agents, on a thread of its own, since the launcher blocks while the reader of
/// its standard output is behind.
class HeartbeatSender {
 public:
  /// `channel` is a socket. Later writes to it must be single short lines.
  void add_channel(int channel);
  /// Call before `channel` is closed.
  void remove_channel(int channel);

 private:
  void send_heartbeats(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::set<int> channels_;
  std::jthread thread_{std::bind_front(&HeartbeatSender::send_heartbeats, this)};
};

/// Passes each line of `reader`, which reads `input`, to `handle_line`. Returns true at the end of the stream, and
/// false once it has been silent for `launcher_timeout`.
bool receive_lines(int input, LineReader& reader, const std::function<void(const std::string&)>& handle_line);

}  // namespace reprise::cli
