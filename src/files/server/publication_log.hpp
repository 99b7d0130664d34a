// Tells a directory that a backup has copied too early from one whose outputs the user has removed: a removal sets the
// modification time of the directory, so only such a copy is older than an output that it lacks. A copy without times
// does not show that, so it must have every output with its content.
#pragma once

#include <functional>
#include <optional>

#include "files/server/path_notes.hpp"
#include "files/server/version_journal.hpp"

namespace reprise::files {

/// For rank 0. Records in the journal when outputs and their directories have appeared.
class PublicationLog {
 public:
  using ListCheckpoints = std::function<std::vector<CheckpointKey>()>;

  /// The log keeps the first and the last record of each path, and the last one before each of `list_checkpoints()`.
  PublicationLog(VersionJournal& journal, PathNotes& path_notes, std::string working_directory,
                 ListCheckpoints list_checkpoints)
      : journal_(journal),
        path_notes_(path_notes),
        working_directory_(std::move(working_directory)),
        list_checkpoints_(std::move(list_checkpoints)) {}

  /// The output at `staging_path`, of the task at `task.position`, is about to get `path`. Throws std::system_error.
  /// A delivery from copies has no `hash`: a checkpoint may precede it, and a resume restores a file that differs.
  void add_output(const std::string& path, const std::string& staging_path, CheckpointKey task,
                  std::optional<std::uint64_t> hash);
  /// The run is about to remove or change the output `path`. Throws std::system_error.
  void end_output(const std::string& path);

 private:
  void append_records(const std::string& bytes);

  VersionJournal& journal_;
  PathNotes& path_notes_;
  const std::string working_directory_;
  const ListCheckpoints list_checkpoints_;
  std::string previous_path_;  ///< The directories above it have records.
  std::string ended_path_;     ///< Of the last record, if that is from end_output().
  /// Of the file. Another size shows that a write was torn, or that another process has had rank 0.
  std::uint64_t expected_size_ = 0;
  std::uint64_t compacted_size_ = 0;
};

/// For a machine that has lost rank 0. Its directories lack outputs without being a copy.
void remove_publication_log(const VersionJournal& journal);

/// Returns an output of `checkpoint`, or a directory with one, that is missing or has an earlier version because the
/// directory above it is a copy from before its publication, or one without times.
std::optional<std::string> find_omitted_output(const VersionJournal& journal, const std::string& working_directory,
                                               CheckpointKey checkpoint);

/// Returns an output that exists on this machine, and whose last version is from a task that `is_selected`.
std::optional<std::string> find_present_output(const VersionJournal& journal, const std::string& working_directory,
                                               const std::function<bool(CheckpointKey)>& is_selected);

}  // namespace reprise::files
