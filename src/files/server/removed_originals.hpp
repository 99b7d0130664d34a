// On separate disks, a program that clears a directory may find none on rank 0's machine, and the files of a previous
// job on another. If that machine gets rank 0, its fast-forward repeats the answers of the checkpoint and removes
// nothing. Its journal therefore notes what the program removed when it first ran there. A spare first runs it
// with those answers, so one of its followers is a trial: it sees the files, and a new process replaces it.
#pragma once

#include "files/server/file_storage.hpp"
#include "files/server/file_view.hpp"

namespace reprise::files {

/// A fast-forward uses the existing `path`, which its checkpoint records as absent. Returns whether it may see the
/// file, which makes the process a trial. That holds for one process of a machine.
bool add_trial_path(FileView& view, const std::string& path, const Access& access);
/// The reason for the restart of a trial.
std::string describe_trial(const FileView& view);
/// Throws RestartError if the process is a trial, and `operation` follows its first fast-forward.
void check_trial(const FileView& view, Operation operation);
/// The program removes `file` from its view at `position`.
void note_removed_original(FileView& view, const FileState& file, std::uint64_t position);
/// For rank 0, after its fast-forward. Removes the noted files that the checkpoint records as absent, with backups.
void remove_noted_originals(FileView& view, RealFiles& real_files);

}  // namespace reprise::files
