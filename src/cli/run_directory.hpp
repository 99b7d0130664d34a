// The layout of a run directory. docs/running.md lists its files.
#pragma once

#include <ctime>
#include <string>
#include <vector>

#include "checkpoint/storage.hpp"
#include "cli/run_options.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cli {

Path get_node_directory(const Path& run_directory, NodeId id);
/// The nodes that have a directory, in ascending order.
std::vector<NodeId> list_node_directories(const Path& run_directory);
/// Removes the temporary directories that a run which has ended may have left beside its output files.
void remove_temporary_outputs(const Path& run_directory);
/// Document `name` of the node with rank `node_index`.
Path get_diagnostics_path(const Path& run_directory, const std::string& name, std::uint32_t node_index);

/// Creates `directory` and locks it until the result is destroyed. Throws if another process holds the lock.
Descriptor lock_directory(const Path& directory);
/// Whether a run with this `state` in its status.json has ended.
bool is_final_state(std::string_view state);
/// On a file system without locks, true only if `should_read_status` is set and status.json shows an active run.
bool is_directory_locked(const Path& directory, bool should_read_status = true);
/// Deletes everything but the lock file, which NFS cannot delete while it is open.
void clear_locked_directory(const Path& directory);

/// Makes the directories of a launcher's run ready, and returns their locks. Chooses a new run directory if `options`
/// names none. Throws rather than overwrite anything that the options do not allow.
std::vector<Descriptor> prepare_run_directory(RunOptions& options);

/// For the names of run directories and the lines of their logs.
std::tm get_local_time();

/// Replaces `path` atomically, but not durably.
void replace_file(const Path& path, std::string_view content);

}  // namespace reprise::cli
