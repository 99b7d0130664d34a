#pragma once

#include "execution/executor.hpp"
#include "execution/schedule_selector.hpp"
#include "messaging/node_tree.hpp"
#include "stream/node_context.hpp"

namespace reprise {

/// Decides for each fragment whether this node runs it as a compiled schedule.
///
/// A node's rate is that of the slowest one, so a node that tried a scheduler alone would measure no gain. Node 0
/// therefore has the only ScheduleSelector, and sends each change down the control tree. The message has no stream
/// position: nodes that use different schedulers exchange the same data.
class ScheduleCoordinator {
 public:
  ScheduleCoordinator(const RuntimeOptions& options, Executor& executor, Messenger& messenger, const NodeTree& tree);

  /// Whether `options` allow compiled schedules at all.
  static bool is_enabled(const RuntimeOptions& options);
  /// Call it once for each fragment whose `recording` can be compiled.
  bool should_compile(const Recording& recording);
  void on_tick();
  /// Sends no further message, since other nodes may exit.
  void close() { is_closed_ = true; }

 private:
  void set_choice(bool is_compiled);

  Executor& executor_;
  Messenger& messenger_;
  const NodeTree& tree_;
  bool is_forced_;
  std::uint64_t schedule_seed_;
  std::uint64_t choice_count_ = 0;
  std::size_t window_bytes_;
  bool is_compiled_ = false;
  bool is_closed_ = false;
  // Only node 0 uses these.
  ScheduleSelector selector_;
  Duration selection_time_{};
  std::uint64_t first_chosen_operation_ = 0;  ///< The first that was issued after the last change.
};

}  // namespace reprise
