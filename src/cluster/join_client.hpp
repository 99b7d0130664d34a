#pragma once

#include "cluster/messages.hpp"
#include "platform/platform.hpp"

namespace reprise::cluster {

/// Asks the agent at `contact` for the run's nodes. If set, `address` is the first port of an agent that is yet to
/// start, and the run gives it an id first. Throws Error if `secret` is refused, or with the last cause after
/// `timeout`.
HostList request_host_list(Platform& platform, const std::string& secret, const Address& contact,
                           const std::optional<Address>& address, Duration timeout);

/// Asks `peer` why its credentials differ from those of `config`. Returns an empty string if they do not. Blocks for up
/// to one heartbeat interval.
std::string find_refusal_cause(Platform& platform, const AgentConfig& config, NodeId peer);

/// The id of `address` in `host_list`.
std::optional<NodeId> find_node_id(const HostList& host_list, const Address& address);

}  // namespace reprise::cluster
