#include <sys/random.h>
#include <sys/resource.h>

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <thread>

#include "platform/descriptor.hpp"
#include "platform/platform.hpp"

namespace reprise {
namespace {

class SystemThread final : public Thread {
 public:
  explicit SystemThread(std::function<void()> body) : thread_(std::move(body)) {}

  Duration get_cpu_time() override {
    clockid_t clock = 0;
    timespec time{};
    if (pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

 private:
  std::jthread thread_;
};

class SystemMonitor final : public Monitor {
 public:
  void lock() override { mutex_.lock(); }
  void unlock() override { mutex_.unlock(); }
  bool wait_for(Duration timeout, const std::function<bool()>& is_ready) override {
    return condition_.wait_for(mutex_, std::min(timeout, no_timeout), is_ready);
  }
  void notify_all() override { condition_.notify_all(); }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
};

class SystemPlatform final : public Platform {
 public:
  Clock& get_clock() override { return get_system_clock(); }
  Network& get_network() override { return get_system_network(); }
  Disk& get_disk() override { return get_system_disk(); }
  std::unique_ptr<Thread> start_thread(std::function<void()> body) override {
    return std::make_unique<SystemThread>(std::move(body));
  }
  // On Linux, the nice value belongs to a thread.
  void lower_thread_priority() override { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 15); }
  Duration measure_scheduling_delay() override {
    Duration::rep cpu_nanoseconds = 0;
    Duration::rep delay_nanoseconds = 0;
    std::ifstream("/proc/thread-self/schedstat") >> cpu_nanoseconds >> delay_nanoseconds;
    return Duration(delay_nanoseconds);
  }
  std::unique_ptr<Monitor> create_monitor() override { return std::make_unique<SystemMonitor>(); }
  std::string generate_random_bytes(std::size_t size) override {
    std::string bytes(size, '\0');
    for (std::size_t offset = 0; offset < size;) {
      offset +=
          check_system_call(TEMP_FAILURE_RETRY(::getrandom(&bytes[offset], size - offset, 0)), "getrandom failed");
    }
    return bytes;
  }
};

}  // namespace

Platform& get_system_platform() {
  static auto* const platform = new SystemPlatform;  // Threads use it while static objects are destroyed.
  return *platform;
}

}  // namespace reprise
