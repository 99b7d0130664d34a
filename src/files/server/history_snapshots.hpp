#pragma once

#include <set>
#include <span>
#include <vector>

#include "files/server/epoch_tree.hpp"
#include "files/server/file_state.hpp"
#include "platform/disk.hpp"

namespace reprise::files {

class FileView;

/// Whether a change of `changed_path` may leave no store at `path`.
inline bool ends_store(const std::string& path, const std::string& changed_path) {
  return changed_path == path || changed_path == path + "/.zgroup";
}

/// Undoes what the program has done to the real stores of append_fields after a checkpoint. Before the program changes
/// such a store, the writer links its files into the journal. Appends only add or replace files, so those links keep
/// their content. For rank 0 only.
class HistorySnapshots {
 public:
  struct Snapshot {
    std::string path;
    CheckpointKey change;  ///< The position and the epoch of the program's change.
    Path directory;
  };

  explicit HistorySnapshots(FileView& view) : view_(view) {}

  /// The journal's directory for histories.
  [[nodiscard]] Path get_directory() const;
  /// Precedes a change of `changed_path`, at or below the store at `path`, by the program at `position`. Throws Error.
  void add_snapshot(const std::string& path, const std::string& changed_path, std::uint64_t position);
  /// The writer has begun a checkpoint at `position`.
  void add_checkpoint(std::uint64_t position) { checkpoint_position_ = position; }
  /// Returns the snapshots of the changes that follow `checkpoint`, earliest first.
  [[nodiscard]] std::vector<Snapshot> list_later_snapshots(CheckpointKey checkpoint) const;
  /// Whether the path of `snapshot` has lost its store, although the program has only changed files in it.
  [[nodiscard]] bool is_moved_by_user(const Snapshot& snapshot) const;
  /// Throws Error if the path of `snapshot` has another run's history now.
  void check_real_store(const Snapshot& snapshot) const;
  /// Gives the path of `snapshot` its store back, and returns true. If the program has merely changed that store, this
  /// restores the entries that it has changed. The later records and the user's additions then stay.
  bool restore_snapshot(const Snapshot& snapshot);
  /// Removes the real store at `path`, which a later part of the program has written.
  void remove_store(const std::string& path);
  /// Removes the snapshots that none of `kept_checkpoints`, nor a later one than the first of them, needs.
  void release_snapshots(std::span<const CheckpointKey> kept_checkpoints);
  /// Returns a hidden empty directory beside `path`.
  [[nodiscard]] Path create_scratch_directory(const std::string& path) const;

 private:
  [[nodiscard]] std::vector<Snapshot> list_snapshots() const;
  [[nodiscard]] Path get_snapshot_directory(const std::string& path, CheckpointKey change) const;
  void write_snapshot(const std::string& path, CheckpointKey change);
  /// It has an entry for each name in the store at `path` at or below which the program has ever made a change.
  [[nodiscard]] Path get_change_directory(const std::string& path) const;
  /// It has the highest position at which ends_store() has held for `path`.
  [[nodiscard]] Path get_end_file(const std::string& path) const;
  [[nodiscard]] std::uint64_t read_end_position(const std::string& path) const;
  void restore_changed_entries(const Snapshot& snapshot, const Path& scratch_directory);
  /// Keeps the real `path` in replaced-outputs/ if it comes from an earlier command.
  void back_up_result(const std::string& path);

  FileView& view_;
  std::uint64_t checkpoint_position_ = 0;
  std::set<Path> change_entries_;                                ///< Those that this process has created.
  std::map<std::string, std::vector<std::uint64_t>> positions_;  ///< Of this process's last two snapshots, by path.
};

}  // namespace reprise::files
