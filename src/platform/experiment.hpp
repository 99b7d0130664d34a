// An experiment: switches between variants by the wall clock, and logs to the file that REPRISE_TIME_LOG names.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <numeric>
#include <sstream>
#include <vector>

namespace reprise::experiment {

/// Not through the C library, whose path calls the file layer intercepts.
inline long call_system(long number, long first, long second, long third, long fourth = 0) {
  register long r10 asm("r10") = fourth;
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10) : "rcx", "r11", "memory");
  return number;
}

inline std::int64_t get_milliseconds() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return (time.tv_sec * 1000 + time.tv_nsec / 1000000) % 100000000;
}

inline double get_setting(const char* name, double fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : fallback;
}

template <class... Arguments>
void log_line(const char* kind, Arguments... arguments) {
  static const long descriptor = [] {
    const char* path = std::getenv("REPRISE_TIME_LOG");
    return path == nullptr ? -1 : call_system(SYS_open, reinterpret_cast<long>(path), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  }();
  char line[512];
  int size = std::snprintf(line, sizeof line, "%s %ld", kind, get_milliseconds());
  ((size += std::snprintf(line + size, sizeof line - size, " %ld", static_cast<long>(arguments))), ...);
  line[size++] = '\n';
  if (descriptor >= 0) call_system(SYS_write, descriptor, reinterpret_cast<long>(line), size);
}

struct MachineTicks {
  long running = 0, idle = 0, stolen = 0;
};

inline MachineTicks read_ticks() {
  static const long descriptor = call_system(SYS_open, reinterpret_cast<long>("/proc/stat"), O_RDONLY | O_CLOEXEC, 0);
  char text[200]{};
  call_system(SYS_pread64, descriptor, reinterpret_cast<long>(text), sizeof text - 1, 0);
  long v[8]{};
  std::sscanf(text, "cpu %ld %ld %ld %ld %ld %ld %ld %ld", v, v + 1, v + 2, v + 3, v + 4, v + 5, v + 6, v + 7);
  return {v[0] + v[1] + v[2] + v[5] + v[6], v[3] + v[4], v[7]};
}

inline std::uint64_t mix(std::uint64_t value) {
  value = (value + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 29)) * 0x94d049bb133111eb;
  return value ^ (value >> 32);
}

/// hold: 0 unchanged, 1 at most 3 ms, 2 at most 8 ms, 3 nothing leaves while a task is ready.
enum Factor { hold, long_lead, prompt_collectives, batch_class, long_skew, no_halo_buffers, factor_count };
inline int levels[factor_count];

struct Mode {
  double node_share = 1;
  double swap_threshold = 0;
  double is_balanced = 1;
  double has_samples = 0;
  double slowness_exponent = 0.5;
};

/// REPRISE_MODES has five numbers for each mode.
inline const std::vector<Mode>& get_modes() {
  static const std::vector<Mode> modes = [] {
    std::vector<Mode> list;
    const char* text = std::getenv("REPRISE_MODES");
    std::istringstream stream(text != nullptr ? text : "");
    for (Mode m; stream >> m.node_share >> m.swap_threshold >> m.is_balanced >> m.has_samples >> m.slowness_exponent;) list.push_back(m);
    return list;
  }();
  return modes;
}

inline long wait_count = 0;
inline int mode_index = -1;

/// Returns true every 100 ms.
inline bool update_variants() {
  static std::int64_t last_window = 0;
  static const std::int64_t start = get_milliseconds();
  const std::int64_t now = get_milliseconds();
  if (now / 100 == last_window) return false;
  last_window = now / 100;
  static const auto mask = static_cast<unsigned>(get_setting("REPRISE_FACTORS", 0));
  for (int factor = 0; factor < factor_count; ++factor) {
    const std::uint64_t interval = now / (factor == no_halo_buffers || factor == long_skew || factor == long_lead ? 1600 : 800);
    const int level = (mask >> factor & 1) != 0 ? mix(interval * 16 + factor) % (factor == hold ? 4 : 2) : 0;
    if (factor == batch_class && level != levels[factor]) {
      const int priority = 0;
      call_system(SYS_sched_setscheduler, 0, level != 0 ? 3 : 0, reinterpret_cast<long>(&priority));
    }
    levels[factor] = level;
  }
  static const auto mode_ms = static_cast<std::int64_t>(get_setting("REPRISE_MODE_MS", 12800));
  static const auto warmup_ms = static_cast<std::int64_t>(get_setting("REPRISE_WARMUP_MS", 12000));
  if (const std::size_t count = get_modes().size(); count != 0 && now > start + warmup_ms) {
    std::vector<int> order(count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](int mode) { return mix(now / mode_ms / count * 64 + mode); });
    mode_index = order[now / mode_ms % count];
  }
  return true;
}

inline bool has_samples() { return mode_index < 0 ? false : get_modes()[mode_index].has_samples != 0; }

}  // namespace reprise::experiment
