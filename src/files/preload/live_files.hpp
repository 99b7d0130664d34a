// A task reads a large file of the program in place, up to the size that it had at the launch, for as long as the
// program only appends to it. Any other use of such a live descriptor calls renew_snapshot(), which replaces it by a
// snapshot.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// Call this after set_snapshot_token(), for each `descriptor` that gets the file of `reply`.
void register_live_file(int descriptor, const ServerCall& reply);
/// Returns the flag for Operation::open that permits a live descriptor, or 0.
int get_live_flag();
/// Closing a live descriptor would release the record locks that this process has on its file.
void disable_live_files();
/// Returns whether `descriptor` was live.
bool end_live_file(int descriptor);
/// Replaces the calling task's live descriptors by snapshots, since a new program would not know their sizes.
void end_live_files();

// These return nothing unless `descriptor` is live for the caller, who then makes the native call.
std::optional<std::uint64_t> find_live_size(int descriptor);
/// `offset` may be `current_offset`.
std::optional<ssize_t> read_live_file(int descriptor, void* buffer, std::size_t size, off_t offset);
/// The status is that of the snapshot, so a library does not take the file for one that the program has open.
std::optional<int> read_live_status(int descriptor, struct stat* status);

}  // namespace reprise::files
