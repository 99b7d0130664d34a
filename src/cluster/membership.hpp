// The nodes of a run, and which of them vote. docs/recovery.md describes how that changes.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/agent_config.hpp"

namespace reprise::cluster {

/// The difference from the command's host list, so the default value is the membership with which a run starts.
///
/// The voters change by joint consensus: one version requires majorities of both the previous and the next voters, and
/// the version after it only of the next ones. A coordinator issues a version once a quorum has saved the preceding one
/// in its own epoch. So a quorum of the newest membership among its states has seen every committed change.
struct Membership {
  std::uint64_t epoch = 0;             ///< The last one that has used it. Memberships are ordered by (epoch, version).
  std::uint64_t version = 0;           ///< Counts the changes.
  std::uint64_t host_list_hash = 0;    ///< The hash_host_list() that gives the ids their meaning.
  std::vector<Address> added_nodes{};  ///< Their ids follow those of the host list.
  std::set<NodeId> non_voters{};       ///< Removed nodes, and added ones that have not saved a commit record yet.
  std::optional<std::set<NodeId>> previous_non_voters{};  ///< Set while the voters change.
};

bool is_newer_membership(const Membership& membership, const Membership& other);
/// Replaces `membership` with `candidate` if that is newer.
void keep_newer(Membership& membership, const Membership& candidate);

/// A launcher chooses the ports and starts the added nodes, so each of its commands has a list of its own.
std::uint64_t hash_host_list(const AgentConfig& config);
/// Whether `membership` has changes whose ids may mean other machines under the host list of `config`.
bool has_other_host_list(const AgentConfig& config, const Membership& membership);

/// The number of node ids, which includes those of removed nodes.
inline std::size_t count_nodes(const AgentConfig& config, const Membership& membership) {
  return config.nodes.size() + membership.added_nodes.size();
}
Quorum create_quorum(const AgentConfig& config, const Membership& membership);

}  // namespace reprise::cluster
