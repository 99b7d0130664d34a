#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "platform/descriptor.hpp"

namespace reprise::tile_exchange {

/// Followed by `payload_bytes` bytes that nobody reads.
struct FrameHeader {
  static constexpr std::uint32_t halo_stage = ~std::uint32_t{0};
  static constexpr std::uint32_t score_stage = halo_stage - 1;  ///< `step` holds the score.

  std::uint32_t phase = 0;
  std::uint32_t step = 0;
  std::uint32_t stage = halo_stage;  ///< Of a reduction.
  std::uint32_t payload_bytes = 0;
};

/// One connection to each other node. Any thread may send, and one receives.
class PeerSockets {
 public:
  using FrameHandler = std::function<void(std::uint32_t source, FrameHeader header)>;

  /// The node `index` listens on `first_port + index`.
  PeerSockets(const std::vector<std::string>& hosts, int first_port, std::uint32_t node_index);

  void send_frame(std::uint32_t peer, FrameHeader header);
  void receive_frames(int timeout_ms, const FrameHandler& handler);

 private:
  struct Connection {
    Descriptor socket;
    std::mutex send_mutex;
    std::string send_buffer;
    std::string received_bytes;
  };

  Descriptor poller_;
  std::map<std::uint32_t, Connection> connections_;
  std::string buffer_ = std::string(std::size_t{1} << 18, '\0');
};

}  // namespace reprise::tile_exchange
