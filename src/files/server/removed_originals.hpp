// On separate disks, a program that clears a directory may find none on rank 0's machine, and the files of a previous
// job on another. If that machine gets rank 0, its fast-forward repeats the answers of the checkpoint and removes
// nothing. Its journal therefore notes what the program removed when it first ran there.
#pragma once

#include "files/server/file_storage.hpp"
#include "files/server/file_view.hpp"

namespace reprise::files {

/// The program removes `file` from its view at `position`.
void note_removed_original(FileView& view, const FileState& file, std::uint64_t position);
/// For rank 0, after its fast-forward. Removes the noted files that the checkpoint records as absent, with backups.
void remove_noted_originals(FileView& view, RealFiles& real_files);

}  // namespace reprise::files
