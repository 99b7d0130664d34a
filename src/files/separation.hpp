#pragma once

namespace reprise::files {

/// A call on a read-only descriptor that must not act on an inode that other nodes have open. With one of these in the
/// `flags` of Operation::make_writable, the descriptor in the reply is read-only too, and the reply's value is 1 if the
/// caller must leave its call out. No status flag has these bits.
enum class Separation : int { shared_lock = 1 << 28, exclusive_lock = 2 << 28, attributes = 3 << 28 };
inline constexpr int separation_mask = 3 << 28;
/// In the same `flags`: the program may never write, so the descriptor stays deferred if its file has no path.
/// For Operation::record_read, it may never read.
inline constexpr int precaution_flag = 1 << 30;
/// In the same `flags`: the caller takes or releases a record lock for reading.
inline constexpr int read_lock_flag = 1 << 27;
/// In the same `flags`: libgfortran or HDF5 has opened the file, and writes all of it again if it starts at offset 0.
inline constexpr int library_flag = 1 << 26;

}  // namespace reprise::files
