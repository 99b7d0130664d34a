#include "messaging/message_matcher.hpp"

namespace reprise {
namespace {

/// A node index has at most 20 bits.
constexpr int source_shift = 44;

}  // namespace

MessageMatcher::SlotKey MessageMatcher::get_slot_key(std::uint32_t source, MessageKey key) {
  return {key.position, key.tag | std::uint64_t{source} << source_shift};
}

void MessageMatcher::deliver(std::uint32_t source, MessageKey key, Payload payload) {
  const auto [slot, is_new] = slots_.try_emplace(get_slot_key(source, key));
  if (is_new) {
    slot->second.payload = payload.take_string();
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
  handler({payload, &payload});
}

std::map<std::uint32_t, std::uint64_t> MessageMatcher::list_expectations() const {
  std::map<std::uint32_t, std::uint64_t> positions;
  for (const auto& [key, slot] : slots_) {
    if (!slot.handler) continue;
    std::uint64_t& position = positions.try_emplace(key.second >> source_shift, key.first).first->second;
    position = std::min(position, key.first);
  }
  return positions;
}

}  // namespace reprise
