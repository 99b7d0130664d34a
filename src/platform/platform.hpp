// Everything that agents, checkpoint storage and transports take from the operating system.
//
// The simulator runs code that is written against Platform on fibers of one thread. Such code may block in any
// Platform call, but must not use std::thread, std::condition_variable, thread_local state, system clocks or
// address-dependent iteration order, and must not hold a std::mutex across a Platform call (use Monitor).
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "platform/clock.hpp"
#include "platform/disk.hpp"
#include "platform/network.hpp"

namespace reprise {

/// The destructor joins the thread.
class Thread {
 public:
  virtual ~Thread() = default;
  /// The CPU time of a running thread. It is 0 in the simulator.
  virtual Duration get_cpu_time() { return {}; }
};

/// A non-recursive mutex with one condition variable. Works with std::unique_lock and std::scoped_lock.
class Monitor {
 public:
  virtual ~Monitor() = default;
  virtual void lock() = 0;
  virtual void unlock() = 0;
  /// Requires the lock, and releases it until `is_ready` returns true or `timeout` passes. Returns `is_ready()`.
  virtual bool wait_for(Duration timeout, const std::function<bool()>& is_ready) = 0;
  virtual void notify_all() = 0;

  void wait(const std::function<bool()>& is_ready) { wait_for(no_timeout, is_ready); }
};

/// Thread-safe.
class Platform {
 public:
  virtual ~Platform() = default;
  virtual Clock& get_clock() = 0;
  virtual Network& get_network() = 0;
  virtual Disk& get_disk() = 0;
  /// An exception that escapes `body` terminates the process.
  virtual std::unique_ptr<Thread> start_thread(std::function<void()> body) = 0;
  /// From now on, the calling thread gets little time on a core that other threads need.
  virtual void lower_thread_priority() {}
  /// The total time for which the calling thread has waited for a core, or 0 if that is unknown.
  virtual Duration measure_scheduling_delay() { return {}; }
  virtual std::unique_ptr<Monitor> create_monitor() = 0;
  /// Cryptographically secure, except in the simulator.
  virtual std::string generate_random_bytes(std::size_t size) = 0;
};

Platform& get_system_platform();

}  // namespace reprise
