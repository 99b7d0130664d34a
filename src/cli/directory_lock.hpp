// The locks that keep two runs out of one directory.
//
// NFSv3 keeps the lock of a failed host until that reboots. So a holder also writes its host and process into the lock
// file, and renews the file's time. A lock that nobody renews is abandoned, and its file is replaced.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cli/run_options.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cli {

inline constexpr const char* lock_file_name = "reprise.lock";

using DirectoryLock = std::shared_ptr<const Descriptor>;

/// Creates `directory` and locks it until the result is destroyed. Throws if another process holds the lock.
/// The locks of different values of `node` do not conflict. The process exits if another one takes the lock over.
DirectoryLock lock_directory(const Path& directory, std::optional<NodeId> node = std::nullopt);
/// Keeps a run from locking `directory` until the result is destroyed, unless one has. Any number of processes may.
Descriptor exclude_runs(const Path& directory);
/// Whether a run has locked `directory`. Returns nothing on a file system without locks.
std::optional<bool> query_directory_lock(const Path& directory);
/// Whether a process has locked `directory` as `node`.
bool has_node_lock(const Path& directory, NodeId node);
/// Removes the abandoned locks of `directories`. Blocks for up to 30 s if one is locked from another host. With
/// `is_node`, it keeps the locks that name a node, since other nodes may be locking the same file.
void remove_abandoned_locks(const std::vector<Path>& directories, bool is_node = false);

}  // namespace reprise::cli
