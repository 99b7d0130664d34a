#include "simulation/simulator/scheduler.hpp"

#include <optional>
#include <stdexcept>
#include <utility>

#include "simulation/simulator/coroutine.hpp"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

namespace reprise::simulation {

using namespace std::chrono_literals;

struct Fiber {
  FiberGroup* group = nullptr;
  std::unique_ptr<Coroutine> coroutine;  ///< Null once the fiber has ended.
  bool has_ended = false;
  bool is_runnable = false;
  std::optional<EventQueue::iterator> timeout_event;
  WaitList joiners;
};

namespace {

class SimulatedThread final : public Thread {
 public:
  SimulatedThread(Scheduler& scheduler, std::shared_ptr<Fiber> fiber)
      : scheduler_(scheduler), fiber_(std::move(fiber)) {}
  ~SimulatedThread() override {
    scheduler_.wait(fiber_->joiners, no_timeout, [this] { return fiber_->has_ended; });
  }

 private:
  Scheduler& scheduler_;
  std::shared_ptr<Fiber> fiber_;
};

class SimulatedMonitor final : public Monitor {
 public:
  explicit SimulatedMonitor(Scheduler& scheduler) : scheduler_(scheduler) {}

  void lock() override {
    if (scheduler_.draw_chance(0.1)) scheduler_.sleep_for(1us);  // Preemption.
    if (!scheduler_.wait(lock_waiters_, no_timeout, [this] { return !is_locked_; })) {
      throw std::logic_error("deadlock in Monitor::lock");
    }
    is_locked_ = true;
  }

  void unlock() override {
    is_locked_ = false;
    scheduler_.notify(lock_waiters_);
  }

  bool wait_for(Duration timeout, const std::function<bool()>& is_ready) override {
    const Duration deadline = scheduler_.get_time() + std::min(timeout, no_timeout);
    while (!is_ready()) {
      if (scheduler_.get_time() >= deadline) return false;
      const std::uint64_t seen_count = notification_count_;
      unlock();
      scheduler_.wait(condition_waiters_, deadline - scheduler_.get_time(),
                      [&] { return notification_count_ != seen_count; });
      lock();
    }
    return true;
  }

  void notify_all() override {
    ++notification_count_;
    scheduler_.notify(condition_waiters_);
  }

 private:
  Scheduler& scheduler_;
  bool is_locked_ = false;
  std::uint64_t notification_count_ = 0;
  WaitList lock_waiters_;
  WaitList condition_waiters_;
};

}  // namespace

// Killed processes leak their heap objects by design.
Scheduler::Scheduler(std::uint64_t seed) : Random(seed) {
#ifdef __SANITIZE_ADDRESS__
  __lsan_disable();
#endif
}

Scheduler::~Scheduler() {
#ifdef __SANITIZE_ADDRESS__
  __lsan_enable();
#endif
}

void Scheduler::schedule(Duration delay, std::function<void()> action) {
  events_.emplace(time_ + delay, std::move(action));
}

bool Scheduler::wait(WaitList& list, Duration timeout, const std::function<bool()>& is_ready) {
  const Duration deadline = time_ + std::min(timeout, no_timeout);
  if (!current_fiber_) return run_events(deadline, is_ready);
  while (!is_ready()) {
    if (time_ >= deadline) return false;
    Fiber& fiber = *current_fiber_;
    list.push_back(current_fiber_);
    fiber.timeout_event = events_.emplace(deadline, [this, waiter = current_fiber_] {
      waiter->timeout_event.reset();
      wake_fiber(waiter);
    });
    fiber.coroutine->suspend();
    std::erase_if(list, [&](const auto& waiter) { return waiter.lock().get() == &fiber; });
  }
  return true;
}

void Scheduler::notify(WaitList& list) {
  for (const auto& waiter : std::exchange(list, {})) {
    if (const auto fiber = waiter.lock()) wake_fiber(fiber);
  }
}

void Scheduler::sleep_for(Duration duration) {
  WaitList list;
  wait(list, duration, [] { return false; });
}

std::unique_ptr<Thread> Scheduler::start_thread(FiberGroup& group, std::function<void()> body) {
  const auto fiber = std::make_shared<Fiber>();
  fiber->group = &group;
  fiber->coroutine = std::make_unique<Coroutine>([this, &group, body = std::move(body)]() mutable {
    try {
      std::exchange(body, nullptr)();
    } catch (const std::exception& error) {
      group.on_uncaught_exception(error.what());
    }
    current_fiber_->has_ended = true;
    notify(current_fiber_->joiners);
    std::erase(group.fibers, current_fiber_);
  });
  group.fibers.push_back(fiber);
  wake_fiber(fiber);
  return std::make_unique<SimulatedThread>(*this, fiber);
}

std::unique_ptr<Monitor> Scheduler::create_monitor() { return std::make_unique<SimulatedMonitor>(*this); }

FiberGroup& Scheduler::get_current_group() { return *current_fiber_->group; }

void Scheduler::resume_group(FiberGroup& group) {
  group.is_paused = false;
  for (const auto& fiber : group.fibers) wake_fiber(fiber);
}

void Scheduler::kill_group(FiberGroup& group) {
  group.is_dead = true;
  for (const auto& handler : std::exchange(group.exit_handlers, {})) handler();
  for (const auto& fiber : std::exchange(group.fibers, {})) {
    fiber->has_ended = true;
    if (fiber->timeout_event) events_.erase(*std::exchange(fiber->timeout_event, std::nullopt));
    if (fiber != current_fiber_) fiber->coroutine.reset();
  }
  if (current_fiber_ && current_fiber_->group == &group) current_fiber_->coroutine->suspend();
}

bool Scheduler::run_events(Duration deadline, const std::function<bool()>& is_ready) {
  while (!is_ready()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      time_ = std::max(time_, deadline);
      return false;
    }
    const auto event = events_.extract(events_.begin());
    time_ = std::max(time_, event.key());
    digest_ = (digest_ ^ static_cast<std::uint64_t>(time_.count())) * 0x100000001b3;
    event.mapped()();
  }
  return true;
}

void Scheduler::wake_fiber(const std::shared_ptr<Fiber>& fiber) {
  if (std::exchange(fiber->is_runnable, true)) return;
  schedule(draw_duration(1us, draw_chance(0.002) ? 20ms : 100us), [this, fiber] { run_fiber(fiber); });
}

void Scheduler::run_fiber(const std::shared_ptr<Fiber>& fiber) {
  fiber->is_runnable = false;
  if (fiber->has_ended || fiber->group->is_paused) return;
  if (fiber->timeout_event) events_.erase(*std::exchange(fiber->timeout_event, std::nullopt));
  current_fiber_ = fiber;
  fiber->coroutine->resume();
  current_fiber_.reset();
  if (fiber->has_ended) fiber->coroutine.reset();
}

}  // namespace reprise::simulation
