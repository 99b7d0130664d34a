#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

#include "placement/placement.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// Keeps the spinning threads of a machine on different CPUs. The kernel tends to wake a thread on the CPU of its
/// waker, and can leave two spinning threads there for seconds while another CPU is idle. No thread stays bound, so the
/// kernel can still move it away from other processes, and the threads that a task starts inherit the whole affinity
/// mask.
///
/// A thread that shares its CPU moves into its node's *share* of the affinity mask. The shares of consecutive nodes are
/// disjoint if the mask has a CPU for each of their workers.
class CpuSpreader {
 public:
  CpuSpreader(std::size_t worker_count, NodeLayout layout) : workers_(worker_count), layout_(layout) {}

  // The calling thread is the worker `worker_index`.

  void record_cpu(std::size_t worker_index);
  /// Moves the thread if another worker of this node is on its CPU.
  void leave_shared_cpu(std::size_t worker_index, Duration now);
  /// Lets other threads use the CPU. If one does, this thread moves unless the CPU is in its node's share.
  void yield_cpu(std::size_t worker_index, bool may_move);

 private:
  struct alignas(64) Worker {
    std::atomic<int> cpu = -1;
    Duration next_move_time{};
  };

  [[nodiscard]] std::size_t count_workers(int cpu) const;
  void move_to_free_cpu(std::size_t worker_index, Duration now);

  std::vector<Worker> workers_;
  NodeLayout layout_;
};

}  // namespace reprise
