#include "messaging/message_matcher.hpp"

namespace reprise {
namespace {

/// A node index has at most 20 bits.
constexpr int source_shift = 44;

}  // namespace

MessageMatcher::SlotKey MessageMatcher::get_slot_key(std::uint32_t source, MessageKey key) {
  return {key.position, key.tag | std::uint64_t{source} << source_shift};
}

void MessageMatcher::deliver_to_slot(MessageKey key, Payload payload) {
  const std::uint32_t source = payload.source;
  const auto [slot, is_new] = slots_.try_emplace(get_slot_key(source, key));
  if (is_new) {
    slot->second.payload = payload.buffer != nullptr ? payload.take_string() : pool_.copy_bytes(payload.bytes);
    ++sources_[source].early_count;
    return;
  }
  const Handler handler = std::move(slot->second.handler);
  if (!handler) throw_divergence(layout_.node_index, source, key.position);
  slots_.erase(slot);
  handler(payload);
}

void MessageMatcher::expect(std::uint32_t source, MessageKey key, Handler handler) {
  const auto [slot, is_new] = slots_.try_emplace(get_slot_key(source, key));
  if (is_new) {
    slot->second.handler = std::move(handler);
    return;
  }
  std::string payload = std::move(slot->second.payload);
  slots_.erase(slot);
  --sources_[source].early_count;
  handler({payload, &payload, source});
  pool_.return_buffer(std::move(payload));
}

bool MessageMatcher::deliver_early_transfer(std::uint32_t source, const TransferQueue::Entry& entry) {
  if (!slots_.contains(get_slot_key(source, entry.key))) return false;
  expect(source, entry.key,
         [&](Payload payload) { transfer_handler_->receive_transfer(entry.operation, *entry.slice, payload); });
  return true;
}

std::byte* MessageMatcher::find_destination(std::uint32_t source, MessageHeader header) {
  const TransferQueue::Entry* entry = sources_[source].transfers.find_entry(header.key);
  return entry != nullptr ? transfer_handler_->find_destination(entry->operation, header.size) : nullptr;
}

void MessageMatcher::finish_transfer(std::uint32_t source, MessageKey key) {
  TransferQueue& transfers = sources_[source].transfers;
  transfer_handler_->finish_transfer(transfers.remove_entry(*transfers.find_entry(key)));
}

std::map<std::uint32_t, std::uint64_t> MessageMatcher::list_expectations() const {
  std::map<std::uint32_t, std::uint64_t> positions;
  for (std::uint32_t source = 0; source < sources_.size(); ++source) {
    const std::uint64_t position = sources_[source].transfers.get_oldest_position();
    if (position != no_position) positions[source] = position;
  }
  for (const auto& [key, slot] : slots_) {
    if (!slot.handler) continue;
    std::uint64_t& position = positions.try_emplace(key.second >> source_shift, key.first).first->second;
    position = std::min(position, key.first);
  }
  return positions;
}

}  // namespace reprise
