// A new writer cannot tell the last writes of its predecessor from a user's edit, so it keeps what it replaces.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Keeps the real file `path` in the view's backup directory, if it is a regular file and not a prefix of the file
/// `replacement`. Throws Error if it cannot.
void back_up_file(const FileView& view, const std::string& path, const std::string& replacement = {});
/// The same for all files below a directory.
void back_up_tree(const FileView& view, const std::string& path, const std::string& replacement = {});

/// Moves the files that an earlier writer has left on this machine to the backup directory, if the writer of
/// `final_epoch` has completed them on another one.
void back_up_abandoned_files(FileView& view, std::uint64_t final_epoch);

/// Removes the backups with whose content the real files now start. Returns a message about the others, or an empty
/// text.
std::string prune_backups(const Path& backup_directory, const Path& working_directory);

}  // namespace reprise::files
