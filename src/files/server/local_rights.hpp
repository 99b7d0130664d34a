#pragma once

#include "files/server/directory_attributes.hpp"

namespace reprise::files {

/// Under `--output-location local`, outputs lie on machines where no writer carries out the program's calls. This class
/// gives them and their directories the modes of the view there.
class LocalRights {
 public:
  LocalRights(FileView& view, DirectoryAttributes& directories) : view_(view), directories_(directories) {}

  /// A launch replaces `file`, which has `mode` in the view.
  void record_replaced_file(const FileState& file, mode_t mode);
  /// The output at `staging_path` is about to get `path` on this machine.
  void prepare_publication(const std::string& path, const std::string& staging_path);
  /// The program gives `file` the mode `mode`.
  void change_mode(const FileState& file, mode_t mode);

 private:
  FileView& view_;
  DirectoryAttributes& directories_;
  std::map<std::string, mode_t> replaced_modes_;  ///< By path. The real file of this machine may have another one.
  std::set<std::string> output_directories_;      ///< Above the outputs that this process has published.
};

}  // namespace reprise::files
