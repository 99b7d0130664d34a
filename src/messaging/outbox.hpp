#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "diagnostics/profiler.hpp"
#include "messaging/message.hpp"
#include "messaging/round_trip_meter.hpp"
#include "network/transport.hpp"

namespace reprise {

using SharedBytes = std::shared_ptr<const std::string>;

/// A smaller payload costs less to copy than a frame of its own.
inline constexpr std::size_t min_in_place_bytes = 512;

/// The messages that wait for the next frame to a peer, with the earliest of their deadlines.
struct PendingFrame {
  Deadline deadline;
  std::uint32_t peer = 0;
};

/// Coalesces the messages for each peer into frames, and passes those to the transport.
class Outbox {
 public:
  Outbox(Transport& transport, NodeLayout layout, Profiler* profiler)
      : transport_(transport), layout_(layout), profiler_(profiler), channels_(layout.node_count) {}

  /// Adds a message to the next frame to `peer`, and returns the space for its `size` bytes.
  char* append_message(std::uint32_t peer, MessageKey key, std::size_t size, Deadline deadline) {
    return get_pending_channel(peer, deadline).append_header({key, size}, size);
  }
  /// Sends the pending frame to `peer` now, with one more message whose payload `gather` writes straight into the
  /// peer's shared memory. Returns false, and does nothing, unless the peer has such memory with enough space.
  bool send_in_place(std::uint32_t peer, MessageHeader header, absl::FunctionRef<void(char*)> gather);
  void append_message(std::uint32_t peer, MessageKey key, SharedBytes payload, Deadline deadline);
  /// Sends `payload` from where it is, and then finishes `operation` through the TransferHandler.
  void append_borrowed_message(std::uint32_t peer, MessageKey key, std::string_view payload, std::uint64_t operation);
  /// Copies the borrowed bytes that have not left yet, so that their operations finish although the peer does not read.
  void copy_borrowed_payloads();
  [[nodiscard]] bool has_borrowed_payloads() const { return borrowed_count_ != 0; }
  void set_transfer_handler(TransferHandler& handler) { transfer_handler_ = &handler; }

  /// The next frame to `peer` goes through `relay`, if that saves a connection to a peer that gets few frames.
  void offer_relay(std::uint32_t peer, std::uint32_t relay);
  /// The next frame to `peer` carries the mark. Otherwise every 16th does.
  void request_mark(std::uint32_t peer) { get_channel(peer).frames_until_mark = 0; }
  void set_mark(StreamMark mark) { mark_ = mark; }
  /// From now on, each frame for a socket ends with a timestamp of `meter`.
  void set_round_trip_meter(RoundTripMeter& meter) { round_trip_meter_ = &meter; }
  [[nodiscard]] StreamMark get_mark() const { return mark_; }

  /// Sends each pending frame for which `should_send(const PendingFrame&)` returns true. Returns whether there was one.
  template <class Predicate>
  bool flush_if(const Predicate& should_send) {
    std::size_t held_count = 0;
    for (Channel* channel : pending_channels_) {
      if (should_send(channel->frame)) {
        due_channels_.push_back(channel);
      } else {
        pending_channels_[held_count++] = channel;
      }
    }
    pending_channels_.resize(held_count);
    if (due_channels_.empty()) return false;
    send_due_frames();
    return true;
  }
  /// Passes on as much of the flushed large payloads as the transport has room for, or all of them if `is_forced`.
  /// Returns whether any byte has left.
  bool send_large_payloads(bool is_forced = false) {
    return !streaming_channels_.empty() && stream_channels(is_forced);
  }

  /// Of large payloads that the transport has not taken yet.
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] std::uint64_t get_relayed_frame_count(std::uint32_t peer) const {
    return channels_[peer] ? channels_[peer]->relayed_frame_count : 0;
  }

 private:
  /// A range of the byte stream to a peer.
  struct Part {
    std::string_view bytes;  ///< Those that have not been sent.
    SharedBytes owner;
    std::uint64_t operation = no_operation;  ///< The send that lends `bytes`.
  };

  /// The stream to one peer: `parts`, then the first `size` bytes of `buffer`.
  struct Channel {
    PendingFrame frame;
    bool is_pending = false;
    bool is_streaming = false;
    bool is_shared = false;  ///< Transport::is_shared has returned true.
    std::uint32_t frames_until_mark = 0;
    std::vector<char> buffer;
    std::size_t size = 0;
    std::list<Part> parts;
    std::size_t unflushed_part_bytes = 0;
    std::size_t streamed_bytes = 0;  ///< Since `parts` was last empty.
    std::uint64_t relayed_frame_count = 0;
    bool has_sent_directly = false;
    std::optional<std::uint32_t> offered_relay;  ///< For the next frame.

    /// Returns the `payload_bytes` that follow the header in `buffer`.
    char* append_header(MessageHeader header, std::size_t payload_bytes) {
      const std::size_t offset = std::exchange(size, size + sizeof header + payload_bytes);
      if (size > buffer.size()) buffer.resize(std::max(size, 2 * buffer.size()));
      std::memcpy(buffer.data() + offset, &header, sizeof header);
      return buffer.data() + offset + sizeof header;
    }
    [[nodiscard]] std::string_view get_buffered_bytes() const { return {buffer.data(), size}; }
  };

  Channel& get_channel(std::uint32_t peer) { return channels_.at(peer) ? *channels_[peer] : create_channel(peer); }
  Channel& create_channel(std::uint32_t peer);
  Channel& get_pending_channel(std::uint32_t peer, Deadline deadline);
  void append_large_message(Channel& channel, MessageKey key, Part payload);
  void append_part(Channel& channel, Part part);
  void finish_borrowing(Part& part);
  /// Moves the buffered bytes into a part.
  void seal_buffer(Channel& channel);
  void send_due_frames();
  /// Returns the relay of the due frame of `channel`, or its peer. `is_burst` says that many frames are due.
  [[nodiscard]] std::uint32_t choose_next_hop(const Channel& channel, bool is_burst) const;
  /// Moves frames of `due_channels_` into the frames of their relays, which it adds to `due_channels_`.
  void relay_frames(bool is_burst);
  void append_relayed_frame(Channel& relay_channel, Channel& channel);
  void append_mark_if_due(Channel& channel) const;
  void send_frame(Channel& channel);
  /// Empties the buffer, whose bytes have left since `start_time`.
  void finish_frame(Channel& channel, std::int64_t start_time);
  bool stream_channels(bool is_forced);
  /// Sends the start of `channel.parts` as one frame. Returns false if the transport has no room.
  bool send_piece(Channel& channel, bool is_forced);

  Transport& transport_;
  NodeLayout layout_;
  Profiler* profiler_;
  TransferHandler* transfer_handler_ = nullptr;
  RoundTripMeter* round_trip_meter_ = nullptr;
  StreamMark mark_;
  std::vector<std::unique_ptr<Channel>> channels_;  ///< By node index.
  std::vector<Channel*> pending_channels_;
  std::vector<Channel*> due_channels_;  ///< Empty outside of flush_if().
  std::vector<Channel*> streaming_channels_;
  std::vector<std::string_view> piece_;  ///< Scratch memory of send_piece().
  std::size_t queued_bytes_ = 0;
  std::size_t borrowed_count_ = 0;
  std::size_t offered_relay_count_ = 0;
};

}  // namespace reprise
