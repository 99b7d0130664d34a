#include "cluster/membership.hpp"

#include <xxhash.h>

namespace reprise::cluster {

bool is_newer_membership(const Membership& membership, const Membership& other) {
  return std::pair(membership.epoch, membership.version) > std::pair(other.epoch, other.version);
}

void keep_newer(Membership& membership, const Membership& candidate) {
  if (is_newer_membership(candidate, membership)) membership = candidate;
}

std::uint64_t hash_host_list(const AgentConfig& config) {
  std::string text = config.command_id;
  for (const Address& address : config.nodes) text += ' ' + format_address(address);
  return XXH3_64bits(text.data(), text.size());
}

bool has_other_host_list(const AgentConfig& config, const Membership& membership) {
  return membership.version != 0 && membership.host_list_hash != hash_host_list(config);
}

Quorum create_quorum(const AgentConfig& config, const Membership& membership) {
  Quorum quorum;
  const auto add_voter_set = [&](const std::set<NodeId>& non_voters) {
    VoterSet& voters = quorum.voter_sets.emplace_back();
    for (NodeId node = 0; node < count_nodes(config, membership); ++node) {
      if (!non_voters.contains(node)) voters.ids.push_back(node);
    }
  };
  add_voter_set(membership.non_voters);
  if (membership.previous_non_voters) add_voter_set(*membership.previous_non_voters);
  return quorum;
}

}  // namespace reprise::cluster
