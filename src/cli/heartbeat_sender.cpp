#include "cli/heartbeat_sender.hpp"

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

}  // namespace reprise::cli
