// What the agents do with the racks or zones of the nodes. checkpoint/replica_placement.hpp places the copies.
#pragma once

#include <span>
#include <string_view>

#include "cluster/agent_config.hpp"
#include "cluster/events.hpp"

namespace reprise::cluster {

/// Returns the last switch of SLURM_TOPOLOGY_ADDR, whose components SLURM_TOPOLOGY_ADDR_PATTERN names, or an empty
/// string.
std::string parse_leaf_switch(std::string_view address, std::string_view pattern);

/// Sets the `domain` and `required_domain_count` of `peers`, if `domains` has several names. The nodes without a label
/// then count as one domain, and the run has `unlabeled_count` of them.
void set_failure_domains(const FailureDomains& domains, std::span<StoragePeer> peers, std::size_t unlabeled_count = 0);

/// Orders `candidates` for vacant ranks, so that each is in the domain with the fewest active nodes at its turn. Those
/// in the domain of `lost_node` come last, since they may be lost too.
void order_by_domain_load(const FailureDomains& domains, const std::vector<Member>& active_nodes,
                          std::vector<Member>& candidates, std::optional<NodeId> lost_node = std::nullopt);

/// The losses that leave a quorum of `live_nodes`, and a copy of each file that has been placed on them.
SurvivableLosses find_survivable_losses(const AgentConfig& config, const VoterSet& voters,
                                        std::span<const StoragePeer> live_nodes);
/// Removes the losses that would take all of `fit_nodes`, the live ones on which the program can run.
void limit_to_fit_nodes(std::span<const StoragePeer> fit_nodes, SurvivableLosses& losses);

}  // namespace reprise::cluster
