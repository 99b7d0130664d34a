#pragma once

#include <cstdint>
#include <limits>
#include <string>

namespace reprise {

/// The index of a client that is not a node, and the expected index that matches every peer.
inline constexpr std::uint32_t any_node = std::numeric_limits<std::uint32_t>::max();

/// A connection opens only if both ends have the same secret, run_id, purpose and epoch.
struct Credentials {
  std::string secret;  ///< Must not be empty.
  std::string run_id;
  std::string purpose;      ///< Names the protocol, such as "transport" or "storage".
  std::uint64_t epoch = 0;  ///< 0 for a protocol whose connections outlive epochs.
  std::uint32_t node_index = any_node;
};

}  // namespace reprise
