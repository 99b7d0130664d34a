#include "messaging/outbox.hpp"

#include <map>

#include "messaging/relay.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

constexpr std::uint32_t mark_interval = 16;
constexpr std::size_t max_kept_buffer_bytes = std::size_t{1} << 20;
/// A payload of 256 KiB fits with its headers.
constexpr std::size_t max_socket_piece_bytes = (std::size_t{256} << 10) + 1024;
constexpr std::size_t max_held_bytes = max_socket_piece_bytes / 2;
/// Beyond this many bytes, a channel's large payloads wait while the transport has queued as many.
constexpr std::size_t max_transport_queue_bytes = std::size_t{4} << 20;

}  // namespace

Outbox::Channel& Outbox::create_channel(std::uint32_t peer) {
  channels_[peer] = std::make_unique<Channel>();
  channels_[peer]->frame.peer = peer;
  return *channels_[peer];
}

Outbox::Channel& Outbox::get_pending_channel(std::uint32_t peer, Deadline deadline) {
  Channel& channel = get_channel(peer);
  if (!std::exchange(channel.is_pending, true)) {
    channel.is_shared = channel.is_shared || transport_.is_shared(peer);
    // A frame in shared memory costs no more than its bytes.
    channel.frame.deadline = channel.is_shared ? Deadline{} : deadline;
    pending_channels_.push_back(&channel);
  } else if (Deadline& earliest = channel.frame.deadline; !earliest.is_immediate()) {
    earliest.position = channel.size > max_held_bytes ? 0 : std::min(earliest.position, deadline.position);
    if (is_earlier(deadline.round, earliest.round)) earliest.round = deadline.round;
  }
  return channel;
}

void Outbox::append_message(std::uint32_t peer, MessageKey key, SharedBytes payload, Deadline deadline) {
  const std::string_view bytes = *payload;
  if (bytes.size() < min_large_payload_bytes) {
    bytes.copy(append_message(peer, key, bytes.size(), deadline), bytes.size());
    return;
  }
  append_large_message(get_pending_channel(peer, deadline), key, {bytes, std::move(payload)});
}

void Outbox::append_borrowed_message(std::uint32_t peer, MessageKey key, std::string_view payload,
                                     std::uint64_t operation) {
  ++borrowed_count_;
  // A hold would delay the successors of `operation`, and the cost of this frame is in its bytes.
  append_large_message(get_pending_channel(peer, {}), key, {payload, nullptr, operation});
}

void Outbox::append_large_message(Channel& channel, MessageKey key, Part payload) {
  channel.append_header({key, payload.bytes.size()}, 0);
  seal_buffer(channel);
  append_part(channel, std::move(payload));
}

void Outbox::copy_borrowed_payloads() {
  for (Channel* channel : streaming_channels_) {
    for (Part& part : channel->parts) {
      if (part.operation == no_operation) continue;
      part.owner = std::make_shared<const std::string>(part.bytes);
      part.bytes = *part.owner;
      finish_borrowing(part);
    }
  }
}

void Outbox::finish_borrowing(Part& part) {
  --borrowed_count_;
  transfer_handler_->finish_transfer(std::exchange(part.operation, no_operation));
}

void Outbox::append_part(Channel& channel, Part part) {
  queued_bytes_ += part.bytes.size();
  channel.unflushed_part_bytes += part.bytes.size();
  channel.parts.push_back(std::move(part));
}

void Outbox::seal_buffer(Channel& channel) {
  if (channel.size == 0) return;
  const auto bytes = std::make_shared<const std::string>(channel.get_buffered_bytes());
  channel.size = 0;
  append_part(channel, {*bytes, bytes});
}

void Outbox::offer_relay(std::uint32_t peer, std::uint32_t relay) {
  Channel& channel = get_channel(peer);
  if (channel.has_sent_directly || channel.relayed_frame_count >= max_relayed_frames_before_connecting) return;
  if (!std::exchange(channel.offered_relay, relay)) ++offered_relay_count_;
}

void Outbox::send_due_frames() {
  const bool is_burst = due_channels_.size() > max_direct_frame_count;
  if (is_burst || offered_relay_count_ != 0) relay_frames(is_burst);
  for (Channel* channel : due_channels_) send_frame(*channel);
  due_channels_.clear();
  send_large_payloads();
}

std::uint32_t Outbox::choose_next_hop(const Channel& channel, bool is_burst) const {
  const std::uint32_t peer = channel.frame.peer;
  // An immediate frame may hold control messages, which must stay in order.
  if (channel.frame.deadline.is_immediate() || !channel.parts.empty()) return peer;
  const bool is_small = is_burst && channel.size <= max_relayed_frame_bytes;
  const std::uint32_t relay = channel.offered_relay.value_or(is_small ? choose_relay(layout_, peer) : peer);
  return relay == layout_.node_index ? peer : relay;
}

void Outbox::relay_frames(bool is_burst) {
  std::map<std::uint32_t, std::vector<Channel*>> channels_by_relay;
  for (Channel* channel : std::exchange(due_channels_, {})) {
    const std::uint32_t next_hop = choose_next_hop(*channel, is_burst);
    (next_hop == channel->frame.peer ? due_channels_ : channels_by_relay[next_hop]).push_back(channel);
  }
  // The frame of a relay is not relayed itself.
  for (auto& [relay, channels] : channels_by_relay) {
    const auto direct = std::ranges::partition(
        channels, [&](const Channel* channel) { return !channels_by_relay.contains(channel->frame.peer); });
    due_channels_.insert(due_channels_.end(), direct.begin(), direct.end());
    channels.erase(direct.begin(), direct.end());
  }
  for (const auto& [relay, channels] : channels_by_relay) {
    if (channels.empty() || (channels.size() == 1 && !channels.front()->offered_relay)) {
      due_channels_.insert(due_channels_.end(), channels.begin(), channels.end());
      continue;
    }
    // A frame that is held for the relay leaves now.
    Channel& relay_channel = get_channel(relay);
    std::erase(pending_channels_, &relay_channel);
    if (std::ranges::count(due_channels_, &relay_channel) == 0) due_channels_.push_back(&relay_channel);
    for (Channel* channel : channels) append_relayed_frame(relay_channel, *channel);
  }
}

void Outbox::append_relayed_frame(Channel& relay_channel, Channel& channel) {
  const RelayHeader header{layout_.node_index, channel.frame.peer};
  const std::size_t size = sizeof header + channel.size;
  char* payload = relay_channel.append_header({get_control_key(Control::relay), size}, size);
  std::memcpy(payload, &header, sizeof header);
  std::memcpy(payload + sizeof header, channel.buffer.data(), channel.size);
  ++channel.relayed_frame_count;
  finish_frame(channel, profiler_ != nullptr ? profiler_->get_time() : 0);
}

void Outbox::append_mark_if_due(Channel& channel) const {
  if (channel.frames_until_mark-- != 0) return;
  channel.frames_until_mark = mark_interval - 1;
  detail::store_value(channel.append_header({get_control_key(Control::mark), sizeof mark_}, sizeof mark_), mark_);
}

bool Outbox::send_in_place(std::uint32_t peer, MessageHeader header, absl::FunctionRef<void(char*)> gather) {
  Channel& channel = get_channel(peer);
  const std::size_t max_size = channel.size + 2 * sizeof header + sizeof mark_ + header.size;
  if (!channel.is_shared || !channel.parts.empty() || max_size > max_reserved_bytes) return false;
  const std::span<char> frame = transport_.reserve(peer, max_size);
  if (frame.empty()) return false;
  append_mark_if_due(channel);
  const std::size_t offset = channel.get_buffered_bytes().copy(frame.data(), channel.size) + sizeof header;
  detail::store_value(frame.data() + channel.size, header);
  gather(frame.data() + offset);
  const std::int64_t start_time = profiler_ != nullptr ? profiler_->get_time() : 0;
  channel.size = offset + header.size;
  transport_.commit(peer, channel.size);
  if (channel.is_pending) std::erase(pending_channels_, &channel);
  finish_frame(channel, start_time);
  return true;
}

void Outbox::send_frame(Channel& channel) {
  const std::int64_t start_time = profiler_ != nullptr ? profiler_->get_time() : 0;
  channel.has_sent_directly = true;
  ++experiment::frames;
  append_mark_if_due(channel);
  if (channel.parts.empty() && channel.size <= max_socket_piece_bytes) {
    if (round_trip_meter_ != nullptr && !channel.is_shared) {
      const RoundTripMeter::Timestamp timestamp = round_trip_meter_->create_timestamp(channel.frame.peer);
      constexpr std::size_t size = sizeof timestamp;
      detail::store_value(channel.append_header({get_control_key(Control::timestamp), size}, size), timestamp);
    }
    transport_.send(channel.frame.peer, channel.get_buffered_bytes());
  } else {
    seal_buffer(channel);
    if (!std::exchange(channel.is_streaming, true)) streaming_channels_.push_back(&channel);
  }
  finish_frame(channel, start_time);
}

void Outbox::finish_frame(Channel& channel, std::int64_t start_time) {
  if (profiler_ != nullptr)
    profiler_->record_flush(start_time, channel.frame.peer, channel.unflushed_part_bytes + channel.size);
  if (channel.buffer.size() > max_kept_buffer_bytes) channel.buffer = std::vector<char>();
  channel.size = 0;
  channel.unflushed_part_bytes = 0;
  channel.is_pending = false;
  if (std::exchange(channel.offered_relay, std::nullopt)) --offered_relay_count_;
}

bool Outbox::stream_channels(bool is_forced) {
  const std::size_t previous_bytes = queued_bytes_;
  std::erase_if(streaming_channels_, [&](Channel* channel) {
    while (!channel->parts.empty()) {
      if (!send_piece(*channel, is_forced)) return false;
    }
    channel->streamed_bytes = 0;
    channel->is_streaming = false;
    return true;
  });
  return queued_bytes_ != previous_bytes;
}

bool Outbox::send_piece(Channel& channel, bool is_forced) {
  const std::uint32_t peer = channel.frame.peer;
  if (!is_forced && std::min(channel.streamed_bytes, transport_.get_queued_bytes()) >= max_transport_queue_bytes) {
    return false;
  }
  const bool is_shared = !is_forced && transport_.is_shared(peer);
  const std::size_t max_size = is_shared ? max_reserved_bytes : max_socket_piece_bytes;
  std::size_t size = 0;
  piece_.clear();
  for (auto part = channel.parts.begin(); part != channel.parts.end() && size < max_size; ++part) {
    size += piece_.emplace_back(part->bytes.substr(0, max_size - size)).size();
  }
  if (is_shared) {
    const std::span<char> frame = transport_.reserve(peer, size);
    if (frame.empty()) return false;
    char* cursor = frame.data();
    for (const std::string_view bytes : piece_) cursor += bytes.copy(cursor, bytes.size());
    transport_.commit(peer, size);
  } else {
    transport_.send_parts(peer, piece_);
  }
  channel.streamed_bytes += size;
  queued_bytes_ -= size;
  for (const std::string_view bytes : piece_) {
    Part& part = channel.parts.front();
    part.bytes.remove_prefix(bytes.size());
    if (!part.bytes.empty()) break;
    if (part.operation != no_operation) finish_borrowing(part);
    channel.parts.pop_front();
  }
  return true;
}

}  // namespace reprise
