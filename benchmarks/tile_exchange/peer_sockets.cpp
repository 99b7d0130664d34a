#include "tile_exchange/peer_sockets.hpp"

#include <sys/epoll.h>

#include <array>
#include <cstring>

#include "common/sockets.hpp"

namespace reprise::tile_exchange {

PeerSockets::PeerSockets(const std::vector<std::string>& hosts, int first_port, std::uint32_t node_index)
    : poller_(check_system_call(epoll_create1(0), "epoll_create1 failed")) {
  const Descriptor listener = create_listener(first_port + static_cast<int>(node_index));
  for (std::uint32_t peer = 0; peer < node_index; ++peer) {
    const Descriptor& socket = connections_[peer].socket =
        connect_to_host(hosts[peer], first_port + static_cast<int>(peer));
    check_system_call(send(socket.get(), &node_index, sizeof node_index, MSG_NOSIGNAL), "cannot send");
  }
  while (connections_.size() + 1 < hosts.size()) {
    Descriptor socket(check_system_call(accept(listener.get(), nullptr, nullptr), "cannot accept"));
    std::uint32_t peer = 0;
    check_system_call(recv(socket.get(), &peer, sizeof peer, MSG_WAITALL), "cannot receive");
    connections_[peer].socket = std::move(socket);
  }
  for (const auto& [peer, connection] : connections_) {
    epoll_event event{EPOLLIN, {.u32 = peer}};
    check_system_call(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, connection.socket.get(), &event), "epoll_ctl failed");
  }
}

void PeerSockets::send_frame(std::uint32_t peer, FrameHeader header) {
  Connection& connection = connections_.at(peer);
  const std::lock_guard guard(connection.send_mutex);
  std::string& frame = connection.send_buffer;
  frame.resize(sizeof header + header.payload_bytes);
  std::memcpy(frame.data(), &header, sizeof header);
  check_system_call(send(connection.socket.get(), frame.data(), frame.size(), MSG_NOSIGNAL), "cannot send");
}

void PeerSockets::receive_frames(int timeout_ms, const FrameHandler& handler) {
  std::array<epoll_event, 128> events{};
  const int event_count = epoll_wait(poller_.get(), events.data(), events.size(), timeout_ms);
  for (int index = 0; index < event_count; ++index) {
    const std::uint32_t peer = events[index].data.u32;
    Connection& connection = connections_.at(peer);
    const ssize_t size = recv(connection.socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size <= 0) {
      epoll_ctl(poller_.get(), EPOLL_CTL_DEL, connection.socket.get(), nullptr);
      continue;
    }
    std::string& bytes = connection.received_bytes.append(buffer_.data(), size);
    for (FrameHeader header; bytes.size() >= sizeof header; bytes.erase(0, sizeof header + header.payload_bytes)) {
      std::memcpy(&header, bytes.data(), sizeof header);
      if (bytes.size() < sizeof header + header.payload_bytes) break;
      handler(peer, header);
    }
  }
}

}  // namespace reprise::tile_exchange
