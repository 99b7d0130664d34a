// Starts every process of a run with the same code, variants of the math functions and OpenMP settings.
#pragma once

#include <functional>

#include "cluster/system/child_process.hpp"

namespace reprise::cluster {

/// Returns the arguments, the executable and the environment for `command`, and sets `config.pin_directory`. `log`
/// receives a message if pinned code replaces changed files.
ChildProcess::Options prepare_program_command(const AgentConfig& agent, const std::vector<std::string>& command,
                                              ProgramConfig& config, const std::function<void(std::string)>& log);

/// Call once the run has ended on all nodes.
void remove_pinned_code(const AgentConfig& agent);

}  // namespace reprise::cluster
