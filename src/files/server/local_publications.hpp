// Under `--output-location local`, a machine may have any version of an output, or the file of a previous job. Its
// PathHistories tell which task has written each path there.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// `staging_path` is about to get `path` on this machine. See Publication for `position`.
void prepare_local_publication(FileView& view, const std::string& path, const std::string& staging_path,
                               std::uint64_t position);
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
