#pragma once

#include "files/server/file_storage.hpp"

namespace reprise::files {

/// For the writer, after the run has succeeded. Moves the temporary files and directories of `repeated_epochs` to the
/// backups. An entry is temporary if the program has not used its name again, and has instead created and removed a new
/// name, at the same position and in the same directory.
void remove_abandoned_names(FileView& view, RealFiles& real_files, const std::vector<std::uint64_t>& repeated_epochs);

/// The positions at which earlier epochs have created such entries. The view must keep its own names of those.
std::set<std::uint64_t> list_abandoned_positions(const FileView& view);

}  // namespace reprise::files
