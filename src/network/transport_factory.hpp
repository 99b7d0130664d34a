#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "network/credentials.hpp"
#include "network/transport.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// The `reason` of on_connection_lost after `unreachable_timeout`.
inline constexpr std::string_view unreachable_timeout_reason = "the peer's machine does not answer";

struct TransportOptions {
  Credentials credentials;         ///< `node_index` is this node's index in `addresses`.
  std::vector<Address> addresses;  ///< The listener of every node of the epoch.
  /// Nodes on one host exchange frames through shared memory. Requires the system platform. May differ between nodes.
  bool is_shared_memory_enabled = false;
  /// Optional. Called from poll() if the connection to `peer` breaks although its transport was not destroyed, so that
  /// frames may be lost, or if its machine has not answered for `unreachable_timeout`. Both nodes may still be healthy.
  std::function<void(std::uint32_t peer, std::string_view reason)> on_connection_lost;
  Duration unreachable_timeout = std::chrono::seconds(5);
};

/// `listener` is bound to this node's address.
std::shared_ptr<Transport> create_transport(Platform& platform, std::unique_ptr<Listener> listener,
                                            TransportOptions options);

/// The transport of a run with one node. Its poll() blocks until wake() or the timeout.
std::shared_ptr<Transport> create_single_node_transport(Platform& platform = get_system_platform());

/// As Network::listen, but retries for a limited time while `address` is in use. The killed process of the previous
/// epoch may still be exiting, since the agent waits only for its own child, which may be a wrapper script.
std::unique_ptr<Listener> create_transport_listener(Platform& platform, const Address& address);

}  // namespace reprise
