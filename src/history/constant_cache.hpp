#pragma once

#include <map>

#include "history/store_documents.hpp"

namespace reprise::history {

/// Only the first record of a process has the chunks of the constant arrays. This keeps a copy of them, for the store
/// that begins when the user moves the history aside. Histories with equal constants share their copies.
class ConstantCache {
 public:
  ConstantCache(Disk& disk, Path directory) : disk_(disk), directory_(std::move(directory)) {}

  /// Keeps the constant chunks that the record of the history at `target` has staged.
  void add_chunks(const Path& target, const Path& staging_path, const nlohmann::json& staged_documents);
  /// Adds the kept chunks of the array `name` to a staged record that lacks them.
  void stage_chunks(const Path& target, const Path& staging_path, const nlohmann::json& staged_documents,
                    const std::string& name);
  void remove_files() { disk_.remove(directory_); }

 private:
  Disk& disk_;
  const Path directory_;
  std::map<Path, Path> copies_;  ///< By the chunk's path in its store.
};

}  // namespace reprise::history
