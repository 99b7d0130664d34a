// Tells the server when the program starts and stops to change a file in its memory. All functions preserve errno.
#pragma once

namespace reprise::files {

/// The process has mapped `descriptor` at `address`, shared and for writing.
void report_mapping(int descriptor, void* address);
/// The same for any other mapping. The tasks of all launches can read it.
void report_read_mapping(int descriptor, void* address, bool is_shared);
/// The code at `caller_address` has opened `descriptor` with `flags`. See DescriptorKind::is_from_library.
void mark_library_file(int descriptor, int flags, const void* caller_address);

}  // namespace reprise::files
