// A resolution records nothing. A call whose result depends on the resolved file then uses one of these functions, so
// that the writer keeps that version, and a repeat compares it.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The program or a task depends on whether `file` exists.
void record_lookup(FileView& view, const FileState& file, const Access& access);
/// It depends on the content of `file`. Returns `file` with a location, or throws Error.
FileState record_read(FileView& view, const FileState& file, const Access& access, InputUse use = InputUse::read);
/// As record_read(), but for a file that the program changes, whose content may differ between machines.
FileState require_content(FileView& view, FileState file, const Access& access);

}  // namespace reprise::files
