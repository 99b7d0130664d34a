// Reprise 0.4 let a wrapper script continue after a stop, and counted its further lines as printed. It recorded only
// the count, but program.log has the text.
#pragma once

#include "cluster/agent_config.hpp"
#include "cluster/printed_lines.hpp"
#include "platform/disk.hpp"

namespace reprise::cli {

inline constexpr const char* missing_log_message =
    "Reprise 0.4 has stopped this run, and may have counted lines that its script printed after the stop. No host has "
    "its program.log, which shows them. Restore that log, or pass --resume-from with a name from `reprise "
    "checkpoints`, "
    "which prints all lines from that checkpoint on. `reprise export` writes its fields to a store";

/// Whether `command` is known to start the program without a script, so that nothing has printed after a stop.
bool is_direct_command(const std::vector<std::string>& command);

/// The active nodes by rank, if the status in `status_directory` is that of a stop at a checkpoint.
std::vector<NodeId> read_stopped_nodes(const Path& status_directory);
/// The last lines of the program.log of `node`.
std::deque<std::uint64_t> read_logged_line_hashes(const Path& run_directory, NodeId node);

/// The last lines of the coordinator's program.log, if the status in `status_directory` is that of a stop at a
/// checkpoint. Otherwise, or if `own_id` is another node, the result is empty. See cluster::align_logged_lines().
std::deque<std::uint64_t> read_stopped_line_hashes(const Path& status_directory, const Path& run_directory,
                                                   std::optional<NodeId> own_id = std::nullopt);

}  // namespace reprise::cli
