#pragma once

#include <functional>
#include <memory>

#include "cluster/host.hpp"

namespace reprise::cluster {

/// Starts `command` as a child process. `wake` is called from a background thread when an event is available.
std::unique_ptr<Program> start_system_program(const std::vector<std::string>& command, const ProgramConfig& config,
                                              std::function<void()> wake);

}  // namespace reprise::cluster
