// The runtime's side of <reprise/task_resources.hpp>.
#pragma once

#include <memory>

namespace reprise {

/// For bindings whose languages cannot hold a shared_ptr.
void hold_until_task_returns(std::shared_ptr<const void> object);

/// Frees the scratch memory and the library lock of this thread's task. Call it if ActiveTask::has_resources is set.
void release_task_resources();

/// `hook` precedes each lock_library() outside tasks.
void set_library_lock_hook(void (*hook)());

}  // namespace reprise
