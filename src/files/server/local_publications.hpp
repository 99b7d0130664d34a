// Under `--output-location local`, a machine may have any version of an output, or the file of a previous job. Its
// journal notes which task has written each path there.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// This machine has published the output of the task at `position` at `path`. With max_position, another machine has
/// published one in that directory, which the two do not share. `hash` identifies the content.
void note_local_output(FileView& view, const std::string& path, std::uint64_t position, std::uint64_t hash);
/// Whether the directory of `path` has been in such a note.
bool is_in_local_directory(FileView& view, const std::string& path);
/// Whether the real file of the output `file` is the one that the task at `position` must see.
bool has_local_version(FileView& view, const FileState& file, std::uint64_t position);
/// The writer uses the output `file` after its runtime has ended. Unless this machine has that version, this notes it
/// for find_final_outputs() and throws RestartError.
void require_final_output(FileView& view, const FileState& file);
/// The path at or below which the runtime must deliver the outputs before it ends. It is that of the first such note,
/// and after a second one the empty path, which contains all others.
std::optional<std::string> find_final_outputs(FileView& view);
/// Whether `path` is where a node publishes its chunks of a store that the program has saved.
bool is_store_part(const FileView& view, const std::string& path);
/// The program removes or renames `file`. If that is a store, this removes the chunks that this node has written.
void remove_store_part(const FileView& view, const FileState& file);

}  // namespace reprise::files
