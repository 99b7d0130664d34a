// The layout of a run directory. docs/running.md lists its files.
#pragma once

#include <array>
#include <ctime>
#include <string>
#include <vector>

#include "checkpoint/storage.hpp"
#include "cli/directory_lock.hpp"
#include "cli/run_options.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cli {

/// Holds files of an overwritten run until they are deleted.
inline constexpr const char* trash_directory_name = ".reprise-deleted";
/// At the top of the run directory. Under `reprise node`, they are left over from an earlier command.
inline constexpr std::array launcher_file_names{"status.json", "reprise.log", "reprise.log.old", "printed-lines",
                                                "unread-output"};

/// The entries that a run creates in its run directory, apart from a shared checkpoint directory's and the lock file.
std::vector<Path> list_run_files(const Path& run_directory);
Path get_node_directory(const Path& run_directory, NodeId id);
/// The user may have a directory called `node-N` too.
bool is_node_directory(const Path& directory);
/// The nodes that have a directory, in ascending order.
std::vector<NodeId> list_node_directories(const Path& run_directory);
/// The directories that node `id` serves besides its own: those that no node of the run has, and after `--resume` any
/// that its host may have had under another index.
std::vector<std::string> list_extra_directories(const Path& run_directory, NodeId id, std::size_t node_count,
                                                bool may_have_moved);
/// The hosts by index, as the last launcher that started the program has recorded them.
std::vector<std::string> read_recorded_hosts(const Path& status_directory);
/// Removes the temporary directories that a run which has ended may have left beside its output files.
void remove_temporary_outputs(const Path& run_directory);
/// Document `name` of the node with rank `node_index`.
Path get_diagnostics_path(const Path& run_directory, const std::string& name, std::uint32_t node_index);

/// Whether a run with this `state` in its status.json has ended.
bool is_final_state(std::string_view state);
/// On a file system without locks, true only if `should_read_status` is set and status.json shows an active run.
bool is_directory_locked(const Path& directory, bool should_read_status = true);
/// Throws if a node in `run_directory` is running. `should_wait`: agents that have lost their launcher get time to
/// exit.
void check_node_locks(const Path& run_directory, bool should_wait);
/// Gives `directory` copies of its own of the files that a run changes in place, if `cp -al` has linked them.
void separate_hard_links(const Path& directory);

/// Refuses a command that has neither `--resume` nor `--overwrite`.
[[noreturn]] void throw_earlier_run_error(const Path& directory);
/// Checks the directories of a launcher's run, and returns their locks. Chooses a new run directory if `options` names
/// none. Throws if they hold anything that the options do not allow. `is_complete`: no other host has node directories.
std::vector<DirectoryLock> prepare_run_directory(RunOptions& options, bool is_complete);
/// The same for `reprise node`.
std::vector<DirectoryLock> prepare_node_directory(const RunOptions& options, NodeId id);

/// For the names of run directories and the lines of their logs.
std::tm get_local_time();

/// Replaces `path` atomically, but not durably.
void replace_file(const Path& path, std::string_view content);

}  // namespace reprise::cli
