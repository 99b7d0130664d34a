// Simulated time, a seeded event queue, and the fibers that stand in for threads.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "platform/platform.hpp"
#include "simulation/simulator/random.hpp"

namespace reprise::simulation {

struct Fiber;

using EventQueue = std::multimap<Duration, std::function<void()>>;

/// The fibers of one process, which pause and die together.
struct FiberGroup {
  Platform* platform = nullptr;
  bool is_paused = false;
  bool is_dead = false;
  std::vector<std::shared_ptr<Fiber>> fibers;
  std::vector<std::function<void()>> exit_handlers;  ///< Release what the kernel would release.
  std::function<void(const std::string& message)> on_uncaught_exception;
};

/// Fibers that wait for a change of some state.
using WaitList = std::vector<std::weak_ptr<Fiber>>;

class Scheduler : public Random {
 public:
  explicit Scheduler(std::uint64_t seed);
  ~Scheduler();

  [[nodiscard]] Duration get_time() const { return time_; }
  /// Accounts for computation, without running any event.
  void advance_time(Duration duration) { time_ += duration; }
  /// A hash of the time of every event so far. Equal seeds must give equal digests.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

  /// `action` runs outside any fiber and must not block.
  void schedule(Duration delay, std::function<void()> action);

  /// Blocks until `is_ready`, which is evaluated after each notify(list), or until `timeout`. Returns `is_ready()`.
  /// Outside a fiber, it runs the simulation meanwhile and evaluates `is_ready` after every event.
  bool wait(WaitList& list, Duration timeout, const std::function<bool()>& is_ready);
  void notify(WaitList& list);
  void sleep_for(Duration duration);

  std::unique_ptr<Thread> start_thread(FiberGroup& group, std::function<void()> body);
  std::unique_ptr<Monitor> create_monitor();
  /// Must be called from a fiber.
  FiberGroup& get_current_group();
  void resume_group(FiberGroup& group);
  /// Abandons the fibers without unwinding them, as SIGKILL does. Does not return if called from one of them.
  void kill_group(FiberGroup& group);

 private:
  bool run_events(Duration deadline, const std::function<bool()>& is_ready);
  void wake_fiber(const std::shared_ptr<Fiber>& fiber);
  void run_fiber(const std::shared_ptr<Fiber>& fiber);

  Duration time_{};
  std::uint64_t digest_ = 0;
  EventQueue events_;
  std::shared_ptr<Fiber> current_fiber_;
};

}  // namespace reprise::simulation
