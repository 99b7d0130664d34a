#pragma once

#include <functional>
#include <map>
#include <span>

#include "files/output_change.hpp"
#include "output/output_record.hpp"
#include "platform/disk.hpp"

namespace reprise::cli {

/// An output file, or a file of a store.
struct CollectedFile {
  std::string first_path;                 ///< Which its launch has named.
  std::uint64_t position = 0;             ///< Of its task.
  std::uint64_t checkpoint_position = 0;  ///< Of the last collection that has had it.
  std::string stamp;                      ///< Its inode, mode, size and time, which show a change by the user.
  bool is_restored_once = false;          ///< It is not restored again, although it still has copies.
  std::uint64_t pack_epoch = 0;           ///< Tells the versions of two branches apart. It is 0 for an empty file.
};

/// The files of `--output-location local` that `reprise collect` has restored on this machine, so that a later
/// collection can follow what the program has done to them since.
class CollectedFiles {
 public:
  /// `checkpoint_position` is that of this collection. The list of another run than `run_id` is ignored.
  CollectedFiles(const Path& run_directory, std::string run_id, std::uint64_t checkpoint_position);

  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  /// Whether an earlier collection has added this version of `record.path` with `is_restored_once`.
  [[nodiscard]] bool is_restored_once(const storage::OutputRecord& record) const;
  /// Whether `path` has a file or a store from `min_time` or later, in nanoseconds, that no collection has left there.
  [[nodiscard]] bool has_other_file(const Path& path, std::int64_t min_time) const;
  /// Applies the final `changes` of the program to the unchanged files that are not among the `restored_files` of this
  /// collection. A file that loses a name is kept in `backup_directory`.
  void apply_changes(std::span<const files::OutputChange> changes,
                     std::span<const storage::OutputRecord> restored_files, const Path& backup_directory);
  /// `record.path` holds the file or store that a launch has written to `first_path`.
  void add_output(const storage::OutputRecord& record, const Path& first_path, bool is_restored_once);
  /// The epoch up to which this machine has collected all records of the histories, or 0.
  [[nodiscard]] std::uint64_t get_history_epoch() const { return history_epoch_; }
  void set_history_epoch(std::uint64_t epoch) { history_epoch_ = epoch; }
  void save_list() const;

 private:
  using Files = std::map<std::string, CollectedFile>;  ///< By absolute path without symbolic links.

  /// Calls `visit` with each unchanged file that is the source of one of `changes`.
  void visit_sources(std::span<const files::OutputChange> changes,
                     const std::function<void(const files::OutputChange&, const std::string& path)>& visit) const;

  Disk& disk_ = get_system_disk();
  Path list_path_;
  std::string run_id_;
  std::uint64_t checkpoint_position_;
  Files files_;
  std::uint64_t history_epoch_ = 0;
};

}  // namespace reprise::cli
