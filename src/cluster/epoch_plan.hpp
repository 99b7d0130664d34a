#pragma once

#include <map>
#include <variant>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"

namespace reprise::cluster {

using Presences = std::map<NodeId, ProbeResponse>;

/// A message names at most this many missing nodes.
inline constexpr std::size_t max_listed_nodes = 8;

/// Whether `presences` may form an epoch after waiting `wait_time` for the other nodes. Unless the user has set a
/// start-up timeout, it must include the last acknowledged checkpoint even if one disk was rolled back or emptied.
bool can_form_epoch(const AgentConfig& config, const Presences& presences, Duration wait_time);

/// The node that knows most about the last epoch. `presences` must not be empty.
const ProbeResponse& find_latest_state(const AgentConfig& config, const Presences& presences);

struct EpochProposal {
  std::uint64_t epoch = 0;
  std::string claim_token;
  std::string run_id;
  StoreConfig store;
  std::optional<Checkpoint> stored_checkpoint;  ///< From the metadata store.
  Duration election_time{0};
};

/// Chooses the checkpoint and the roles of a new epoch from its members' promises, or else ends the run.
std::variant<EpochStart, Outcome> plan_epoch(const AgentConfig& config, const EpochProposal& proposal,
                                             const Presences& promises);

}  // namespace reprise::cluster
