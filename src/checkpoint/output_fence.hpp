#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "checkpoint/replicated_store.hpp"

namespace reprise::storage {

/// Keeps a paused publisher of an older epoch from replacing a newer file on a shared file system.
///
/// A publisher renames files only out of a temporary directory that existed before a quorum confirmed its epoch. A
/// newer epoch has its own confirmed, and then removes such directories. Two quorums have a node in common, so it finds
/// them all. One confirmation thus covers any number of files. See journal/output-publishing.md.
class OutputFence {
 public:
  /// `store` and `options` must outlive this object.
  OutputFence(Disk& disk, ReplicatedStore& store, const StorageClientOptions& options)
      : disk_(disk), store_(store), options_(options) {}
  OutputFence(const OutputFence&) = delete;
  OutputFence& operator=(const OutputFence&) = delete;
  ~OutputFence() { remove_all_directories(); }

  /// After this call, no older epoch can rename a file into `directory`.
  void exclude_older_epochs(const Path& directory);
  /// Creates `directory` if it is missing. Returns the path from which a file may be renamed into it.
  Path prepare_temporary_path(const Path& directory);
  /// Removes the temporary directories that have not been used since the previous call.
  void remove_unused_directories();
  void remove_all_directories();

 private:
  [[nodiscard]] std::string format_temporary_name(std::uint64_t epoch) const;

  Disk& disk_;
  ReplicatedStore& store_;
  const StorageClientOptions& options_;
  bool is_epoch_confirmed_ = false;
  std::set<Path> exclusive_directories_;
  std::map<Path, bool> temporary_directories_;  ///< Whether each has been used recently.
};

}  // namespace reprise::storage
