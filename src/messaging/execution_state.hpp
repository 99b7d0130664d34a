#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "messaging/message.hpp"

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
  /// The round of the transfers that this node is about to send.
  virtual std::optional<Round> find_current_round() = 0;
};

}  // namespace reprise
