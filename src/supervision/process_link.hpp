#pragma once

#include "supervision/agent_link.hpp"

namespace reprise {

/// Returns the context that the agent of this process gives it. Call it once, if `agent_link_variable` is set.
NodeContext join_run(const std::string& socket_name);

/// The descriptor for lines of ProgramMessage, or -1 before join_run(). Async-signal-safe.
int get_link_descriptor();

}  // namespace reprise
