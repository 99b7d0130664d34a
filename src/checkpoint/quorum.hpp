// Which sets of nodes may form an epoch, commit a checkpoint or confirm that their epoch is the newest.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <tuple>
#include <vector>

namespace reprise {

/// Identifies an agent and its directory in every epoch, unlike a node index.
using NodeId = std::uint32_t;

struct VoterSet {
  std::vector<NodeId> ids;  ///< Ascending.

  /// Any two majorities have a voter in common: more than half of `ids`, or exactly half with the first one.
  [[nodiscard]] bool is_majority(std::size_t voter_count, bool has_first_voter) const {
    return 2 * voter_count + (has_first_voter ? 1 : 0) > ids.size();
  }
  static auto get_fields(auto& self) { return std::tie(self.ids); }
};

/// Requires a majority of each voter set. There are two while the membership changes, and otherwise one.
struct Quorum {
  std::vector<VoterSet> voter_sets;

  template <class Predicate>
  [[nodiscard]] bool is_reached(const Predicate& is_present) const {
    return !voter_sets.empty() && std::ranges::all_of(voter_sets, [&](const VoterSet& voters) {
      return !voters.ids.empty() &&
             voters.is_majority(std::ranges::count_if(voters.ids, is_present), is_present(voters.ids.front()));
    });
  }
  [[nodiscard]] bool is_reached_by(const std::set<NodeId>& nodes) const {
    return is_reached([&](NodeId node) { return nodes.contains(node); });
  }
  /// The members of any voter set.
  [[nodiscard]] std::set<NodeId> list_voters() const {
    std::set<NodeId> ids;
    for (const VoterSet& voters : voter_sets) ids.insert(voters.ids.begin(), voters.ids.end());
    return ids;
  }
  static auto get_fields(auto& self) { return std::tie(self.voter_sets); }
};

}  // namespace reprise
