#pragma once

#include "files/server/file_storage.hpp"

namespace reprise::files {

/// The mode and the time of the view's directories. The writer changes those of the real directory, after it has added
/// them to the journal. Any other process changes a proxy.
class DirectoryAttributes {
 public:
  DirectoryAttributes(FileView& view, PrivateFiles& private_files, RealFiles& real_files)
      : view_(view), private_files_(private_files), real_files_(real_files) {}

  /// The proxy of `directory`, which is created with the mode and the time that it has in the view.
  const std::string& get_proxy(const FileState& directory);
  /// Gives the private `location` the access rights of an entry that is created at `path` with `mode` and the umask
  /// `mask`.
  void inherit_rights(const std::string& path, const std::string& location, mode_t mode, mode_t mask);
  /// Creates the real directory `path` or its proxy, with those rights.
  void create_directory(const std::string& path, mode_t mode, mode_t mask);
  /// For the writer. Gives the real directory `destination` the access rights of `directory`.
  void copy_real_rights(const FileState& directory, const std::string& destination);
  /// Gives the real directory `path` the rights of its proxy, if the program has created or changed that.
  void copy_changed_rights(const std::string& path);
  /// A task or a restoration is about to create `path` for an output. Creates those directories up to it whose rights
  /// the view knows: originals that a failed writer has removed, and on rank 0 those of a fast-forward.
  void create_output_directories(const std::string& path);
  /// Call this before an entry of `directory` changes, in the view or by a task.
  void keep_time(const std::string& directory);
  /// Call this before the program changes an attribute of `directory`.
  void prepare_mode_change(const FileState& directory);
  /// The program has removed `path`.
  void forget_directory(const std::string& path);

  // The steps of an installation.

  /// Undoes a failed writer's changes of the real directories' rights, and lets this process write to them.
  void make_writable();
  /// Creates the program's directory `path` if it is missing, with the rights of its proxy.
  void install_directory(const std::string& path);
  /// Gives these directories the modes of the view.
  void install_modes();

 private:
  /// For the writer. Adds the first mode of the directory `path` to the journal.
  void keep_mode(const std::string& path);
  /// Whether the program has removed or renamed an original directory at `path`.
  [[nodiscard]] bool has_replaced_original(const std::string& path) const;
  [[nodiscard]] std::uint64_t get_key(const std::string& path) const;

  FileView& view_;
  VersionJournal& journal_ = view_.get_journal();
  const Overlay& overlay_ = view_.get_overlay();
  PrivateFiles& private_files_;
  RealFiles& real_files_;
  std::map<std::string, std::int64_t> times_;  ///< Of the directories whose entries have changed.
  std::set<std::string> original_proxies_;     ///< Those of originals, which the program may have renamed.
  std::set<std::string> changed_proxies_;      ///< Those whose modes the program may have changed.
  std::map<std::string, mode_t> final_modes_;  ///< By path, during an installation.
};

}  // namespace reprise::files
