#include "engine/service_thread.hpp"

#include <condition_variable>
#include <mutex>

#include "execution/task_watchdog.hpp"

namespace reprise {
namespace {

/// Each sample preempts a worker for tens of microseconds.
constexpr auto program_check_interval = std::chrono::milliseconds(20);
/// The program gets a failure at its next call. If it makes none for this long, it may be waiting for another node.
constexpr auto failure_report_delay = std::chrono::seconds(2);

/// The nodes on a machine share the clock, so they are preempted together. Otherwise each would stall all of them.
Duration get_time_until_check() {
  const Duration timeout = program_check_interval - get_system_clock().get_time() % program_check_interval;
  return timeout < program_check_interval / 2 ? timeout + program_check_interval : timeout;
}

}  // namespace

ServiceThread::ServiceThread(Stream& stream, std::function<void(Duration)> serve)
    : stream_(stream), serve_(std::move(serve)), thread_(std::bind_front(&ServiceThread::watch_program, this)) {}

void ServiceThread::watch_program(const std::stop_token& stop) {
  register_task_thread();  // The search for blocked tasks must not take it for a thread of the program.
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  const auto is_stopped_after = [&](Duration timeout) {
    return condition.wait_for(lock, stop, timeout, [&] { return stop.stop_requested(); });
  };
  std::optional<std::string> failure;
  while (!failure && !is_stopped_after(get_time_until_check())) {
    const Duration start_time = get_system_clock().get_time();
    stream_.service_lock.use_if_abandoned([&] {
      try {
        serve_(get_system_clock().get_time() - start_time);
      } catch (const std::exception& exception) {
        failure = exception.what();
        stream_.service_failure = std::current_exception();
      }
      return !failure;
    });
  }
  if (failure && !is_stopped_after(failure_report_delay) && stream_.context.supervisor)
    stream_.context.supervisor->report_failure(*failure);
}

}  // namespace reprise
