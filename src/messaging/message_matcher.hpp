#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "messaging/message.hpp"

namespace reprise {

/// Pairs each message with its consumer, whichever comes first.
class MessageMatcher {
 public:
  using Handler = std::function<void(Payload payload)>;

  explicit MessageMatcher(NodeLayout layout) : layout_(layout) {}

  /// Calls `handler` with the message: now, if it has arrived.
  void expect(std::uint32_t source, MessageKey key, Handler handler);
  void deliver(std::uint32_t source, MessageKey key, Payload payload);
  /// For each source, the position of the oldest message that is expected from it.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> list_expectations() const;

 private:
  /// Either a handler that waits for its message, or the reverse.
  struct Slot {
    Handler handler;
    std::string payload;
  };
  using SlotKey = std::pair<std::uint64_t, std::uint64_t>;

  static SlotKey get_slot_key(std::uint32_t source, MessageKey key);

  NodeLayout layout_;
  absl::flat_hash_map<SlotKey, Slot> slots_;
};

}  // namespace reprise
