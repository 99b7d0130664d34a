// Relays spare a node the frames and connections to all others: the home of a field that all nodes read, or the node of
// a task that accesses the tiles of all nodes.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "analysis/recording.hpp"
#include "placement/placement.hpp"

namespace reprise {

/// A node that sends more frames than this at once uses relays.
inline constexpr std::size_t max_direct_frame_count = 32;
/// The cost of a larger frame is in its bytes, which a relay would double.
inline constexpr std::size_t max_relayed_frame_bytes = 2048;
/// A new connection costs about as much as relaying this many frames.
inline constexpr std::uint64_t max_relayed_frames_before_connecting = 32;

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

/// Returns a relay if the transfer with `tag` belongs to an access that spans many nodes, in a field of `tile_count`
/// tiles. The node of its task uses the same relays in both directions.
inline std::optional<std::uint32_t> find_wide_access_relay(NodeLayout layout, std::uint32_t peer, std::uint64_t tag,
                                                           std::uint64_t tile_count) {
  const std::uint64_t earlier_tile_count = get_slice_index(tag);
  if (earlier_tile_count < max_direct_frame_count ||
      earlier_tile_count * layout.node_count < max_direct_frame_count * tile_count)
    return std::nullopt;
  if (get_message_kind(tag) == MessageKind::update) return choose_relay(layout, peer);
  if (get_message_kind(tag) == MessageKind::fetch) return choose_relay({peer, layout.node_count}, layout.node_index);
  return std::nullopt;
}

}  // namespace reprise
