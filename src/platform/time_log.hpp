// An experiment: accounts for the time of a node with one worker, in the file that REPRISE_TIME_LOG names.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace reprise::time_log {

enum Counter { task, task_cpu, task_count, snapshot, halo_wait, value_wait, other_wait, counter_count };
inline std::int64_t counters[counter_count];

inline std::int64_t read_clock(clockid_t clock = CLOCK_REALTIME) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

/// Not through the C library, whose path calls the file layer intercepts.
inline long get_descriptor() {
  static const long descriptor = [] {
    const char* path = std::getenv("REPRISE_TIME_LOG");
    long result = -1;
    if (path != nullptr)
      asm volatile("syscall"
                   : "=a"(result)
                   : "0"(SYS_open), "D"(path), "S"(O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC), "d"(0644)
                   : "rcx", "r11", "memory");
    return result;
  }();
  return descriptor;
}

inline void write_line(const char* line, long size) {
  long result = get_descriptor();
  if (result >= 0) asm volatile("syscall" : "=a"(result) : "0"(SYS_write), "D"(result), "S"(line), "d"(size) : "rcx", "r11", "memory");
}

inline void log_event(const char* name, std::uint64_t value = 0) {
  char line[128];
  write_line(line, std::snprintf(line, sizeof line, "E %ld %d %s %lu\n", read_clock() / 1000000 % 10000000, getpid(), name, value));
}

/// Every 100 ms, the increase of each counter in units of 0.1 ms.
inline void log_sample(std::uint64_t position) {
  static std::int64_t last_window = 0, last[counter_count + 2];
  const std::int64_t now = read_clock() / 1000000;
  if (now / 100 == last_window) return;
  last_window = now / 100;
  char line[256];
  int size = std::snprintf(line, sizeof line, "S %ld %lu", now % 10000000, position / 1000);
  for (int index = 0; index < counter_count + 2; ++index) {
    const std::int64_t value = index == task_count     ? counters[index]
                               : index < counter_count ? counters[index] / 100000
                               : read_clock(index == counter_count ? CLOCK_THREAD_CPUTIME_ID : CLOCK_PROCESS_CPUTIME_ID) / 100000;
    size += std::snprintf(line + size, sizeof line - size, " %ld", value - last[index]);
    last[index] = value;
  }
  line[size++] = '\n';
  write_line(line, size);
}

struct Scope {
  Counter counter;
  std::int64_t start = read_clock();
  std::int64_t cpu_start = counter == task ? read_clock(CLOCK_THREAD_CPUTIME_ID) : 0;
  ~Scope() {
    counters[counter] += read_clock() - start;
    if (counter != task) return;
    counters[task_cpu] += read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_start;
    ++counters[task_count];
  }
};

}  // namespace reprise::time_log
