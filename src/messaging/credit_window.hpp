#pragma once

#include <deque>
#include <map>
#include <optional>

#include "messaging/outbox.hpp"

namespace reprise {

/// Limits the bytes that one peer receives before it has released their consumers. The peer returns credit with its
/// stream mark.
class CreditWindow {
 public:
  struct DeferredMessage {
    MessageKey key;
    SharedBytes payload;

    /// With a map node and a string.
    [[nodiscard]] std::size_t get_memory_bytes() const { return 160 + payload->size(); }
  };

  explicit CreditWindow(std::size_t credit_bytes) : credit_bytes_(credit_bytes) {}

  /// Returns whether a message may be sent now. One whose consumer the peer has released needs no credit: the peer's
  /// own window bounds those. The oldest unfinished operation of the run is such a consumer, so credits cannot
  /// deadlock.
  bool take_credit(std::uint64_t position, std::size_t payload_bytes) {
    return position < released_position_ || take_early_credit(position, sizeof(MessageHeader) + payload_bytes);
  }
  [[nodiscard]] bool is_low() const { return early_bytes_ > credit_bytes_ / 2; }
  void defer_message(DeferredMessage message) { deferred_.emplace(message.key.position, std::move(message)); }
  /// The peer has released every operation before `released_position`.
  void return_credit(std::uint64_t released_position);
  /// Removes the oldest deferred message if there is credit for it.
  std::optional<DeferredMessage> take_deferred_message();
  /// The position beyond which the peer must now be asked for its mark, or no_position.
  std::uint64_t take_credit_request();
  [[nodiscard]] std::uint64_t get_oldest_deferred_position() const {
    return deferred_.empty() ? no_position : deferred_.begin()->first;
  }

 private:
  struct EarlyGroup {
    std::uint64_t last_position = 0;
    std::size_t bytes = 0;
  };

  bool take_early_credit(std::uint64_t position, std::size_t bytes);

  std::size_t credit_bytes_;
  std::uint64_t released_position_ = 0;
  std::uint64_t requested_position_ = no_position;
  std::size_t early_bytes_ = 0;  ///< Sent at or after `released_position_`: the sum over `early_groups_`.
  std::deque<EarlyGroup> early_groups_;
  std::multimap<std::uint64_t, DeferredMessage> deferred_;  ///< By position.
};

}  // namespace reprise
