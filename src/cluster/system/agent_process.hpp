#pragma once

#include <functional>

#include "cluster/events.hpp"
#include "cluster/process_config.hpp"

namespace reprise::cluster {

/// Begins Host::delete_earlier_run(), and returns the directories that are left to remove.
using RunDeleter = std::function<std::vector<Path>(const AgentConfig& agent, const RunHistory& run, bool is_first)>;

/// Runs this process as an agent with real child processes, and exits with the run's status. SIGTERM requests a stop.
/// SIGINT ends the agent at once, and so does the end of standard input if it has a launcher. `deliver_event` is called
/// on one background thread and may block. `get_exit_status` is called after the last event. Call this before starting
/// any thread.
[[noreturn]] void run_agent_process(const ProcessConfig& config, const std::function<void(const Event&)>& deliver_event,
                                    const std::function<int(const Outcome&)>& get_exit_status,
                                    const RunDeleter& delete_earlier_run);

/// Raises the soft limit on open files to the hard limit.
void raise_descriptor_limit();

}  // namespace reprise::cluster
