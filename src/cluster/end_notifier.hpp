#pragma once

#include <functional>

#include "cluster/node.hpp"

namespace reprise::cluster {

/// Tells the absent nodes of `notice` of the end of their command, once they run an agent and are reachable. They could
/// not tell it from a reboot of the other machines. Returns when each has been reached and has then exited, after the
/// rejoin timeout, or once `is_obsolete`.
void notify_absent_nodes(Platform& platform, const AgentConfig& config, const EndNotice& notice,
                         const std::function<bool()>& is_obsolete);

/// Decides whether the repeated messages of notify_absent_nodes() end an agent.
class EndNoticeReceiver {
 public:
  explicit EndNoticeReceiver(const Node& node) : node_(node) {}

  /// Returns whether the agent must exit. `may_have_quorum`: it is in an epoch, or enough nodes for one may be present.
  bool handle_notice(const EndNotice& notice, bool may_have_quorum);

 private:
  const Node& node_;
  std::set<NodeId> senders_;
  std::optional<Duration> first_notice_time_;
};

}  // namespace reprise::cluster
