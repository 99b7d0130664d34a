#include "platform/clock.hpp"

#include <ctime>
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
};

}  // namespace

Clock& get_system_clock() {
  static auto* const clock = new SystemClock;  // Detached threads use it while static objects are destroyed.
  return *clock;
}

}  // namespace reprise
