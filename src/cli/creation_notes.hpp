#pragma once

#include <mutex>

#include "cli/copy_sources.hpp"
#include "files/server/file_view.hpp"
#include "output/output_record.hpp"

namespace reprise::cli {

/// Notes in the journal of a node's machine what `reprise collect` creates there. The fast-forward of that node would
/// otherwise take it for original files. Thread-safe.
class CreationNotes {
 public:
  CreationNotes(const RunLocation& location, const std::string& run_id, const Path& working_directory);
  CreationNotes(const CreationNotes&) = delete;
  CreationNotes& operator=(const CreationNotes&) = delete;
  ~CreationNotes();

  /// Call this before the parents of `path` are created.
  void note_directories(const Path& path);
  /// See files::prepare_local_publication().
  void note_output(const Path& path, const Path& staging_path, std::uint64_t position);
  /// Gives `path` the modification time of `record` if it still has the one with which a node has published it.
  void set_output_time(const Path& path, const storage::OutputRecord& record);
  /// Whether the real `path` is an output that the run or an earlier collection has put on this machine, in a
  /// directory that it does not share.
  bool has_output(const Path& path);
  /// Whether `path` is a local output of a task before `position`, even if that has replaced a file of the user.
  [[nodiscard]] bool has_output_before(const Path& path, std::uint64_t position);
  /// Whether rank 0 has used this machine's journal, and so its working directory, in `epoch` or later.
  [[nodiscard]] bool has_writer_since(std::uint64_t epoch) const {
    return has_journal_ && view_.get_journal().read_last_epoch() >= epoch;
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<files::Counters> counters_ = std::make_unique<files::Counters>();
  files::FileView view_;
  const bool has_journal_ = view_.get_journal().is_of_working_directory();
};

}  // namespace reprise::cli
