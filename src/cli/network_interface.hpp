// The option --interface.
#pragma once

#include <string>
#include <vector>

#include "platform/network.hpp"

namespace reprise::cli {

/// This machine's numeric address on `interface`, which is the name of an interface or a network in CIDR notation. IPv4
/// is preferred. Throws std::invalid_argument, with a list of the machine's addresses, if there is none.
std::string find_interface_address(const std::string& interface);

/// This machine's numeric address on its route to `host`. Throws std::exception if there is none.
std::string find_source_address(const std::string& host);

/// For nodes that cannot exchange addresses: replaces each host by the one of its addresses that is on `interface`.
/// Throws std::invalid_argument if a host has none.
void select_interface_addresses(const std::string& interface, std::vector<Address>& nodes, std::size_t own_index);

/// Whether other machines can reach this one over IPv6.
bool has_ipv6_address();

}  // namespace reprise::cli
