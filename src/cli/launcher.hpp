#pragma once

#include <functional>

#include "cli/run_recorder.hpp"
#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {

/// A launcher's answer to each OutputLines event that it has printed. No checkpoint is committed before earlier output
/// is.
inline constexpr std::string_view output_acknowledgement = "printed\n";

/// Precedes a cluster::MembershipRequest in a launcher's line to an agent.
inline constexpr std::string_view request_line_prefix = "request ";

/// An agent that is being drained may exit before the launcher has read the status that releases it.
inline constexpr Duration drained_restart_delay = std::chrono::seconds(1);
/// The time that the other agents get to exit once the run has ended.
inline constexpr Duration exit_timeout = std::chrono::seconds(2);
/// An agent that ends after this time has not failed at its start.
inline constexpr Duration stable_lifetime = std::chrono::seconds(10);
/// The open files that a process needs besides those for each node.
inline constexpr std::size_t reserved_descriptor_count = 64;

inline Duration get_time() { return get_system_clock().get_time(); }

/// How a launcher starts its agents.
struct AgentStarter {
  std::size_t agent_count = 0;
  std::string command_id;
  /// A command that runs `reprise agent` for node `id` with its standard input and output connected to the launcher.
  std::function<std::vector<std::string>(NodeId id)> create_command;
  std::function<cluster::ProcessConfig(NodeId id)> create_config;
  std::function<Address(NodeId id)> get_address;  ///< Also for the ids that `reprise resize` adds.
};

/// Starts all agents, restarts those that die, records their events, and returns the run's exit status once no process
/// is left. SIGTERM is forwarded. SIGINT ends the run at once.
int supervise_agents(const AgentStarter& starter, RunRecorder& recorder);

/// Returns 256 random bits as hexadecimal text.
std::string generate_secret();

/// In an agent, blocks for the launcher's `output_acknowledgement` if `event` is OutputLines.
void wait_until_printed(const cluster::Event& event, LineReader& acknowledgements);

/// In an agent, passes an `output_acknowledgement` to the descriptor `acknowledgements`, and a line with a
/// cluster::MembershipRequest to the agent. Ignores other lines.
void handle_launcher_line(const std::string& line, int acknowledgements);

/// The body of `reprise agent`: reads a ProcessConfig from standard input, and writes events to standard output.
[[noreturn]] void run_launched_agent();

}  // namespace reprise::cli
