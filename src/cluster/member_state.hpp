// What each node of a run is to an epoch. docs/recovery.md lists the transitions.
#pragma once

#include "cluster/messages.hpp"

namespace reprise::cluster {

enum class MemberState : std::uint8_t {
  active,
  spare,
  excluded,          ///< A spare that gets no rank. See RunHistory::is_excluded().
  handing_over,      ///< It is leaving, and still has a rank.
  providing_copies,  ///< It is leaving, and serves its copies as a spare until they are rebuilt.
  released,          ///< The run does not need its disk, so its agent exits.
  absent,            ///< It has a vote, but no agent in the epoch.
  removed            ///< It has neither.
};

/// Whether a node in this state takes new copies, and keeps its vote.
constexpr bool is_staying(MemberState state) { return state <= MemberState::excluded; }
/// Whether the next checkpoint may have copies on a node in this state.
constexpr bool is_copy_holder(MemberState state) { return state <= MemberState::handing_over; }
constexpr bool is_in_epoch(MemberState state) { return state <= MemberState::released; }

/// By node id. `active_nodes` and `state` are those of one epoch.
std::vector<MemberState> list_member_states(const AgentConfig& config, const std::vector<Member>& active_nodes,
                                            const EpochState& state);

}  // namespace reprise::cluster
