// A view has the outputs of all launches since its last jump. Any other file or directory that the run has created for
// an output is thus from a later launch or another branch. The writer's entries in the journal hide those that it has
// used. These functions recognize the others, and all of them on a machine that lacks those entries.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Under `--output-location local`, `staging_path` is about to get `path` on this machine. `position` is that of its
/// task, or max_position for the part of a store. Under another location, this only updates an existing note.
/// With `new_time`, the caller gives `staging_path` that modification time next.
void note_local_creation(FileView& view, const std::string& path, const std::string& staging_path,
                         std::uint64_t position, std::optional<std::int64_t> new_time = {});
/// The position in the first such note of the real file `path`, if it has one.
std::optional<std::uint64_t> find_creation_position(FileView& view, const std::string& path);
/// Whether the real file `path` is known from such a note, and has replaced no original or output before the jump.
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
