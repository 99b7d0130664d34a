// A view has the outputs of all launches since its last jump. Any other file or directory that the run has created for
// an output is thus from a later launch or another branch. The writer's entries in the journal hide those that it has
// used. These functions recognize the others, and all of them on a machine that lacks those entries.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Whether the real file `path` was created under `--output-location local`, and not before the jump.
bool is_later_local_output(FileView& view, const std::string& path);
/// A node is about to create `directory` and its missing parents.
void note_output_directories(FileView& view, std::string directory);
/// Whether the real `path` is such a directory, and has no entry in the view.
bool is_later_directory(FileView& view, const std::string& path);
/// Throws Error if the creation of `path` would fail only because the view hides its directory for that reason.
void refuse_file_in_later_directory(FileView& view, const std::string& path);
/// Version 0.4.0 left no notes. These throw Error if a read or a listing may show what it has published later.
void check_legacy_read(FileView& view, const std::string& path);
void check_legacy_listing(FileView& view, const FileState& directory, const std::set<std::string>& original_names);
/// Whether a listing must omit the entry `name` of `directory`, which it would not resolve otherwise.
bool is_later_entry(FileView& view, const FileState& directory, const std::string& name);

}  // namespace reprise::files
