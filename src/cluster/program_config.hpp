#pragma once

#include "cluster/node.hpp"

namespace reprise::cluster {

/// Without a `rank`, the program is a follower.
ProgramConfig create_program_config(const Node& node, const std::vector<Member>& active_nodes, const EpochState& state,
                                    std::optional<std::uint32_t> rank);

}  // namespace reprise::cluster
