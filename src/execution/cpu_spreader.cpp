#include "execution/cpu_spreader.hpp"

#include <sched.h>

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

/// A move takes tens of microseconds, and the kernel may undo it.
constexpr Duration min_cpu_move_interval = std::chrono::milliseconds(2);

}  // namespace

void CpuSpreader::record_cpu(std::size_t worker_index) {
  std::atomic<int>& cpu = workers_[worker_index].cpu;
  if (const int current_cpu = sched_getcpu(); current_cpu != cpu.load(std::memory_order_relaxed))
    cpu.store(current_cpu, std::memory_order_relaxed);
}

std::size_t CpuSpreader::count_workers(int cpu) const {
  return std::ranges::count_if(
      workers_, [cpu](const Worker& worker) { return worker.cpu.load(std::memory_order_relaxed) == cpu; });
}

void CpuSpreader::leave_shared_cpu(std::size_t worker_index, Duration now) {
  record_cpu(worker_index);
  Worker& worker = workers_[worker_index];
  const int current_cpu = worker.cpu.load(std::memory_order_relaxed);
  if (current_cpu < 0 || now < worker.next_move_time || count_workers(current_cpu) < 2) return;
  worker.next_move_time = now + min_cpu_move_interval;
  cpu_set_t allowed_cpus;
  if (sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus) != 0) return;
  if (may_share_cpus_ && std::cmp_not_equal(CPU_COUNT(&allowed_cpus), workers_.size())) return;
  cpu_set_t free_cpus = allowed_cpus;
  for (const Worker& other : workers_) {
    if (const int cpu = other.cpu.load(std::memory_order_relaxed); cpu >= 0) CPU_CLR(cpu, &free_cpus);
  }
  // The kernel chooses among the free CPUs, and has moved the thread when the call returns.
  if (CPU_COUNT(&free_cpus) == 0 || sched_setaffinity(0, sizeof free_cpus, &free_cpus) != 0) return;
  record_cpu(worker_index);
  sched_setaffinity(0, sizeof allowed_cpus, &allowed_cpus);
}

}  // namespace reprise
