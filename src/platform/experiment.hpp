// Experimental: switches variants by the wall clock, and logs progress and waits.
#pragma once
#include <fcntl.h>
#include <sys/syscall.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <string>
#include <thread>
#include <vector>
namespace reprise::experiment {
inline std::atomic<unsigned> bits{0};
inline std::atomic<unsigned long> position{0}, task_ns{0}, frames{0}, wait_ns[4]{};
inline bool has(unsigned bit) { return (bits.load(std::memory_order_relaxed) & bit) != 0; }
inline long raw(long n, long a, long b, long c, long d = 0) {
  long r;
  register long r10 asm("r10") = d;
  asm volatile("syscall" : "=a"(r) : "a"(n), "D"(a), "S"(b), "d"(c), "r"(r10) : "rcx", "r11", "memory");
  return r;
}
inline double wall() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}
inline long get_log() {
  static const long fd =
      getenv("EXP_LOG") ? raw(SYS_open, (long)getenv("EXP_LOG"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644) : -1;
  return fd;
}
inline void note(const char* name, double a = 0, double b = 0) {
  char line[200];
  const int n = snprintf(line, sizeof line, "E %.4f %s %.9g %.9g\n", wall(), name, a, b);
  if (get_log() >= 0) raw(SYS_write, get_log(), (long)line, n);
}
inline void start() {
  static std::once_flag once;
  std::call_once(once, [] {
    std::vector<unsigned> list;
    if (const char* text = getenv("EXP_VARIANTS"))
      for (char* end = const_cast<char*>(text); *end; end += *end != 0) list.push_back(strtoul(end, &end, 10));
    if (list.empty()) list.push_back(0);
    bits = list[0];
    const double period = getenv("EXP_PERIOD") ? atof(getenv("EXP_PERIOD")) : 0.6;
    if (get_log() < 0) return;
    std::thread([list, period] {
      const long stat = raw(SYS_open, (long)"/proc/stat", O_RDONLY | O_CLOEXEC, 0);
      for (;;) {
        const double next = (double)((long)(wall() * 10) + 1) / 10;
        std::this_thread::sleep_for(std::chrono::duration<double>(next - wall() + 0.0002));
        unsigned long x = (unsigned long)((next + 0.01) / period) * 0x9e3779b97f4a7c15UL;
        x = (x ^ (x >> 31)) * 0xbf58476d1ce4e5b9UL;
        x ^= x >> 29;
        char cpu[128]{}, line[400];
        raw(SYS_pread64, stat, (long)cpu, 127, 0);
        if (char* e = strchr(cpu, '\n')) *e = 0;
        const int n = snprintf(line, sizeof line, "S %.1f %u %lu %lu %lu %lu %lu %lu %lu %s\n", next, bits.load(),
                               position.load(), task_ns.load() / 1000, frames.load(), wait_ns[0] / 1000,
                               wait_ns[1] / 1000, wait_ns[2] / 1000, wait_ns[3] / 1000, cpu + 4);
        raw(SYS_write, get_log(), (long)line, n);
        bits = list[x % list.size()];
      }
    }).detach();
  });
}
}  // namespace reprise::experiment
