// A task may keep a file open for later tasks, each of which must see the content of its own launch.
#pragma once

#include "files/protocol.hpp"

namespace reprise::files {

/// `token` and `snapshot_id` are from the reply to Operation::open, or zero if `descriptor` is no reader of a task.
void set_snapshot_token(int descriptor, std::uint64_t token, FileId snapshot_id);
std::uint64_t get_task_token(int descriptor);
/// The same, but 0 for an input to which the program has not written.
std::uint64_t get_snapshot_token(int descriptor);
/// See FileStatus::snapshot_id.
FileId get_snapshot_id(int descriptor);
/// Of the last task that has used the snapshot `descriptor`.
std::uint64_t get_snapshot_position(int descriptor);
/// Call this before a use of `descriptor` that depends on its content or size. Preserves errno.
void renew_snapshot(int descriptor);
/// Calls that for the descriptors which the program of the next exec() inherits.
void renew_inherited_snapshots();

/// Calls renew_snapshot(), and keeps the tasks of other launches from replacing the snapshot during a positional read.
class SnapshotLock {
 public:
  explicit SnapshotLock(int descriptor);
  SnapshotLock(const SnapshotLock&) = delete;
  ~SnapshotLock();

 private:
  int descriptor_ = -1;
};

}  // namespace reprise::files
