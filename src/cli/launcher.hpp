#pragma once

#include <functional>

#include "cli/run_recorder.hpp"
#include "cluster/system/child_process.hpp"

namespace reprise::cli {

/// How a launcher starts its agents.
struct AgentStarter {
  std::size_t agent_count = 0;
  /// A command that runs `reprise agent` for node `id` with its standard input and output connected to the launcher.
  std::function<std::vector<std::string>(NodeId id)> create_command;
  std::function<cluster::ProcessConfig(NodeId id)> create_config;
};

/// Starts all agents, restarts those that die, records their events, and returns the run's exit status once no process
/// is left. SIGTERM is forwarded. SIGINT ends the run at once.
int supervise_agents(const AgentStarter& starter, RunRecorder& recorder);

/// Blocks the signals in this thread, and returns a non-blocking signalfd for them.
Descriptor block_signals(std::initializer_list<int> signal_numbers);

/// Returns 256 random bits as hexadecimal text.
std::string generate_secret();

/// The body of `reprise agent`: reads a ProcessConfig from standard input, and writes events to standard output.
[[noreturn]] void run_launched_agent();

}  // namespace reprise::cli
