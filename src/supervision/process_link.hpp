#pragma once

#include "supervision/agent_link.hpp"

namespace reprise {

/// Returns the context that the agent of this process gives it. Call it once, if `agent_link_variable` is set.
NodeContext join_run();

}  // namespace reprise
