// A task may keep a file of the program open for later tasks, each of which must see the content of its own launch.
#pragma once

#include <cstdint>

namespace reprise::files {

/// `token` is from the reply to Operation::open, or 0 if `descriptor` is no snapshot.
void set_snapshot_token(int descriptor, std::uint64_t token);
std::uint64_t get_snapshot_token(int descriptor);
/// Of the last task that has used the snapshot `descriptor`.
std::uint64_t get_snapshot_position(int descriptor);
/// Call this before a use of `descriptor` that depends on its content or size. Preserves errno.
void renew_snapshot(int descriptor);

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
