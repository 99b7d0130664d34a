#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Throws Error if the inode of `original` has a hard link that neither the program nor Reprise has made. A copy is
/// about to replace that inode, so the link would keep the old content. `kept_path` may be a link in the journal.
void refuse_other_links(const FileView& view, const FileState& original, const std::string& kept_path);

}  // namespace reprise::files
