#include "messaging/messenger.hpp"

#include <fmt/format.h>

#include "messaging/relay.hpp"

namespace reprise {
namespace {

/// The buffer of a larger message grows as its bytes arrive, so that a corrupt size cannot exhaust the memory.
constexpr std::size_t max_preallocated_bytes = std::size_t{1} << 30;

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

Messenger::Peer& Messenger::create_peer(std::uint32_t node) {
  peers_[node] = std::make_unique<Peer>(Peer{CreditWindow(credit_bytes_)});
  return *peers_[node];
}

void Messenger::send(std::uint32_t destination, MessageKey key, std::string_view payload, Priority priority) {
  if (destination == layout_.node_index) return matcher_.deliver(destination, key, {payload});
  if (payload.size() >= min_large_payload_bytes ||
      !get_peer(destination).credit.take_credit(key.position, payload.size())) {
    return send_shared(destination, key, std::make_shared<const std::string>(payload), priority);
  }
  record_message(EventKind::message_sent, destination, key, payload.size());
  payload.copy(outbox_.append_message(destination, key, payload.size(), priority), payload.size());
  request_credit(destination);
}

void Messenger::send_shared(std::uint32_t destination, MessageKey key, SharedBytes payload, Priority priority) {
  record_message(EventKind::message_sent, destination, key, payload->size());
  CreditWindow& credit = get_peer(destination).credit;
  if (credit.take_credit(key.position, payload->size())) {
    outbox_.append_message(destination, key, std::move(payload), priority);
  } else {
    CreditWindow::DeferredMessage message{key, std::move(payload)};
    deferred_bytes_ += message.get_memory_bytes();
    credit.defer_message(std::move(message));
  }
  request_credit(destination);
}

void Messenger::send_control(std::uint32_t destination, Control type, std::string_view payload) {
  payload.copy(outbox_.append_message(destination, get_control_key(type), payload.size(), {}), payload.size());
}

void Messenger::request_credit(std::uint32_t node) {
  const std::uint64_t position = peers_[node]->credit.take_credit_request();
  if (position != no_position) send_control(node, Control::credit_request, view_bytes(position));
}

void Messenger::return_credit(std::uint32_t node, std::uint64_t released_position) {
  CreditWindow& credit = peers_[node]->credit;
  credit.return_credit(released_position);
  while (auto message = credit.take_deferred_message()) {
    deferred_bytes_ -= message->get_memory_bytes();
    outbox_.append_message(node, message->key, std::move(message->payload), {});
  }
  request_credit(node);
}

void Messenger::answer_credit_requests() {
  first_requested_position_ = no_position;
  const StreamMark mark = outbox_.get_mark();
  std::erase_if(requesting_peers_, [&](std::uint32_t node) {
    std::uint64_t& request = peers_[node]->requested_position;
    if (mark.position <= request) {
      first_requested_position_ = std::min(first_requested_position_, request);
      return false;
    }
    request = no_position;
    send_control(node, Control::mark, view_bytes(mark));
    return true;
  });
}

bool Messenger::poll(Duration timeout) {
  const std::uint64_t previous_count = frame_count_;
  bool has_sent = outbox_.send_large_payloads();
  transport_.poll(has_sent ? Duration::zero() : timeout, frame_handler_);
  has_sent |= outbox_.send_large_payloads();
  return has_sent || frame_count_ != previous_count;
}

void Messenger::receive_frame(std::uint32_t source, std::string_view frame) {
  ++frame_count_;
  PartialMessage& incoming = get_peer(source).incoming;
  if (incoming.received_bytes != 0) frame = receive_partial_message(source, incoming, frame);
  frame = receive_messages(source, frame, false);
  if (!frame.empty()) receive_partial_message(source, incoming, frame);
}

std::string_view Messenger::receive_messages(std::uint32_t source, std::string_view stream, bool is_relayed) {
  while (stream.size() >= sizeof(MessageHeader)) {
    const auto header = parse_payload<MessageHeader>(stream);
    if (stream.size() - sizeof(header) < header.size) break;
    receive_message(source, header.key, {stream.substr(sizeof(header), header.size)}, is_relayed);
    stream.remove_prefix(sizeof(header) + header.size);
  }
  return stream;
}

std::string_view Messenger::receive_partial_message(std::uint32_t source, PartialMessage& message,
                                                    std::string_view stream) {
  MessageHeader& header = message.header;
  if (message.received_bytes < sizeof header) {
    const std::size_t count =
        stream.copy(reinterpret_cast<char*>(&header) + message.received_bytes, sizeof header - message.received_bytes);
    stream.remove_prefix(count);
    message.received_bytes += count;
    if (message.received_bytes < sizeof header) return stream;
    message.payload.reserve(std::min(header.size, max_preallocated_bytes));
  }
  const std::size_t offset = message.received_bytes - sizeof header;
  const std::string_view bytes = stream.substr(0, header.size - offset);
  message.payload += bytes;
  message.received_bytes += bytes.size();
  if (offset + bytes.size() == header.size) {
    PartialMessage complete = std::exchange(message, {});
    receive_message(source, complete.header.key, {complete.payload, &complete.payload}, false);
  }
  return stream.substr(bytes.size());
}

void Messenger::receive_message(std::uint32_t source, MessageKey key, Payload payload, bool is_relayed) {
  if (key.tag != make_tag(MessageKind::control)) {
    record_message(EventKind::message_arrived, source, key, payload.bytes.size());
    matcher_.deliver(source, key, payload);
  } else if (key.position < control_handlers_.size() && !is_relayed) {
    receive_control(source, static_cast<Control>(key.position), payload.bytes);
  } else {
    throw Error(fmt::format("node {} sent the unknown control message {}", source, key.position));
  }
}

void Messenger::receive_relayed_frame(std::string_view payload) {
  const auto [source, destination] = parse_payload<RelayHeader>(payload);
  if (std::max(source, destination) >= layout_.node_count) {
    throw Error(
        fmt::format("a relayed frame from node {} to node {} names a node outside the run", source, destination));
  }
  if (destination != layout_.node_index) return send_control(destination, Control::relay, payload);
  ++get_peer(source).relayed_frame_count;
  if (!receive_messages(source, payload.substr(sizeof(RelayHeader)), true).empty()) {
    throw Error(fmt::format("a relayed frame from node {} is truncated", source));
  }
}

void Messenger::receive_control(std::uint32_t source, Control type, std::string_view payload) {
  if (type == Control::mark) return_credit(source, parse_payload<StreamMark>(payload).position);
  if (type == Control::relay) receive_relayed_frame(payload);
  if (type == Control::credit_request) {
    std::uint64_t& request = peers_[source]->requested_position;
    if (request == no_position) requesting_peers_.push_back(source);
    request = std::min({request, parse_payload<std::uint64_t>(payload), no_position - 1});
    answer_credit_requests();
  }
  if (const ControlHandler& handler = control_handlers_[static_cast<int>(type)]) handler(source, payload);
}

std::uint64_t Messenger::find_oldest_open_position() const {
  std::uint64_t oldest = no_position;
  for (const auto& [source, position] : list_expectations()) oldest = std::min(oldest, position);
  for (const std::unique_ptr<Peer>& peer : peers_) {
    if (peer) oldest = std::min(oldest, peer->credit.get_oldest_deferred_position());
  }
  return oldest;
}

}  // namespace reprise
