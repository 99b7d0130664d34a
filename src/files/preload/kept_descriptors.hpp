// A task may leave a file that is no output open for later tasks. See TaskAppends. Both functions preserve errno.
#pragma once

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// Call this for each `descriptor` that results from `reply`.
void watch_later_tasks(int descriptor, const ServerCall& reply);
/// Call this before a write. Tells the server if another task has opened `descriptor`, once for each task.
void report_later_task(int descriptor);

}  // namespace reprise::files
