#pragma once

#include <functional>
#include <memory>

#include "cluster/host.hpp"
#include "cluster/system/child_process.hpp"
#include "cluster/system/program_files.hpp"

namespace reprise::cluster {

/// Starts `options.arguments` as a child process, whose standard output and standard error are also appended to
/// `log_path`. `wake` is called from a background thread when an event is available.
std::unique_ptr<Program> start_system_program(ChildProcess::Options options, const ProgramConfig& config, Path log_path,
                                              std::unique_ptr<ProgramFiles> files, std::function<void()> wake);

}  // namespace reprise::cluster
