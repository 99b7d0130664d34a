#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include "network/endpoint.hpp"

namespace reprise::storage {

/// A queue of messages for the program on this node. Posting and receiving are idempotent, so both can be retried.
class Mailbox {
 public:
  struct Delivery {
    ConnectionId connection = 0;
    std::string message;
  };

  /// Ignores the message unless `sequence` exceeds the last one from `sender`. Throws if the queue is full.
  void post_message(std::uint32_t sender, std::uint64_t sequence, std::string_view message) {
    if (auto& last_sequence = last_sequences_[sender]; sequence > last_sequence) {
      if (messages_.size() >= max_message_count) throw std::runtime_error("the receiver has a full queue");
      last_sequence = sequence;
      messages_.emplace_back(message);
    }
  }

  /// `connection` waits for message number `index`, and no longer needs the earlier ones.
  void request_message(ConnectionId connection, std::uint64_t index) {
    if (index < first_index_) return;  // A delayed request that the receiver has since repeated.
    for (; first_index_ < index && !messages_.empty(); ++first_index_) messages_.pop_front();
    if (index == first_index_) receiver_ = std::max(receiver_, connection);
  }

  std::optional<Delivery> take_delivery() {
    if (receiver_ == 0 || messages_.empty()) return std::nullopt;
    return Delivery{std::exchange(receiver_, 0), messages_.front()};
  }

 private:
  static constexpr std::size_t max_message_count = 2048;

  std::map<std::uint32_t, std::uint64_t> last_sequences_;
  std::deque<std::string> messages_;
  std::uint64_t first_index_ = 0;
  ConnectionId receiver_ = 0;
};

}  // namespace reprise::storage
