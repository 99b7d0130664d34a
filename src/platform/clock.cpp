#include "platform/clock.hpp"

#include <unistd.h>

#include <cstdint>
#include <ctime>
#include <fstream>
#include <locale>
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
  CoreTimes read_core_times() override {
    std::ifstream file("/proc/stat");
    file.imbue(std::locale::classic());
    std::string label;
    std::int64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
    if (!(file >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal)) return {};
    const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
    return {(user + nice + system + irq + softirq) * tick, steal * tick};
  }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
};

}  // namespace

Clock& get_system_clock() {
  static auto* const clock = new SystemClock;  // Detached threads use it while static objects are destroyed.
  return *clock;
}

}  // namespace reprise
