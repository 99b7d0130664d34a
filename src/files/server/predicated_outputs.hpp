// A view does not know the values of predicates. A task that lists a directory on a machine without rank 0's outputs
// therefore needs synchronous outputs, and a WriterNotes entry with the FileKind that each such launch has left.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Whether this process must publish those notes.
bool needs_kind_notes(const FileView& view);
/// Publishes the kind of the latest output with `path`. Returns false if that output itself is not published yet.
bool publish_predicated_kind(FileView& view, const std::string& path);
/// Throws RetryRequest until the note for `version` of `path` has arrived.
FileKind find_predicated_kind(const FileView& view, const std::string& path, std::uint64_t version);
/// For the writer under `--output-location local`, after the delivery of `file`. Throws Error if its tasks may all have
/// been skipped, and the real file may be from another branch or a failed epoch.
void check_predicated_output(FileView& view, const FileState& file);

}  // namespace reprise::files
