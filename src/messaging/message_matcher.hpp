#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "messaging/buffer_pool.hpp"
#include "messaging/transfer_queue.hpp"

namespace reprise {

/// Pairs each message with its consumer, whichever comes first.
class MessageMatcher {
 public:
  using Handler = std::function<void(Payload payload)>;

  MessageMatcher(NodeLayout layout, BufferPool& pool) : layout_(layout), pool_(pool), sources_(layout.node_count) {}

  void set_transfer_handler(TransferHandler& handler) { transfer_handler_ = &handler; }
  /// Passes the message to the TransferHandler: now, if it has arrived. Calls must be in program order.
  void expect_transfer(std::uint32_t source, const TransferQueue::Entry& entry) {
    if (sources_[source].early_count != 0 && deliver_early_transfer(source, entry)) return;
    sources_[source].transfers.push_entry(entry);
  }
  /// The memory to which the message may be written while it arrives, or null. If that is used, finish_transfer()
  /// replaces deliver().
  std::byte* find_destination(std::uint32_t source, MessageHeader header);
  void finish_transfer(std::uint32_t source, MessageKey key);

  /// Calls `handler` with the message: now, if it has arrived.
  void expect(std::uint32_t source, MessageKey key, Handler handler);
  void deliver(MessageKey key, Payload payload) {
    TransferQueue& transfers = sources_[payload.source].transfers;
    if (TransferQueue::Entry* entry = transfers.find_entry(key)) {
      transfer_handler_->receive_transfer(transfers.remove_entry(*entry), *entry->slice, payload);
    } else {
      deliver_to_slot(key, payload);
    }
  }
  /// For each source, the position of the oldest message that is expected from it.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> list_expectations() const;

 private:
  /// Either a handler that waits for its message, or the reverse.
  struct Slot {
    Handler handler;
    std::string payload;
  };
  struct Source {
    TransferQueue transfers;
    std::size_t early_count = 0;  ///< Its messages in `slots_`.
  };
  using SlotKey = std::pair<std::uint64_t, std::uint64_t>;

  static SlotKey get_slot_key(std::uint32_t source, MessageKey key);
  void deliver_to_slot(MessageKey key, Payload payload);
  bool deliver_early_transfer(std::uint32_t source, const TransferQueue::Entry& entry);

  NodeLayout layout_;
  BufferPool& pool_;
  TransferHandler* transfer_handler_ = nullptr;
  std::vector<Source> sources_;
  absl::flat_hash_map<SlotKey, Slot> slots_;
};

}  // namespace reprise
