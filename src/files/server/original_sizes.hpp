#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The sizes of the files that the first writer has found in its own working directory. The program may name one of
/// them only after that machine is lost. They reach the other machines in a note and in the checkpoints.
class OriginalSizes {
 public:
  explicit OriginalSizes(FileView& view) : view_(view) {}

  /// Has an effect once in each epoch of a writer.
  void publish_sizes();
  /// The program is about to append to the original `file`. Throws Error if the first writer would have continued other
  /// rows.
  void verify_size(const FileState& file);

 private:
  /// By the hash of the shortened path.
  using Sizes = std::map<std::uint64_t, std::uint64_t>;

  Sizes measure_sizes();
  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;
  /// Whether the program has made a call that would have led to the removal of `file` on a machine that has it.
  [[nodiscard]] bool may_have_been_removed(const FileState& file) const;

  FileView& view_;
  std::uint64_t published_epoch_ = 0;
  Sizes inherited_sizes_;  ///< Empty on the machine of the first writer.
};

}  // namespace reprise::files
