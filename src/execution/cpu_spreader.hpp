#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

#include "platform/clock.hpp"

namespace reprise {

/// Keeps the spinning workers of a node on different CPUs. The kernel tends to wake a thread on the CPU of its waker,
/// and can leave two spinning threads there for seconds while another CPU is idle. No thread stays bound, so the kernel
/// can still move it away from other processes, and the threads that a task starts inherit the whole affinity mask.
class CpuSpreader {
 public:
  /// If `may_share_cpus`, other nodes may run on the same CPUs, unless the mask has exactly one for each worker.
  CpuSpreader(std::size_t worker_count, bool may_share_cpus)
      : workers_(worker_count), may_share_cpus_(may_share_cpus) {}

  /// Notes the CPU of the calling thread, which is the worker `worker_index`.
  void record_cpu(std::size_t worker_index);
  /// Moves the calling thread to a CPU of its affinity mask that has no worker, if its own has another.
  void leave_shared_cpu(std::size_t worker_index, Duration now);

 private:
  struct alignas(64) Worker {
    std::atomic<int> cpu = -1;
    Duration next_move_time{};
  };

  [[nodiscard]] std::size_t count_workers(int cpu) const;

  std::vector<Worker> workers_;
  bool may_share_cpus_;
};

}  // namespace reprise
