#pragma once

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"

namespace reprise::cluster {

/// Removes the temporary directories of a run that has ended. After a confirmed success, also removes the copies of the
/// output files, unless `reprise collect` needs them. Ignores failures.
void clean_up_outputs(Disk& disk, const AgentConfig& config, const Outcome& outcome);

}  // namespace reprise::cluster
