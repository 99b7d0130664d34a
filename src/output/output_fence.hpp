#pragma once

#include <deque>
#include <set>

#include "checkpoint/replicated_store.hpp"
#include "output/output_context.hpp"

namespace reprise::output {

/// Keeps a paused publisher of an older epoch from replacing a newer file on a shared file system.
///
/// A publisher renames files only out of a temporary directory that existed before a quorum confirmed its epoch. A
/// newer epoch has its own confirmed, and then removes such directories. Two quorums have a node in common, so it finds
/// them all. One confirmation thus covers any number of files. Any node may create the directory again, so a marker in
/// it shows that it is the confirmed one. See journal/output-publishing.md.
class OutputFence {
 public:
  explicit OutputFence(OutputContext& context) : context_(context) {}

  /// After this call, no older epoch can rename a file into `directory`.
  void exclude_older_epochs(storage::ReplicatedStore& store, const Path& directory);
  /// Returns once the files that are staged now may be renamed into `directory`.
  void confirm_directory(storage::ReplicatedStore& store, const Path& directory);
  /// Removes all markers but the `kept_count` newest, and the temporary directories that hold nothing else.
  void remove_markers(std::size_t kept_count);

 private:
  OutputContext& context_;
  bool is_epoch_confirmed_ = false;
  std::set<Path> exclusive_directories_;
  std::deque<Path> markers_;  ///< The confirmed ones, oldest first.
};

/// Repeats `operation` on the output `path` while a disk is full, and reports its other failures as Error.
void retry_while_full(storage::ReplicatedStore& store, const std::string& path, const std::function<void()>& operation);

/// Removes the temporary directories of older epochs from `directory`, and makes `directory` itself durable.
void remove_older_directories(OutputContext& context, storage::ReplicatedStore& store, const Path& directory);

}  // namespace reprise::output
