#pragma once

#include <deque>

#include "execution/event_loop.hpp"
#include "execution/launch_arena.hpp"

namespace reprise {

/// Turns recordings into operations of the scheduler, and holds each back until its messages and futures are there.
class OperationIssuer {
 public:
  OperationIssuer(const ExecutionOptions& options, LaunchArena& arena, EventLoop& loop, Messenger& messenger)
      : options_(options), arena_(arena), loop_(loop), messenger_(messenger) {}

  /// Issues the operations of a fragment that starts at `position`. Blocks while the window is full.
  /// Returns whether they took their rounds from `release.schedule`.
  bool release(const Release& release, std::uint64_t position);

 private:
  void release_compiled(const Release& release, std::uint64_t position);
  bool release_dynamic(const Release& release, std::uint64_t position);
  std::span<const std::uint32_t> link_entry_uses(std::span<const std::uint32_t> distances, const DependenceGraph& links,
                                                 std::size_t operation);
  /// Blocks the following operations until the compiled fragments in flight have finished.
  void begin_blocked_range();
  /// Holds the operation back until its message or its futures have arrived. `is_blocked` adds
  /// Operation::blocking_gate.
  void gate_operation(Operation& operation, bool is_blocked);
  void open_gate(std::uint64_t index);

  ExecutionOptions options_;
  LaunchArena& arena_;
  EventLoop& loop_;
  Scheduler& scheduler_ = loop_.get_scheduler();
  Messenger& messenger_;
  std::vector<std::uint32_t> entry_distances_;
  bool is_after_compiled_fragment_ = false;
  std::deque<IndexRange> blocked_ranges_;  ///< Of operations. The last one grows until a compiled fragment follows it.
};

}  // namespace reprise
