#pragma once

#include "files/server/file_calls.hpp"
#include "files/server/repeated_epochs.hpp"

namespace reprise::files {

/// The directory in which the runtime starts, and at which the relative paths of outputs start. If the program has
/// created it, its name may come from the clock or from random bytes, but the outputs of all nodes and epochs belong in
/// one directory. A process therefore renames its own to that of the writer, and its own name remains an alias.
class BaseDirectory {
 public:
  BaseDirectory(FileView& view, RealFiles& real_files, FileCalls& calls, RepeatedEpochs& repeated_epochs)
      : view_(view), real_files_(real_files), calls_(calls), repeated_epochs_(repeated_epochs) {}

  /// The runtime is about to start in `path`.
  void select_directory(const std::string& path, const Access& access);
  /// The next launch writes `path`. Throws RetryRequest until the writer has got that far, and RestartError if that has
  /// another directory.
  void check_output(const std::string& path, const Access& access);
  /// Throws that RestartError, without waiting.
  void verify_directory();
  /// This node is about to stage the output `path` where the writer must see it.
  void check_staging(const std::string& path);
  /// This node stages or awaits an output. Throws RestartError if it has kept a directory of its own, or Error if
  /// its tasks have files there.
  void require_common_directory();
  /// Precedes an open() of `path` with `flags`. Once the nodes' directories are merged, this throws Error if a task is
  /// about to read back a file that a task of another node has overwritten meanwhile.
  void check_task_file(const std::string& path, int flags, const Access& access);
  /// Has an effect once in each epoch of a writer that has outputs in the directory.
  void publish_directory();
  /// For the writer, once the run has ended. Removes the real alias if the program has removed or renamed the
  /// directory.
  void remove_dangling_link() const;

 private:
  /// This process's directory, and the one that must replace it. They may be above the base directories.
  using Alias = std::pair<std::string, std::string>;

  /// Returns an empty text unless a writer of this epoch or of a repeated one has published its directory.
  std::string read_published_path();
  /// Returns nothing unless `other_path` differs in one name, which is that of a directory of the program.
  std::optional<Alias> find_alias(const std::string& other_path);
  /// Whether this node stays in its own directory, since it has not needed that of the writer.
  bool should_keep_directory();
  [[nodiscard]] bool is_created_by_program(const std::string& directory) const;

  FileView& view_;
  RealFiles& real_files_;
  FileCalls& calls_;
  RepeatedEpochs& repeated_epochs_;
  std::string path_;
  std::string created_path_;  ///< The topmost directory in `path_` that the program has created, or empty.
  bool has_outputs_ = false;
  std::pair<std::uint64_t, bool> checked_role_;  ///< The epoch and ViewRole::is_executing.
  std::uint64_t published_epoch_ = 0;
  std::uint64_t common_epoch_ = 0;  ///< In which the directory is known to be that of the writer.
  /// By path: the position of this node's last task that has truncated the file in a merged directory.
  std::map<std::string, std::uint64_t> truncation_positions_;
};

}  // namespace reprise::files
