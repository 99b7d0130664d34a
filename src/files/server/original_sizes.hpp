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
  /// The program is about to open `file` for writing with `flags`. Throws Error if the first writer may have continued
  /// other rows, and RetryRequest until the agent has sent the note that the program has replaced `file`.
  void verify_size(const FileState& file, int flags, const Access& access);

 private:
  /// By the hash of the shortened path.
  using Sizes = std::map<std::uint64_t, std::uint64_t>;

  void measure_sizes();
  /// Whether `path` is on a local disk, and `sizes_` does not tell whether the first writer had it.
  [[nodiscard]] bool is_unlisted(const std::string& path) const;
  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;

  FileView& view_;
  const ViewOptions& options_ = view_.get_options();
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  std::uint64_t published_epoch_ = 0;
  Sizes sizes_;
  std::set<std::uint64_t> unlisted_directories_;  ///< Those in the working directory, by the same hash.
  bool is_inherited_ = false;                     ///< The first writer had another journal.
  bool is_on_other_host_ = false;                 ///< The first writer of this invocation had another host name.
};

}  // namespace reprise::files
