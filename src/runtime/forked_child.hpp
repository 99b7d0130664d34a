// A child that the program forks has a copy of the Runtime without its threads. The copy shares the parent's sockets
// and shared memory, so the child must neither finish nor destroy it.
#pragma once

#include <unistd.h>

#include <atomic>

namespace reprise {

/// The process that has created the latest Runtime.
inline std::atomic<pid_t> runtime_owner_pid = 0;

inline bool is_forked_child() { return getpid() != runtime_owner_pid; }

}  // namespace reprise
