#include "messaging/messenger.hpp"

#include <fmt/format.h>

#include <cmath>

#include "analysis/recording.hpp"

namespace reprise {
namespace {

constexpr int source_shift = 40;
constexpr std::size_t deferred_overhead_bytes = 128;  ///< A map node and a string.

/// Bounds the state for a peer that seldom replies, and so seldom returns credit.
constexpr std::size_t max_early_group_count = 32;

/// A node that sends more frames than this at once, such as the home of a field that all nodes read, uses relays.
constexpr std::size_t max_direct_frame_count = 32;
/// The cost of a larger frame is in its bytes, which a relay would double.
constexpr std::size_t max_relayed_frame_bytes = 2048;

/// Starts the payload of Control::relay. The messages follow.
struct RelayHeader {
  std::uint32_t source;
  std::uint32_t destination;
};

/// The nodes form groups of about the square root of their number, and each source has its own relay in each group.
std::uint32_t choose_relay(NodeLayout layout, std::uint32_t destination) {
  const auto group_size = static_cast<std::uint32_t>(std::ceil(std::sqrt(layout.node_count)));
  const std::uint32_t first = destination - destination % group_size;
  return first + layout.node_index % group_size % std::min(group_size, layout.node_count - first);
}

/// Frames carry a byte stream of these headers, each followed by its payload.
struct MessageHeader {
  MessageKey key;
  std::uint64_t size = 0;
};

void append_message(std::string& stream, MessageKey key, std::string_view payload) {
  stream.append(view_bytes(MessageHeader{key, payload.size()})).append(payload);
}

MessageKey get_control_key(Control type) { return {static_cast<std::uint64_t>(type), make_tag(MessageKind::control)}; }

/// Empties a buffer, without keeping the memory of an unusually large message.
void reset_buffer(std::string& buffer) {
  if (buffer.capacity() > (std::size_t{1} << 20)) std::string().swap(buffer);
  buffer.clear();
}

}  // namespace

void throw_divergence(std::uint32_t node, std::uint32_t other_node, std::uint64_t position) {
  throw Error(fmt::format(
      "the program diverged: node {} and node {} made different calls at or before stream position {}. Every node must "
      "make the same calls with the same arguments, whatever its clock, addresses or environment",
      std::min(node, other_node), std::max(node, other_node), position));
}

Messenger::Messenger(Transport& transport, NodeLayout layout, std::size_t credit_bytes, Profiler* profiler)
    : transport_(transport),
      layout_(layout),
      credit_bytes_(credit_bytes),
      profiler_(profiler),
      frame_handler_([this](std::uint32_t source, std::string_view frame) { receive_frame(source, frame); }),
      peers_(layout.node_count) {}

Messenger::Peer& Messenger::get_peer(std::uint32_t node) {
  std::unique_ptr<Peer>& peer = peers_.at(node);
  if (!peer) peer = std::make_unique<Peer>();
  return *peer;
}

std::string& Messenger::get_outgoing(std::uint32_t node, Priority priority) {
  Peer& peer = get_peer(node);
  if (peer.outgoing.empty()) {
    peer.frame_index = pending_frames_.size();
    pending_frames_.push_back({priority, node});
  }
  PendingFrame& frame = pending_frames_[peer.frame_index];
  // A more critical message has a hold limit of its own.
  if (priority.rank > frame.rank) frame.hold_start_time.reset();
  frame.urgency = std::max(frame.urgency, priority.urgency);
  frame.rank = std::max(frame.rank, priority.rank);
  frame.position = std::min(frame.position, priority.position);
  return peer.outgoing;
}

void Messenger::send(std::uint32_t destination, MessageKey key, std::string_view payload, Priority priority) {
  if (destination == layout_.node_index) {
    deliver(destination, key, payload);
    return;
  }
  if (profiler_ != nullptr)
    profiler_->record_message(EventKind::message_sent, destination, key.position, key.tag, payload.size());
  Peer& peer = get_peer(destination);
  if (take_credit(peer, key.position, sizeof(MessageHeader) + payload.size())) {
    append_message(get_outgoing(destination, priority), key, payload);
  } else {
    append_message(peer.deferred.emplace(key.position, "")->second, key, payload);
    deferred_bytes_ += deferred_overhead_bytes + sizeof(MessageHeader) + payload.size();
  }
  request_credit(destination);
}

void Messenger::send_control(std::uint32_t destination, Control type, std::string_view payload) {
  append_message(get_outgoing(destination), get_control_key(type), payload);
}

// A message whose consumer the peer has released needs no credit: the peer's own window bounds those. The oldest
// unfinished operation of the run is such a consumer, so credits cannot deadlock.
bool Messenger::take_credit(Peer& peer, std::uint64_t position, std::size_t bytes) const {
  if (position < peer.released_position) return true;
  if (peer.early_bytes + bytes > credit_bytes_) return false;
  if (peer.early_groups.empty() || peer.early_groups.back().second >= credit_bytes_ / max_early_group_count) {
    peer.early_groups.emplace_back(0, 0);
  }
  auto& [last_position, group_bytes] = peer.early_groups.back();
  last_position = std::max(last_position, position);
  group_bytes += bytes;
  peer.early_bytes += bytes;
  return true;
}

void Messenger::request_credit(std::uint32_t node) {
  Peer& peer = *peers_[node];
  std::uint64_t position = peer.deferred.empty() ? no_position : peer.deferred.begin()->first;
  if (peer.early_bytes > credit_bytes_ / 2 && peer.sent_request == no_position) {
    position = std::min(position, peer.early_groups[peer.early_groups.size() / 2].first);
  }
  if (position >= peer.sent_request) return;
  peer.sent_request = position;
  send_control(node, Control::credit_request, view_bytes(position));
}

void Messenger::return_credit(std::uint32_t node, std::uint64_t released_position) {
  Peer& peer = *peers_[node];
  peer.released_position = released_position;
  if (released_position > peer.sent_request) peer.sent_request = no_position;
  for (; !peer.early_groups.empty() && peer.early_groups.front().first < released_position;
       peer.early_groups.pop_front()) {
    peer.early_bytes -= peer.early_groups.front().second;
  }
  for (auto message = peer.deferred.begin();
       message != peer.deferred.end() && take_credit(peer, message->first, message->second.size());
       message = peer.deferred.erase(message)) {
    get_outgoing(node) += message->second;
    deferred_bytes_ -= deferred_overhead_bytes + message->second.size();
  }
  request_credit(node);
}

void Messenger::answer_credit_requests() {
  first_requested_position_ = no_position;
  std::erase_if(requesting_peers_, [this](std::uint32_t node) {
    std::uint64_t& request = peers_[node]->received_request;
    if (mark_.position <= request) {
      first_requested_position_ = std::min(first_requested_position_, request);
      return false;
    }
    request = no_position;
    send_control(node, Control::mark, view_bytes(mark_));
    return true;
  });
}

void Messenger::send_due_frames() {
  if (due_frames_.size() > max_direct_frame_count) relay_small_frames();
  for (const PendingFrame& frame : due_frames_) flush_peer(frame.peer);
  due_frames_.clear();
}

void Messenger::relay_small_frames() {
  std::vector<PendingFrame> direct_frames;
  std::map<std::uint32_t, std::vector<PendingFrame>> frames_by_relay;
  for (const PendingFrame& frame : due_frames_) {
    // An urgent frame may hold control messages, which must stay in order.
    const bool is_small =
        frame.urgency != Urgency::urgent && peers_[frame.peer]->outgoing.size() <= max_relayed_frame_bytes;
    const std::uint32_t relay = choose_relay(layout_, frame.peer);
    (is_small && relay != frame.peer && relay != layout_.node_index ? frames_by_relay[relay] : direct_frames)
        .push_back(frame);
  }
  due_frames_ = std::move(direct_frames);
  for (const auto& [relay, frames] : frames_by_relay) {
    if (frames.size() == 1) {
      due_frames_.push_back(frames.front());
      continue;
    }
    // A frame that is held for the relay leaves now.
    const auto is_for_relay = [relay = relay](const PendingFrame& frame) { return frame.peer == relay; };
    std::erase_if(pending_frames_, is_for_relay);
    if (std::ranges::none_of(due_frames_, is_for_relay)) due_frames_.push_back({{}, relay});
    for (const PendingFrame& frame : frames) {
      Peer& peer = *peers_[frame.peer];
      const RelayHeader header{layout_.node_index, frame.peer};
      append_message(get_peer(relay).outgoing, get_control_key(Control::relay),
                     std::string(view_bytes(header)) + peer.outgoing);
      ++peer.relay_counts.sent;
      finish_frame(frame.peer, profiler_ != nullptr ? profiler_->get_time() : 0);
    }
  }
  for (std::size_t index = 0; index < pending_frames_.size(); ++index)
    peers_[pending_frames_[index].peer]->frame_index = index;
}

void Messenger::flush_peer(std::uint32_t node) {
  const std::int64_t start_time = profiler_ != nullptr ? profiler_->get_time() : 0;
  Peer& peer = *peers_[node];
  append_message(peer.outgoing, get_control_key(Control::mark), view_bytes(mark_));
  for (std::size_t offset = 0; offset < peer.outgoing.size(); offset += max_frame_bytes) {
    transport_.send(node, std::string_view(peer.outgoing).substr(offset, max_frame_bytes));
  }
  finish_frame(node, start_time);
}

void Messenger::finish_frame(std::uint32_t node, std::int64_t start_time) {
  Peer& peer = *peers_[node];
  if (profiler_ != nullptr) profiler_->record_flush(start_time, node, peer.outgoing.size());
  reset_buffer(peer.outgoing);
}

bool Messenger::poll(Duration timeout) {
  const std::uint64_t previous_count = frame_count_;
  transport_.poll(timeout, frame_handler_);
  return frame_count_ != previous_count;
}

void Messenger::receive_frame(std::uint32_t source, std::string_view frame) {
  ++frame_count_;
  std::string& incoming = get_peer(source).incoming;
  const bool is_continuation = !incoming.empty();
  const std::string_view stream =
      receive_messages(source, is_continuation ? std::string_view(incoming.append(frame)) : frame, false);
  if (!is_continuation) {
    incoming = stream;
  } else if (stream.empty()) {
    reset_buffer(incoming);
  } else {
    incoming.erase(0, incoming.size() - stream.size());
  }
}

std::string_view Messenger::receive_messages(std::uint32_t source, std::string_view stream, bool is_relayed) {
  while (stream.size() >= sizeof(MessageHeader)) {
    const auto header = parse_payload<MessageHeader>(stream);
    if (stream.size() - sizeof(header) < header.size) break;
    const std::string_view payload = stream.substr(sizeof(header), header.size);
    stream.remove_prefix(sizeof(header) + header.size);
    if (header.key.tag != make_tag(MessageKind::control)) {
      if (profiler_ != nullptr)
        profiler_->record_message(EventKind::message_arrived, source, header.key.position, header.key.tag,
                                  payload.size());
      deliver(source, header.key, payload);
    } else if (header.key.position < control_handlers_.size() && !is_relayed) {
      receive_control(source, static_cast<Control>(header.key.position), payload);
    } else {
      throw Error(fmt::format("node {} sent the unknown control message {}", source, header.key.position));
    }
  }
  return stream;
}

void Messenger::receive_relayed_frame(std::string_view payload) {
  const auto [source, destination] = parse_payload<RelayHeader>(payload);
  if (std::max(source, destination) >= layout_.node_count) {
    throw Error(
        fmt::format("a relayed frame from node {} to node {} names a node outside the run", source, destination));
  }
  if (destination != layout_.node_index) return send_control(destination, Control::relay, payload);
  ++get_peer(source).relay_counts.received;
  if (!receive_messages(source, payload.substr(sizeof(RelayHeader)), true).empty()) {
    throw Error(fmt::format("a relayed frame from node {} is truncated", source));
  }
}

void Messenger::receive_control(std::uint32_t source, Control type, std::string_view payload) {
  if (type == Control::mark) return_credit(source, parse_payload<StreamMark>(payload).position);
  if (type == Control::relay) receive_relayed_frame(payload);
  if (type == Control::credit_request) {
    std::uint64_t& request = peers_[source]->received_request;
    if (request == no_position) requesting_peers_.push_back(source);
    request = std::min({request, parse_payload<std::uint64_t>(payload), no_position - 1});
    answer_credit_requests();
  }
  if (const ControlHandler& handler = control_handlers_[static_cast<int>(type)]) handler(source, payload);
}

void Messenger::deliver(std::uint32_t source, MessageKey key, std::string_view payload) {
  const auto [slot, is_new] = slots_.try_emplace({key.position, key.tag | std::uint64_t{source} << source_shift});
  if (is_new) {
    slot->second.payload = payload;
    return;
  }
  const Handler handler = std::move(slot->second.handler);
  if (!handler) throw_divergence(layout_.node_index, source, key.position);
  slots_.erase(slot);
  handler(std::string(payload));
}

void Messenger::expect(std::uint32_t source, MessageKey key, Handler handler) {
  const auto [slot, is_new] = slots_.try_emplace({key.position, key.tag | std::uint64_t{source} << source_shift});
  if (is_new) {
    slot->second.handler = std::move(handler);
    return;
  }
  std::string payload = std::move(slot->second.payload);
  slots_.erase(slot);
  handler(std::move(payload));
}

std::map<std::uint32_t, std::uint64_t> Messenger::list_expectations() const {
  std::map<std::uint32_t, std::uint64_t> positions;
  for (const auto& [key, slot] : slots_) {
    if (!slot.handler) continue;
    std::uint64_t& position = positions.try_emplace(key.second >> source_shift, key.first).first->second;
    position = std::min(position, key.first);
  }
  return positions;
}

std::optional<std::uint64_t> Messenger::find_oldest_open_position() const {
  std::uint64_t oldest = no_position;
  for (const auto& [source, position] : list_expectations()) oldest = std::min(oldest, position);
  for (const std::unique_ptr<Peer>& peer : peers_) {
    if (peer && !peer->deferred.empty()) oldest = std::min(oldest, peer->deferred.begin()->first);
  }
  return oldest == no_position ? std::nullopt : std::optional(oldest);
}

}  // namespace reprise
