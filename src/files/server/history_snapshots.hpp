#pragma once

#include <span>
#include <vector>

#include "files/server/epoch_tree.hpp"
#include "files/server/file_state.hpp"
#include "platform/disk.hpp"

namespace reprise::files {

class FileView;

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
  /// Precedes a change of the store at `path` by the program at `position`. Throws Error.
  void add_snapshot(const std::string& path, std::uint64_t position);
  /// The writer has begun a checkpoint at `position`.
  void add_checkpoint(std::uint64_t position) { checkpoint_position_ = position; }
  /// Returns the snapshots of the changes that follow `checkpoint`, earliest first.
  [[nodiscard]] std::vector<Snapshot> list_later_snapshots(CheckpointKey checkpoint) const;
  /// Gives the path of `snapshot` its store back. Returns false if the real store has merely been changed, in which
  /// case the later records of that one stay.
  bool restore_snapshot(const Snapshot& snapshot);
  /// Removes the real store at `path`, which a later part of the program has written.
  void remove_store(const std::string& path);
  /// Removes the snapshots that none of `kept_checkpoints`, nor a later one than the first of them, needs.
  void release_snapshots(std::span<const CheckpointKey> kept_checkpoints);

 private:
  [[nodiscard]] std::vector<Snapshot> list_snapshots() const;
  [[nodiscard]] Path get_snapshot_directory(const std::string& path, CheckpointKey change) const;
  void write_snapshot(const std::string& path, CheckpointKey change);
  /// Returns a hidden empty directory beside `path`.
  [[nodiscard]] Path create_scratch_directory(const std::string& path) const;

  FileView& view_;
  std::uint64_t checkpoint_position_ = 0;
  std::map<std::string, std::vector<std::uint64_t>> positions_;  ///< Of this process's last two snapshots, by path.
};

}  // namespace reprise::files
