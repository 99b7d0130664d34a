// Tells the server when the program starts and stops to change a file in its memory. All functions preserve errno.
#pragma once

namespace reprise::files {

/// The process has mapped `descriptor` at `address`, shared and for writing.
void report_mapping(int descriptor, void* address);
/// The same for reading. A task may keep the mapping of a snapshot for later tasks.
void report_snapshot_mapping(int descriptor, void* address);
/// The code at `caller_address` has opened `descriptor` with `flags`.
void report_library_file(int descriptor, int flags, const void* caller_address);

}  // namespace reprise::files
