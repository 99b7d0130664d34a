#pragma once

#include <cstdint>
#include <vector>

#include "platform/descriptor.hpp"

namespace reprise::cli {

/// Returns the first of `ports_per_node` consecutive free ports. They are below the range of outgoing connections, and
/// no other run chooses them while `reservations` is open.
std::uint16_t reserve_ports(std::vector<Descriptor>& reservations);

}  // namespace reprise::cli
