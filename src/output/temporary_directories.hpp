#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "platform/platform.hpp"

namespace reprise::output {

/// The private directories, one for each epoch, that a run creates beside its output files. A file is staged in an
/// entry of such a directory, and published by renaming it out of there. The node's directory lists them all, so that
/// they can be removed after a crash. Thread-safe.
class TemporaryDirectories {
 public:
  /// `epoch_token` is equal on the nodes of an epoch, and tells it from the epochs of other runs with that `run_id`.
  /// `lineage_ids` identify the directories from before a resume on other nodes, which changes `run_id`. The last one
  /// names this epoch's, and is not among those of a copy of the run.
  TemporaryDirectories(Platform& platform, const Path& node_directory, const std::string& run_id, std::uint64_t epoch,
                       std::uint64_t epoch_token, const std::vector<std::string>& lineage_ids);

  /// This epoch's temporary directory in `directory`.
  [[nodiscard]] Path get_path(const Path& directory) const { return directory / format_name(epoch_token_); }
  /// The path at which the version of `target` at `position` is staged. `suffix` separates the parts of several nodes.
  [[nodiscard]] Path get_staging_path(const Path& target, std::uint64_t position, const std::string& suffix = "") const;
  /// Creates the directory `entry` in a temporary directory, and its missing ancestors.
  void create_entry(const Path& entry);
  /// Removes `entry`, and its temporary directory if that is then empty.
  void remove_entry(const Path& entry);
  /// Creates an empty directory with a new name in `directory`, and returns it.
  Path create_probe(const Path& directory);
  /// Returns the temporary directories of older epochs in `directory`.
  [[nodiscard]] std::vector<Path> list_older_directories(const Path& directory) const;
  /// Makes the list durable, and bounds its length.
  void sync_list();

 private:
  [[nodiscard]] std::string format_name(const std::string& token) const;
  void add_to_list(const Path& path);

  Platform& platform_;
  Disk& disk_;
  Path list_directory_;
  std::string name_prefix_;
  std::uint64_t epoch_;
  std::string epoch_token_;
  std::vector<std::string> lineage_hashes_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::set<Path> listed_paths_;
  std::vector<Path> unsynced_paths_;
};

/// Once this has returned true, nothing that was staged in `path` can be published.
bool remove_temporary_directory(Disk& disk, const Path& path);

/// Removes the temporary directories that `node_directory` lists for epochs before `end_epoch`, unless it has the list
/// from a run directory that it was copied from. Ignores failures.
void remove_listed_directories(Disk& disk, const Path& node_directory, std::uint64_t end_epoch = ~std::uint64_t{0});

}  // namespace reprise::output
