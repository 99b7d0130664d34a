// The background process that runs notify_absent_nodes() after an agent has exited.
#pragma once

#include "cluster/messages.hpp"
#include "cluster/process_config.hpp"

namespace reprise::cluster {

/// The argument with which `reprise` calls run_end_notifier().
inline constexpr const char* end_notifier_command = "notify-end";

/// Returns once that process has left this one's session, and holds none of its files.
void start_end_notifier(const ProcessConfig& config, const EndNotice& notice);

/// Reads what start_end_notifier() writes to its standard input. Returns the exit status.
int run_end_notifier();

}  // namespace reprise::cluster
