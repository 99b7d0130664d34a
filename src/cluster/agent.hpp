#pragma once

#include "cluster/host.hpp"
#include "platform/platform.hpp"

namespace reprise::cluster {

/// Supervises one node until the run ends, and returns the outcome. If only this agent is terminated, it returns an
/// outcome with `is_stopped` that it has not emitted. Throws if a port cannot be bound.
Outcome run_agent(Platform& platform, const AgentConfig& config, Host& host);

}  // namespace reprise::cluster
