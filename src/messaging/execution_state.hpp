#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "messaging/message.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// What this directory needs from the event loop, which is in the layer above it.
class ExecutionState {
 public:
  virtual ~ExecutionState() = default;

  /// Runs operations and moves messages until `is_done` returns true.
  virtual void block_until(absl::FunctionRef<bool()> is_done) = 0;
  /// Calls `callback` once all operations issued so far have finished. Until then, `bytes` count against the window.
  virtual void call_when_retired(std::function<void()> callback, std::size_t bytes) = 0;
  /// The position of the oldest operation that is unfinished or still being released, or no_position.
  virtual std::uint64_t get_oldest_position() = 0;
  /// Of the message that brings `future` to a node which does not pass it on.
  virtual Priority get_future_priority(const FutureState& future) = 0;
  /// Among the sends to `peer` that have not run yet.
  virtual std::optional<std::int32_t> find_highest_send_priority(std::uint32_t peer) = 0;
  /// Among the operations that can run now, or -1.
  virtual std::int32_t get_highest_ready_priority() = 0;
};

}  // namespace reprise
