#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "checkpoint/storage.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::output {

/// Finds out whether the nodes see the same file system: this node creates a directory with a random name, and asks
/// other machines and node 0 whether it exists. In doubt the answer is no, which is always safe. Thread-safe.
class SharingDetector {
 public:
  /// `options` and `directories` must outlive this object.
  SharingDetector(Platform& platform, const StorageClientOptions& options, TemporaryDirectories& directories)
      : platform_(platform), options_(options), directories_(directories), monitor_(platform.create_monitor()) {}

  /// `target` is the resolved `final_path`. Blocks for the other nodes at the first call for each file system.
  bool is_shared(const std::string& final_path, const Path& target);

  /// Whether the machine of one of `agents`, which are the live ones, is known to lack the directory of `target`. Asks
  /// those that would get rank 0 first, and every agent that has started since the first call. For one thread.
  bool is_refuted(const std::string& final_path, const Path& target, const std::vector<StoragePeer>& agents);
  /// Whether is_refuted() has had an answer from all that it has asked since the last call.
  bool take_completeness() { return std::exchange(is_complete_, true); }

 private:
  /// The device, and whether the path is relative: the nodes may have different working directories.
  using FileSystemKey = std::pair<std::uint64_t, bool>;
  struct Evidence {
    std::set<std::uint64_t> incarnations;  ///< Of the agents that need no question.
    bool is_refuted = false;
  };

  /// Returns the nearest existing ancestor of `target`, and its file system.
  std::pair<Path, FileSystemKey> find_directory(const std::string& final_path, const Path& target);
  /// Calls `ask` with the path under which other machines would see a new directory in `directory`.
  Sharing probe_directory(const Path& directory, bool is_relative, const std::function<Sharing(const Path&)>& ask);
  /// Returns those of `peers` that would get rank 0 first.
  [[nodiscard]] std::vector<StoragePeer> select_successors(std::vector<StoragePeer> peers) const;
  /// Asks those of `peers` that would get rank 0 first. Each must answer, unless an earlier epoch has verified them.
  Sharing ask_successors(std::vector<StoragePeer> peers, const Path& path);
  Sharing ask_witnesses(const Path& path);

  Platform& platform_;
  const StorageClientOptions& options_;
  TemporaryDirectories& directories_;
  std::unique_ptr<Monitor> monitor_;
  std::map<FileSystemKey, bool> results_;
  std::map<FileSystemKey, Evidence> evidence_;  ///< Of is_refuted().
  bool is_complete_ = true;
};

}  // namespace reprise::output
