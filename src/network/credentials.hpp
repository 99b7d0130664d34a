#pragma once

#include <cstdint>
#include <limits>
#include <string>

namespace reprise {

/// The index of a client that is not a node, and the expected index that matches every peer.
inline constexpr std::uint32_t any_node = std::numeric_limits<std::uint32_t>::max();

/// The index of a client that has the secret, but does not know the `run_id` yet and leaves it empty.
inline constexpr std::uint32_t joining_node = any_node - 1;

/// A connection opens only if both ends have the same secret, run_id, purpose and epoch.
struct Credentials {
  std::string secret;  ///< Must not be empty.
  std::string run_id;
  std::string purpose;      ///< Names the protocol, such as "transport" or "storage".
  std::uint64_t epoch = 0;  ///< 0 for a protocol whose connections outlive epochs.
  std::uint32_t node_index = any_node;
  bool is_joinable = false;  ///< A server also accepts a `joining_node`.
};

}  // namespace reprise
