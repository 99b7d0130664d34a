#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The entries of the resolved `directory` in all layers of `view`. Unless the scope is Scope::runtime, the listing is
/// an input: a repeat omits the originals that were added since, and throws ChangedInputError for a removed one.
std::map<std::string, FileKind> list_entries(FileView& view, const FileState& directory, const Access& access);

}  // namespace reprise::files
