#pragma once

#include <functional>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"

namespace reprise::cluster {

/// Tells the nodes of `notice` of the end of their command, once they are reachable. They could not tell it from a
/// reboot of the other machines. Returns when none of them is left, after the rejoin timeout, or once `is_obsolete`.
void notify_silent_nodes(Platform& platform, const AgentConfig& config, const EndNotice& notice,
                         const std::function<bool()>& is_obsolete);

}  // namespace reprise::cluster
