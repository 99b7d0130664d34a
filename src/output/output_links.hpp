#pragma once

#include "platform/disk.hpp"

namespace reprise::output {

/// Hard links to published files and stores. For each output, `directory` has a symbolic link to the hard link, whose
/// name begins with the output's size. The symbolic link dangles if no hard link could be created. Several processes
/// may use one directory at once. No call throws.
class OutputLinks {
 public:
  explicit OutputLinks(Path directory) : directory_(std::move(directory)) {}

  void create_directory() const;
  /// Returns false if `target` is missing. Keeps an existing link unless `should_replace` is true.
  [[nodiscard]] bool add_link(const Path& target, bool should_replace) const;
  /// Restores `target` if it has vanished since add_link(). Returns false if its content is lost.
  [[nodiscard]] bool restore_output(const Path& target) const;
  void remove_link(const Path& target) const;
  void remove_links() const;

 private:
  [[nodiscard]] Path get_record_path(const Path& target) const;
  /// The name of the directories that hold the hard links on other file systems.
  [[nodiscard]] std::string get_external_name() const { return ".reprise-" + directory_.filename().string(); }

  Path directory_;
};

}  // namespace reprise::output
