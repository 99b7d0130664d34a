// The access rights of a file or a directory are its group, its POSIX ACLs and its mode. No function follows a final
// symbolic link other than one in /proc/self/fd, and none fails: what the file system refuses is left out.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace reprise {

/// Returns the mode of an entry that a process with the umask `mask` creates in `directory` with `mode`. A default ACL
/// of `directory` replaces the umask.
mode_t compute_creation_mode(const std::string& directory, mode_t mode, mode_t mask);

/// Whether `directory` passes a group or an ACL on to its entries, as that of a project does.
bool is_shared_directory(const std::string& directory);

/// Gives `path` the access rights that it would have if a process with the umask `mask` had created it in `directory`
/// with `mode`.
void inherit_access_rights(const std::string& directory, const std::string& path, mode_t mode, mode_t mask);

/// Gives `destination` the access rights of `source`, with `mode` in place of its mode if that is set. If the group or
/// the ACL cannot be copied, the group of `destination` gets no permission that other users lack. If the file system of
/// `source` has no ACLs, `destination` keeps those that it has inherited. Does nothing unless both are regular files or
/// both are directories.
void copy_access_rights(const std::string& source, const std::string& destination, std::optional<mode_t> mode = {});

/// Copies the extended attributes other than POSIX ACLs to the writable `destination`, and for root also the owner.
void copy_extended_attributes(const std::string& source, const std::string& destination);

}  // namespace reprise
