#include "platform/clock.hpp"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>

namespace reprise {
namespace {

class SystemClock final : public Clock {
 public:
  Duration get_time() override { return std::chrono::steady_clock::now().time_since_epoch(); }
  Duration get_coarse_time() override {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }

  ThreadTimes get_thread_times() override {
    Duration::rep run_time = 0;
    Duration::rep run_delay = 0;
    std::int64_t slice_count = 0;
    std::ifstream("/proc/thread-self/schedstat") >> run_time >> run_delay >> slice_count;
    return {Duration(run_time), Duration(run_delay), slice_count};
  }

  Duration get_idle_core_time() override {
    std::array<cpu_set_t, 8> affinity{};  // Linux supports 8,192 CPUs.
    sched_getaffinity(0, sizeof(affinity), affinity.data());
    std::int64_t tick_count = 0;
    std::ifstream file("/proc/stat");
    std::string line;
    std::getline(file, line);  // The sum over all cores.
    while (std::getline(file, line) && line.starts_with("cpu")) {
      std::istringstream columns(line.substr(3));
      std::int64_t core = 0, user = 0, nice = 0, system = 0, idle = 0, io_wait = 0;
      columns >> core >> user >> nice >> system >> idle >> io_wait;
      if (CPU_ISSET_S(core, sizeof(affinity), affinity.data())) tick_count += idle + io_wait;
    }
    return Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK) * tick_count;
  }
};

}  // namespace

Clock& get_system_clock() {
  static auto* const clock = new SystemClock;  // Detached threads use it while static objects are destroyed.
  return *clock;
}

}  // namespace reprise
