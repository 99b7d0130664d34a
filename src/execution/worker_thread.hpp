#pragma once

#include <pthread.h>

#include <cstddef>
#include <functional>
#include <span>

namespace reprise {

/// A thread that can run any task that the main thread can: its stack follows RLIMIT_STACK, also if that is unlimited.
/// The destructor joins it.
class WorkerThread {
 public:
  /// `worker_count` threads share any limit on the address space. Throws Error if the thread cannot start.
  WorkerThread(std::size_t worker_count, std::function<void()> body);
  WorkerThread(const WorkerThread&) = delete;
  WorkerThread& operator=(const WorkerThread&) = delete;
  ~WorkerThread();

 private:
  std::function<void()> body_;
  std::span<std::byte> mapping_;  ///< The guard region, then the stack.
  pthread_t handle_{};
};

/// Lets signal handlers run on the calling thread after its stack has overflowed.
void install_signal_stack();

/// glibc commits RLIMIT_STACK bytes for each thread, so no thread can start under a limit near the size of the memory.
/// This lowers the default stack size in that case.
void limit_default_stack_size();

}  // namespace reprise
