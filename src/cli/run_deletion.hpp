// What --overwrite deletes. The caller holds the locks of the directories.
#pragma once

#include "cli/run_options.hpp"
#include "cluster/messages.hpp"

namespace reprise::cli {

/// Deletes the earlier run that a launcher sees in its directories, and adds it to `options.overwritten_run_ids`.
void delete_earlier_run(RunOptions& options);

/// An agent's part: see Host::delete_earlier_run(). Large files are only renamed, since the agent must not miss its
/// heartbeats. The caller removes the directories that this returns.
std::vector<Path> discard_earlier_run(const cluster::AgentConfig& agent, const cluster::RunHistory& run, bool is_first);

}  // namespace reprise::cli
