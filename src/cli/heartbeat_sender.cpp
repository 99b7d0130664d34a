#include "cli/heartbeat_sender.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <condition_variable>

#include "cli/remote_protocol.hpp"

namespace reprise::cli {

void HeartbeatSender::add_channel(int channel) {
  const std::scoped_lock lock(mutex_);
  channels_.insert(channel);
}

void HeartbeatSender::remove_channel(int channel) {
  const std::scoped_lock lock(mutex_);
  channels_.erase(channel);
}

void HeartbeatSender::send_heartbeats(const std::stop_token& stop_token) {
  std::condition_variable_any timer;
  std::unique_lock lock(mutex_);
  while (!timer.wait_for(lock, stop_token, launcher_timeout / 10, [&] { return stop_token.stop_requested(); })) {
    for (const int channel : channels_)
      send(channel, heartbeat_command.data(), heartbeat_command.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

bool receive_lines(int input, LineReader& reader, const std::function<void(const std::string&)>& handle_line) {
  pollfd source{input, POLLIN, 0};
  // Silence is counted in steps, so that a pause of this host is not held against the sender.
  for (std::chrono::seconds silence{0}; silence < launcher_timeout; ++silence) {
    while (const auto line = reader.take_line()) handle_line(*line);
    if (poll(&source, 1, 1000) <= 0) continue;
    if (!reader.fill_buffer()) return true;
    silence = {};
  }
  return false;
}

}  // namespace reprise::cli
