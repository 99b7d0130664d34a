#include "execution/cpu_spreader.hpp"

#include <sched.h>

#include <algorithm>
#include <thread>

namespace reprise {
namespace {

/// A move takes tens of microseconds, and the kernel may undo it.
constexpr Duration min_cpu_move_interval = std::chrono::milliseconds(2);
/// A longer yield has run another thread.
constexpr Duration max_idle_yield_duration = std::chrono::microseconds(20);

/// Divides `cpus` evenly among as many nodes as fit, and returns the part of the node `layout.node_index`.
cpu_set_t get_cpu_share(const cpu_set_t& cpus, NodeLayout layout, std::size_t worker_count) {
  const auto cpu_count = static_cast<std::size_t>(CPU_COUNT(&cpus));
  const std::size_t share_count = std::clamp<std::size_t>(cpu_count / worker_count, 1, layout.node_count);
  cpu_set_t share = cpus;
  for (std::size_t cpu = 0, ordinal = 0; ordinal != cpu_count; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && ordinal++ * share_count / cpu_count != layout.node_index % share_count)
      CPU_CLR(cpu, &share);
  }
  return share;
}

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
  if (count_workers(workers_[worker_index].cpu.load(std::memory_order_relaxed)) > 1)
    move_to_free_cpu(worker_index, now);
}

void CpuSpreader::yield_cpu(std::size_t worker_index, bool may_move) {
  const Duration start_time = get_system_clock().get_time();
  std::this_thread::yield();
  const Duration now = get_system_clock().get_time();
  if (!may_move || layout_.node_count == 1 || now - start_time <= max_idle_yield_duration) return;
  record_cpu(worker_index);
  move_to_free_cpu(worker_index, now);
}

void CpuSpreader::move_to_free_cpu(std::size_t worker_index, Duration now) {
  Worker& worker = workers_[worker_index];
  const int current_cpu = worker.cpu.load(std::memory_order_relaxed);
  if (current_cpu < 0 || now < worker.next_move_time) return;
  worker.next_move_time = now + min_cpu_move_interval;
  cpu_set_t allowed_cpus;
  if (sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus) != 0) return;
  cpu_set_t free_cpus = get_cpu_share(allowed_cpus, layout_, workers_.size());
  if (CPU_ISSET(current_cpu, &free_cpus) && count_workers(current_cpu) == 1) return;
  for (const Worker& other : workers_) {
    if (const int cpu = other.cpu.load(std::memory_order_relaxed); cpu >= 0) CPU_CLR(cpu, &free_cpus);
  }
  // The kernel chooses among the free CPUs, and has moved the thread when the call returns.
  if (CPU_COUNT(&free_cpus) == 0 || sched_setaffinity(0, sizeof free_cpus, &free_cpus) != 0) return;
  record_cpu(worker_index);
  sched_setaffinity(0, sizeof allowed_cpus, &allowed_cpus);
}

}  // namespace reprise
