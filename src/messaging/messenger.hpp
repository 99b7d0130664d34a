#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "messaging/credit_window.hpp"
#include "messaging/message_matcher.hpp"
#include "messaging/outbox.hpp"

namespace reprise {

/// From this round trip time on, a hop takes far longer than a wake-up or than sending dozens of frames.
inline constexpr Duration very_high_round_trip_time = std::chrono::microseconds(500);

/// Sends and receives the messages of one node. Outgoing ones pass the peer's CreditWindow and the Outbox; incoming
/// frames are parsed for the MessageMatcher and the control handlers. Only the event loop's thread uses it.
class Messenger {
 public:
  using Handler = MessageMatcher::Handler;
  using ControlHandler = std::function<void(std::uint32_t source, std::string_view payload)>;

  struct Transfer {
    std::uint32_t destination;
    MessageHeader header;
    Deadline deadline;
    const std::byte* memory =
        nullptr;  ///< Set if the payload is contiguous, and stays unchanged until `operation` finishes.
    std::uint64_t operation = no_operation;
  };

  Messenger(Transport& transport, NodeLayout layout, std::size_t credit_bytes, Profiler* profiler = nullptr);

  /// `destination` may be this node. The message leaves at the next flush at which the peer has credit for it.
  void send(std::uint32_t destination, MessageKey key, std::string_view payload, Deadline deadline = {});
  /// The same for another node, without a copy of a large payload.
  void send_shared(std::uint32_t destination, MessageKey key, SharedBytes payload, Deadline deadline = {});
  /// Sends to another node the bytes that `gather(char*)` writes. Returns false if it reads `transfer.memory` later
  /// instead, and then calls TransferHandler::finish_transfer.
  template <class Gather>
  bool send_transfer(const Transfer& transfer, const Gather& gather) {
    const auto [key, size] = transfer.header;
    Peer& peer = get_peer(transfer.destination);
    ++recent_transfer_count_;
    peer.transfer_count += transfer.operation != no_operation ? 1 : 0;
    if (size >= min_large_payload_bytes || !peer.credit.take_credit(key.position, size)) [[unlikely]] {
      return send_separate_transfer(transfer, gather);
    }
    record_message(EventKind::message_sent, transfer.destination, key, size);
    if (size < min_in_place_bytes || !outbox_.send_in_place(transfer.destination, transfer.header, gather))
      gather(outbox_.append_message(transfer.destination, key, size, transfer.deadline));
    if (peer.credit.is_low()) request_credit(transfer.destination);
    return true;
  }
  void expect_transfer(std::uint32_t source, const TransferQueue::Entry& entry) {
    matcher_.expect_transfer(source, entry);
  }
  void set_transfer_handler(TransferHandler& handler) {
    matcher_.set_transfer_handler(handler);
    outbox_.set_transfer_handler(handler);
  }
  /// Calls `handler` with the message: now, if it has arrived.
  void expect(std::uint32_t source, MessageKey key, Handler handler) {
    matcher_.expect(source, key, std::move(handler));
  }
  void send_control(std::uint32_t destination, Control type, std::string_view payload);
  void set_control_handler(Control type, ControlHandler handler) {
    control_handlers_[static_cast<int>(type)] = std::move(handler);
  }
  /// Adds an event to the profile, which has none for control messages otherwise.
  void record_message(EventKind kind, std::uint32_t peer, MessageKey key, std::size_t size) {
    if (profiler_ != nullptr) profiler_->record_message(kind, peer, key.position, key.tag, size);
  }

  /// Everything before `mark` is released. Frames carry the latest mark, which also returns credit.
  void set_mark(StreamMark mark) {
    outbox_.set_mark(mark);
    if (mark.position > first_requested_position_) answer_credit_requests();
  }

  /// The number of send operations for each node since the last call.
  std::vector<std::uint64_t> take_transfer_counts();
  /// The share of transfers among those and the messages of the AllReducer, since the last call.
  double take_transfer_share();
  /// The transport's round trip time, if it is at least about ten times what a frame costs its sender.
  std::optional<Duration> measure_high_round_trip_time() {
    const Duration time = transport_.measure_round_trip_time();
    return time >= std::chrono::microseconds(100) ? std::optional(time) : std::nullopt;
  }
  /// The messages of critical reductions that this node has sent.
  [[nodiscard]] std::uint64_t get_reduction_message_count() const { return reduction_message_count_; }
  /// The mean of the RoundTripMeter since the last call. It is zero until a call has found a high round trip time.
  Duration take_mean_round_trip_time(Clock& clock);

  BufferPool& get_buffer_pool() { return pool_; }
  Outbox& get_outbox() { return outbox_; }
  void flush() {
    outbox_.flush_if([](const PendingFrame&) { return true; });
  }
  void flush_immediate_frames() {
    outbox_.flush_if([](const PendingFrame& frame) { return frame.deadline.is_immediate(); });
  }
  /// Returns whether a frame arrived, or a piece of a large payload left.
  bool poll(Duration timeout);
  /// As poll() with no timeout, but it may overlook new connections. Cheap unless needs_socket_polls().
  bool poll_quickly();
  [[nodiscard]] bool needs_socket_polls() const { return needs_socket_polls_; }

  [[nodiscard]] bool has_deferred_messages() const { return deferred_bytes_ != 0; }
  /// Bytes that wait for credit or for the transport.
  [[nodiscard]] std::size_t get_backlog_bytes() const {
    return deferred_bytes_ + outbox_.get_queued_bytes() + transport_.get_queued_bytes();
  }
  /// The position of the oldest message that is expected or waits for credit, or no_position.
  [[nodiscard]] std::uint64_t find_oldest_open_position() const;
  /// The numbers of frames that went through a relay. Unlike other frames, they can be overtaken.
  struct RelayCounts {
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
  };
  RelayCounts get_relay_counts(std::uint32_t peer) {
    return {outbox_.get_relayed_frame_count(peer), get_peer(peer).relayed_frame_count};
  }
  /// For each source, the position of the oldest message that is expected from it.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> list_expectations() const {
    return matcher_.list_expectations();
  }

 private:
  /// A message that spans frames.
  struct PartialMessage {
    MessageHeader header;
    std::size_t received_bytes = 0;    ///< With the header. 0 between messages.
    std::byte* destination = nullptr;  ///< Replaces `payload` if not null.
    std::string payload;
  };
  struct Peer {
    CreditWindow credit;
    PartialMessage incoming{};
    std::uint64_t transfer_count = 0;
    std::size_t received_bytes = 0;  ///< Since a mark was last scheduled for the peer.
    std::uint64_t relayed_frame_count = 0;
    std::uint64_t requested_position = no_position;  ///< The peer waits for a mark beyond this position.
  };

  Peer& get_peer(std::uint32_t node) { return peers_.at(node) ? *peers_[node] : create_peer(node); }
  Peer& create_peer(std::uint32_t node);
  /// For a payload that is large or has no credit, and so cannot be gathered into the frame.
  bool send_separate_transfer(const Transfer& transfer, absl::FunctionRef<void(char*)> gather);
  void request_credit(std::uint32_t node);
  void return_credit(std::uint32_t node, std::uint64_t released_position);
  void answer_credit_requests();
  void receive_frame(std::uint32_t source, std::string_view frame);
  /// Handles the complete messages at the start of `stream`, and returns the rest.
  std::string_view receive_messages(std::uint32_t source, std::string_view stream, bool is_relayed);
  /// Adds the start of `stream` to `message`, handles that if it is complete, and returns the rest.
  std::string_view receive_partial_message(std::uint32_t source, PartialMessage& message, std::string_view stream);
  void receive_message(MessageKey key, Payload payload, bool is_relayed);
  void receive_relayed_frame(std::string_view payload);
  void receive_control(std::uint32_t source, Control type, std::string_view payload);

  Transport& transport_;
  NodeLayout layout_;
  std::size_t credit_bytes_;
  Profiler* profiler_;
  BufferPool pool_;  ///< Before the members that hold its buffers.
  MessageMatcher matcher_{layout_, pool_};
  Outbox outbox_{transport_, layout_, profiler_};
  std::optional<RoundTripMeter> round_trip_meter_;
  Transport::FrameHandler frame_handler_;
  std::array<ControlHandler, static_cast<int>(Control::count)> control_handlers_;
  std::vector<std::unique_ptr<Peer>> peers_;
  std::vector<std::uint32_t> requesting_peers_;
  std::uint64_t first_requested_position_ = no_position;
  std::size_t deferred_bytes_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t recent_transfer_count_ = 0;
  std::uint64_t reduction_message_count_ = 0;
  std::uint64_t earlier_reduction_count_ = 0;  ///< At the last take_transfer_share().
  bool needs_socket_polls_ = true;
};

}  // namespace reprise
