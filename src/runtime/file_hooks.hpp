// Tells the preloaded library which code makes a file call, and where the program is in the stream.
#pragma once

#include <atomic>

namespace reprise {
namespace detail {
class Frontend;
}

/// While one exists, the file calls of this thread, outside tasks, and of the threads that it starts are the runtime's.
class RuntimeScope {
 public:
  RuntimeScope() { issuing_thread.store(&++depth, std::memory_order_relaxed); }
  /// For a thread that does not become the issuing one.
  static constexpr struct OtherThread {
  } other_thread{};
  explicit RuntimeScope(OtherThread /*tag*/) { ++depth; }
  RuntimeScope(const RuntimeScope&) = delete;
  ~RuntimeScope() { --depth; }

  static bool is_active() { return depth != 0; }
  /// Whether this thread has made the latest call of the runtime.
  static bool is_issuing_thread() { return issuing_thread.load(std::memory_order_relaxed) == &depth; }

 private:
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local int depth = 0;
  static inline std::atomic<const int*> issuing_thread = nullptr;
};

/// While one exists, this thread does not hold the lock of an interpreter, which tasks may need. An extension module
/// calls the runtime with that lock.
class InterpreterLockRelease {
 public:
  InterpreterLockRelease();
  InterpreterLockRelease(const InterpreterLockRelease&) = delete;
  ~InterpreterLockRelease();

 private:
  void* lock_state_;
};

/// Call this before the runtime starts a thread. Returns false if the process has no file server.
bool install_file_hooks();
/// Sets the stream of the process's Runtime, or clears it with null.
void set_hooked_frontend(detail::Frontend* frontend);

}  // namespace reprise
