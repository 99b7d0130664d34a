#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// For rank 0. Keeps a hash of samples of the recently published outputs in the journal. A restored backup or a copy of
/// the run directory thereby notices that another run directory has replaced an output since.
class OutputSamples {
 public:
  explicit OutputSamples(FileView& view) : view_(view) {}

  /// The file or store at `location`, of the task at `position`, is about to get `path`.
  void add_output(const std::string& path, const std::string& location, std::uint64_t position);
  void remove_output(const std::string& path);
  /// Whether has_other_content() may be true for any path.
  bool may_have_other_content();
  void load_samples();
  /// After load_samples(): whether the real `path` is known to differ from what the task at `position` has written.
  [[nodiscard]] bool has_other_content(const std::string& path, std::uint64_t position) const;

 private:
  /// A symbolic link to "PATH_HASH POSITION HASH". Several paths share one, which bounds their number.
  Path get_link(const std::string& path);
  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;

  FileView& view_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t>
      hashes_;  ///< By the hash of the path and the position.
};

}  // namespace reprise::files
