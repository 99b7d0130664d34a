#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "network/transport.hpp"

namespace reprise::testing {

/// Every node sends `frame_count` frames to every other one, and checks the content and order of those it receives.
struct FrameExchange {
  std::uint32_t node_count = 0;
  std::uint32_t frame_count = 0;
  std::function<std::string(std::uint32_t source, std::uint32_t destination, std::uint32_t index)> create_frame;
  Duration poll_timeout{};  ///< For the poll that ends each round of sends.
  std::function<void()> on_round_end = [] {};

  /// Returns once this node has received all frames and transmitted its own.
  void run_node(std::uint32_t node_index, Transport& transport) const {
    std::vector<std::uint32_t> next_indices(node_count);
    std::uint32_t received_count = 0;
    const Transport::FrameHandler handler = [&](std::uint32_t source, std::string_view frame) {
      EXPECT_TRUE(frame == create_frame(source, node_index, next_indices.at(source)++));
      ++received_count;
    };
    for (std::uint32_t index = 0; index < frame_count; ++index) {
      for (std::uint32_t peer = 0; peer < node_count; ++peer) {
        if (peer != node_index) transport.send(peer, create_frame(node_index, peer, index));
      }
      transport.poll(poll_timeout, handler);
      on_round_end();
    }
    while (received_count < frame_count * (node_count - 1) || transport.get_queued_bytes() > 0) {
      transport.poll(no_timeout, handler);
    }
  }
};

}  // namespace reprise::testing
