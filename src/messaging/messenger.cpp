#include "messaging/messenger.hpp"

#include <fmt/format.h>

#include "messaging/relay.hpp"

namespace reprise {
namespace {

/// The buffer of a larger message grows as its bytes arrive, so that a corrupt size cannot exhaust the memory.
constexpr std::size_t max_preallocated_bytes = std::size_t{1} << 30;
/// The most that a header alone allocates. The rest follows once this many bytes have arrived.
constexpr std::size_t max_initial_bytes = std::size_t{16} << 20;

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

void Messenger::send(std::uint32_t destination, MessageKey key, std::string_view payload, Deadline deadline) {
  if (destination == layout_.node_index) return matcher_.deliver(key, {payload, nullptr, destination});
  send_transfer({destination, {key, payload.size()}, deadline},
                [payload](char* bytes) { payload.copy(bytes, payload.size()); });
}

bool Messenger::send_separate_transfer(const Transfer& transfer, absl::FunctionRef<void(char*)> gather) {
  const auto [key, size] = transfer.header;
  const std::uint32_t destination = transfer.destination;
  if (transfer.memory != nullptr && peers_[destination]->credit.take_credit(key.position, size)) {
    record_message(EventKind::message_sent, destination, key, size);
    outbox_.append_borrowed_message(destination, key, {reinterpret_cast<const char*>(transfer.memory), size},
                                    transfer.operation);
    request_credit(destination);
    return false;
  }
  const std::shared_ptr<std::string> payload(new std::string(pool_.take_buffer(size)), [this](std::string* buffer) {
    pool_.return_buffer(std::move(*buffer));
    delete buffer;
  });
  payload->resize(size);
  gather(payload->data());
  send_shared(destination, key, payload, transfer.deadline);
  return true;
}

std::vector<std::uint64_t> Messenger::take_transfer_counts() {
  std::vector<std::uint64_t> counts(peers_.size());
  for (std::size_t node = 0; node < peers_.size(); ++node) {
    if (peers_[node]) counts[node] = std::exchange(peers_[node]->transfer_count, 0);
  }
  return counts;
}

double Messenger::take_transfer_share() {
  const auto transfer_count = static_cast<double>(std::exchange(recent_transfer_count_, 0));
  const auto reduction_count =
      static_cast<double>(reduction_message_count_ - std::exchange(earlier_reduction_count_, reduction_message_count_));
  return reduction_count == 0 ? 1 : transfer_count / (transfer_count + reduction_count);
}

Duration Messenger::take_mean_round_trip_time(Clock& clock) {
  if (round_trip_meter_) return round_trip_meter_->take_mean_time();
  if (measure_high_round_trip_time()) outbox_.set_round_trip_meter(round_trip_meter_.emplace(clock));
  return {};
}

void Messenger::send_shared(std::uint32_t destination, MessageKey key, SharedBytes payload, Deadline deadline) {
  record_message(EventKind::message_sent, destination, key, payload->size());
  CreditWindow& credit = get_peer(destination).credit;
  if (credit.take_credit(key.position, payload->size())) {
    outbox_.append_message(destination, key, std::move(payload), deadline);
  } else {
    CreditWindow::DeferredMessage message{key, std::move(payload)};
    deferred_bytes_ += message.get_memory_bytes();
    credit.defer_message(std::move(message));
  }
  request_credit(destination);
}

void Messenger::send_control(std::uint32_t destination, Control type, std::string_view payload) {
  reduction_message_count_ += type == Control::reduction ? 1 : 0;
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

bool Messenger::poll_quickly() {
  const std::uint64_t previous_count = frame_count_;
  needs_socket_polls_ = !transport_.poll_shared(frame_handler_);
  if (needs_socket_polls_) transport_.poll(Duration::zero(), frame_handler_);
  return outbox_.send_large_payloads() || frame_count_ != previous_count;
}

void Messenger::receive_frame(std::uint32_t source, std::string_view frame) {
  ++frame_count_;
  Peer& peer = get_peer(source);
  peer.received_bytes += frame.size();
  if (peer.received_bytes > credit_bytes_ / 64) {
    peer.received_bytes = 0;
    outbox_.request_mark(source);
  }
  PartialMessage& incoming = peer.incoming;
  if (incoming.received_bytes != 0) frame = receive_partial_message(source, incoming, frame);
  frame = receive_messages(source, frame, false);
  if (!frame.empty()) receive_partial_message(source, incoming, frame);
}

std::string_view Messenger::receive_messages(std::uint32_t source, std::string_view stream, bool is_relayed) {
  while (stream.size() >= sizeof(MessageHeader)) {
    const auto header = parse_payload<MessageHeader>(stream);
    if (stream.size() - sizeof(header) < header.size) break;
    receive_message(header.key, {stream.substr(sizeof(header), header.size), nullptr, source}, is_relayed);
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
    message.destination = matcher_.find_destination(source, header);
    if (message.destination == nullptr) message.payload = pool_.take_buffer(std::min(header.size, max_initial_bytes));
    message.payload.clear();
  }
  const std::size_t offset = message.received_bytes - sizeof header;
  const std::string_view bytes = stream.substr(0, header.size - offset);
  if (message.destination != nullptr) {
    std::memcpy(message.destination + offset, bytes.data(), bytes.size());
  } else {
    if (offset + bytes.size() > max_initial_bytes)
      message.payload.reserve(std::min(header.size, max_preallocated_bytes));
    message.payload += bytes;
  }
  message.received_bytes += bytes.size();
  if (offset + bytes.size() == header.size) {
    PartialMessage complete = std::exchange(message, {});
    if (complete.destination != nullptr) {
      record_message(EventKind::message_arrived, source, complete.header.key, complete.header.size);
      matcher_.finish_transfer(source, complete.header.key);
    } else {
      receive_message(complete.header.key, {complete.payload, &complete.payload, source}, false);
      pool_.return_buffer(std::move(complete.payload));
    }
  }
  return stream.substr(bytes.size());
}

void Messenger::receive_message(MessageKey key, Payload payload, bool is_relayed) {
  const std::uint32_t source = payload.source;
  if (key.tag != make_tag(MessageKind::control)) {
    record_message(EventKind::message_arrived, source, key, payload.bytes.size());
    matcher_.deliver(key, payload);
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
  if (type == Control::timestamp && round_trip_meter_)
    round_trip_meter_->receive_timestamp(source, parse_payload<RoundTripMeter::Timestamp>(payload));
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
