// A node with many small frames to send at once, such as the home of a field that all nodes read, uses relays.
#pragma once

#include <algorithm>
#include <cmath>

#include "placement/placement.hpp"

namespace reprise {

/// A node that sends more frames than this at once uses relays.
inline constexpr std::size_t max_direct_frame_count = 32;
/// The cost of a larger frame is in its bytes, which a relay would double.
inline constexpr std::size_t max_relayed_frame_bytes = 2048;

/// Starts the payload of Control::relay. The messages follow.
struct RelayHeader {
  std::uint32_t source;
  std::uint32_t destination;
};

/// The nodes form groups of about the square root of their number, and each source has its own relay in each group.
inline std::uint32_t choose_relay(NodeLayout layout, std::uint32_t destination) {
  const auto group_size = static_cast<std::uint32_t>(std::ceil(std::sqrt(layout.node_count)));
  const std::uint32_t first = destination - destination % group_size;
  return first + layout.node_index % group_size % std::min(group_size, layout.node_count - first);
}

}  // namespace reprise
