#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The sizes of the files that the first writer has found in its own working directory, and the contents of the newest
/// small text files. The program may name one of them only after that machine is lost. They reach the other machines in
/// a note and in the checkpoints.
class OriginalSizes {
 public:
  explicit OriginalSizes(FileView& view) : view_(view) {}

  /// Has an effect once in each epoch of a writer.
  void publish_sizes();
  /// The program is about to append to the original `file`. Throws Error if the first writer would have continued other
  /// rows.
  void verify_size(const FileState& file);
  /// Returns the first writer's content of `file`, if this writer lacks that original and must have it.
  std::optional<WriterRecords::Prefix> find_lost_content(const FileState& file);
  /// The files with such a content that the program has looked for in vain.
  std::vector<std::string> list_missed_paths();

 private:
  /// By the hash of the shortened path.
  using Sizes = std::map<std::uint64_t, std::uint64_t>;
  /// The mode, the time and the bytes in Base64, by the shortened path with C escapes.
  using Contents = std::map<std::string, std::tuple<std::uint32_t, std::int64_t, std::string>>;

  /// Adds the measured files to `paths`.
  Sizes measure_sizes(std::vector<std::string>& paths);
  [[nodiscard]] Contents read_contents(const std::vector<std::string>& paths) const;
  /// Omits the files that the user has changed.
  Contents select_valid_contents(Contents contents);
  [[nodiscard]] std::string decode_path(const std::string& key) const;
  /// Whether the program has found no original at `path`.
  [[nodiscard]] bool is_missed(const std::string& path) const;
  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;
  /// Whether the program has used a directory in a way that may have led to the removal of `file` on a machine that has
  /// it.
  [[nodiscard]] bool may_have_been_removed(const FileState& file) const;

  FileView& view_;
  std::uint64_t published_epoch_ = 0;
  Sizes inherited_sizes_;  ///< Empty on the machine of the first writer.
  Contents inherited_contents_;
};

}  // namespace reprise::files
