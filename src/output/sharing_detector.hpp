#pragma once

#include <map>
#include <memory>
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

 private:
  /// Asks those of `peers` that would get rank 0 first. Each must answer, unless an earlier epoch has verified them.
  Sharing ask_successors(std::vector<StoragePeer> peers, const Path& path);
  Sharing ask_witnesses(const Path& path);

  Platform& platform_;
  const StorageClientOptions& options_;
  TemporaryDirectories& directories_;
  std::unique_ptr<Monitor> monitor_;
  /// By device, and by whether the path is relative: the nodes may have different working directories.
  std::map<std::pair<std::uint64_t, bool>, bool> results_;
};

}  // namespace reprise::output
