#include "cluster/member_state.hpp"

namespace reprise::cluster {

std::vector<MemberState> list_member_states(const AgentConfig& config, const std::vector<Member>& active_nodes,
                                            const EpochState& state) {
  using enum MemberState;
  const RunHistory& history = state.history;
  std::vector<MemberState> states(count_nodes(config, history.membership), absent);
  for (const NodeId node : history.membership.non_voters) states.at(node) = removed;
  for (const Member& member : active_nodes) states.at(member.node) = history.is_leaving(member) ? handing_over : active;
  for (const Member& member : state.spares) {
    if (history.is_leaving(member)) {
      states.at(member.node) = history.departures.at(member.node).is_released ? released : providing_copies;
    } else {
      states.at(member.node) = history.is_excluded(member.node) ? excluded : spare;
    }
  }
  return states;
}

}  // namespace reprise::cluster
