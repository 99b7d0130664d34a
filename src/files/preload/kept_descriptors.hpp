// A task may leave a file that is no output open for later tasks. See TaskAppends. All functions preserve errno.
#pragma once

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// Call this for each `descriptor` that results from `reply`. With `may_seek`, only the offset of its first write tells
/// whether the task appends, so that write is reported too.
void watch_later_tasks(int descriptor, const ServerCall& reply, bool may_seek = false);
/// Call this for a new duplicate, whose number may have been that of a watched descriptor.
void unwatch_later_tasks(int descriptor);
/// Call this before a write. Tells the server if another task has opened `descriptor`, once for each task.
void report_later_task(int descriptor);

}  // namespace reprise::files
