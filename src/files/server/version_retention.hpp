// For the writer. Decides what the journal keeps of an original or an output: only its attributes, a link or a copy.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// What a KeptVersion needs besides the file's attributes.
struct Retention {
  std::uint64_t end_position = max_position;
  std::uint64_t expiry_position = max_position;
  bool needs_content = false;
  bool is_temporary = false;
  bool is_permanent = false;
  bool is_changed_by_program = false;
  bool is_modified_in_place = false;
};

/// Adds `file` to the journal, or updates its entry.
void keep_version(FileView& view, const FileState& file, const Retention& retention);
/// As keep_version(), with everything below a directory.
void keep_tree(FileView& view, FileState file, const Retention& retention);

}  // namespace reprise::files
