#pragma once

#include "execution/event_loop.hpp"
#include "execution/launch_arena.hpp"
#include "execution/schedule_selector.hpp"

namespace reprise {

/// Turns recordings into operations of the scheduler, and holds each back until its messages and futures are there.
class OperationIssuer {
 public:
  OperationIssuer(const ExecutionOptions& options, LaunchArena& arena, EventLoop& loop, Messenger& messenger)
      : options_(options), arena_(arena), loop_(loop), messenger_(messenger) {}

  /// Issues the operations of a fragment that starts at `position`. Blocks while the window is full.
  /// Returns whether they took their rounds from `release.schedule`.
  bool release(const Release& release, std::uint64_t position);
  /// Call it once for each fragment whose `recording` can be compiled for the workers.
  bool should_compile(const Recording& recording);

 private:
  void release_compiled(const Release& release, std::uint64_t position);
  std::span<const std::uint32_t> link_entry_uses(std::span<const std::uint32_t> distances, const DependenceGraph& links,
                                                 std::size_t operation);
  void gate_operation(Operation& operation);
  void open_gate(std::uint64_t index);

  ExecutionOptions options_;
  LaunchArena& arena_;
  EventLoop& loop_;
  Scheduler& scheduler_ = loop_.get_scheduler();
  Messenger& messenger_;
  std::vector<std::uint32_t> entry_distances_;
  ScheduleSelector selector_{options_.worker_count};
};

}  // namespace reprise
