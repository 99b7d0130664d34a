#pragma once

#include <array>
#include <unordered_map>

#include "files/server/epoch_tree.hpp"
#include "files/server/path_history.hpp"
#include "platform/disk.hpp"

namespace reprise::files {

/// Reads the four records in which versions 0.5.0 and 0.6.0 kept the history of a path. Paths are from shorten_path().
class LegacyHistories {
 public:
  /// `directory` is that of VersionJournal::get_output_directory().
  explicit LegacyHistories(Path directory);

  /// `parent_path` is the directory of `path`, followed by "/.".
  [[nodiscard]] PathHistory read_history(const std::string& path, const std::string& parent_path) const;
  [[nodiscard]] bool is_local_directory(const std::string& parent_path) const;

 private:
  /// The file `created-outputs` is an array of pairs of these, of which the last for each path counts.
  struct Creation {
    std::uint64_t path_hash = 0;
    std::int64_t modification_time = 0;  ///< INT64_MIN for a file of the program.
    CheckpointKey origin;                ///< The version, and the epoch that has published it.
  };

  Path directory_;
  std::unordered_map<std::uint64_t, std::array<Creation, 2>> creations_;  ///< By the hash of the path.
  bool has_links_ = false;
};

}  // namespace reprise::files
