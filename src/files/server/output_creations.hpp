// Tells a directory that a backup has copied too early from one whose outputs the user has removed: a removal sets the
// modification time of the directory, so only such a copy is older than an output that it lacks.
#pragma once

#include <optional>

#include "files/server/version_journal.hpp"

namespace reprise::files {

/// Records in `journal` that the task at `task.position` is about to create `path`, from the file at `staging_path`.
/// Each directory keeps its last creation, and its last one before `checkpoint_position`.
void record_output_creation(VersionJournal& journal, const std::string& working_directory, const std::string& path,
                            const std::string& staging_path, CheckpointKey task, std::uint64_t checkpoint_position);

/// Returns an output of `checkpoint` that is missing because its directory is a copy from before its creation.
std::optional<std::string> find_omitted_output(const VersionJournal& journal, const std::string& working_directory,
                                               CheckpointKey checkpoint);

}  // namespace reprise::files
