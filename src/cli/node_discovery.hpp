// How `reprise node` learns its index, the other nodes and the secret from srun or mpirun.
#pragma once

#include "cli/commands.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cli {

inline constexpr std::uint16_t default_port = 7400;

struct NodeLayout {
  NodeId index = 0;
  std::vector<Address> nodes;
  std::string secret;  ///< Empty unless the nodes have exchanged one.
  std::vector<Descriptor> port_reservations;
  std::string failure_domain{};  ///< This node's, from the host file.
};

/// Takes what `options` leaves open from PMIx, or else from the environment. Throws if neither has it.
NodeLayout discover_nodes(const NodeOptions& options);

}  // namespace reprise::cli
