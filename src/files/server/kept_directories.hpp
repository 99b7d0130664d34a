// The access rights of the original directories that the program removes or renames. The journal keeps an empty
// directory with those rights, since the real path may get another directory before a recovery goes back.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// For the writer, before the real directory of the original `directory` goes.
void keep_directory_rights(FileView& view, const FileState& directory);

/// Gives the directory `destination` the rights that the original directory `path` had when a writer removed it, with
/// `added_mode`. Returns false if no writer has done so.
bool restore_directory_rights(FileView& view, const std::string& path, const std::string& destination,
                              mode_t added_mode = 0);

}  // namespace reprise::files
