#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The directory in which the runtime starts, and at which the relative paths of outputs start. Its name may come from
/// the clock or from random bytes, but the outputs of all nodes and epochs belong in one directory. If it has outputs,
/// a difference throws Error.
class BaseDirectory {
 public:
  explicit BaseDirectory(FileView& view) : view_(view) {}

  /// The runtime is about to start in `path`.
  void select_directory(const std::string& path);
  /// `other_path` is the directory of the checkpoint that the process fast-forwards to, or empty if that is this one.
  void expect_directory(std::string other_path);
  /// The next launch writes `path`. Throws RetryRequest until the writer has got that far.
  void check_output(const std::string& path, const Access& access);

 private:
  void verify_checkpoint_directory() const;
  void verify_writer_directory(const Access& access);
  [[noreturn]] void refuse_directory(std::string_view owner, std::string_view other_name) const;

  FileView& view_;
  const ViewRole& role_ = view_.get_role();
  std::string path_;
  std::string created_path_;  ///< The topmost directory in `path_` that the program has created, or empty.
  std::string checkpoint_path_;
  std::uint64_t first_output_position_ = max_position;
  std::uint64_t verified_epoch_ = 0;
};

}  // namespace reprise::files
