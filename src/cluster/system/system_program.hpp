#pragma once

#include <functional>
#include <memory>

#include "cluster/host.hpp"
#include "cluster/system/child_process.hpp"
#include "output/setup_guard.hpp"

namespace reprise::cluster {

/// Starts `options.arguments` as a child process, whose standard output and standard error are also appended to
/// `log_path`. `wake` is called from a background thread when an event is available. If `guard` has a process name, it
/// is open before the program starts.
std::unique_ptr<Program> start_system_program(ChildProcess::Options options, const ProgramConfig& config, Path log_path,
                                              output::SetupGuard guard, std::function<void()> wake);

}  // namespace reprise::cluster
