// Reads from an ELF file what the dynamic loader would load with it.
#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

bool is_statically_linked(const std::string& path);
/// Whether `path` has the note of Go's linker. Such a program makes its own system calls.
bool is_go_program(const std::string& path);

/// Returns the libraries of the view in those directories of the run path of `file` that start with $ORIGIN, and in
/// turn the libraries in their own. `file` must have a location. Each comes with the path by which the loader reaches
/// it.
std::map<std::string, FileState> list_origin_libraries(FileView& view, const FileState& file, const Access& access);

}  // namespace reprise::files
