#include "platform/clock.hpp"

#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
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
  MachineTimes read_machine_times() override {
    std::ifstream file("/proc/stat");
    std::string label;
    file >> label;
    std::array<Duration::rep, 8> ticks{};
    for (Duration::rep& count : ticks) file >> count;
    const auto [user, nice, system, idle, io_wait, interrupts, soft_interrupts, steal] = ticks;
    const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
    return {tick * (user + nice + system + interrupts + soft_interrupts), tick * steal};
  }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
};

}  // namespace

Clock& get_system_clock() {
  static auto* const clock = new SystemClock;  // Detached threads use it while static objects are destroyed.
  return *clock;
}

}  // namespace reprise
