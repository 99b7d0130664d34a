#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "data/bytes.hpp"
#include "diagnostics/profiler.hpp"
#include "network/transport.hpp"
#include "placement/placement.hpp"

namespace reprise {

/// With the source node, names a message. Both ends derive it from the stream, never from a trace.
struct MessageKey {
  std::uint64_t position = 0;
  std::uint64_t tag = 0;
};

/// A boundary of the stream, and the digest of everything before it.
struct StreamMark {
  std::uint64_t position = 0;
  std::uint64_t digest = 0;
};

/// Messages that do not belong to a stream position. They are small, and take no credit.
enum class Control : std::uint8_t {
  mark,
  credit_request,
  abort,
  probe,
  probe_reply,
  checkpoint_proposal,
  checkpoint_bid,
  checkpoint_decision,
  relay,
  count
};

/// Which flush a message needs. It also leaves with any earlier frame to its peer.
enum class Urgency : std::uint8_t {
  none,    ///< Nothing waits for it soon.
  ranked,  ///< An operation waits for it, and it leaves according to its rank.
  urgent,
};

struct Priority {
  Urgency urgency = Urgency::urgent;
  // For Urgency::ranked.
  std::int32_t rank = 0;
  std::uint64_t position = ~std::uint64_t{0};  ///< Of the earliest consumer.
};

/// The messages that wait for the next frame to a peer, with the highest of their priorities.
struct PendingFrame : Priority {
  std::uint32_t peer = 0;
  std::optional<Duration> hold_start_time{};  ///< For the caller of flush_if().
};

/// Matches messages with their consumers in any order of arrival, coalesces them for each peer, and limits how many
/// bytes a peer receives before it has released their consumers. Only the issuing thread uses it.
class Messenger {
 public:
  using Handler = std::function<void(std::string payload)>;
  using ControlHandler = std::function<void(std::uint32_t source, std::string_view payload)>;

  Messenger(Transport& transport, NodeLayout layout, std::size_t credit_bytes, Profiler* profiler = nullptr);

  /// `destination` may be this node. The message leaves at the next flush at which the peer has credit for it.
  void send(std::uint32_t destination, MessageKey key, std::string_view payload, Priority priority = {});
  /// Calls `handler` with the message: now, if it has arrived.
  void expect(std::uint32_t source, MessageKey key, Handler handler);
  void send_control(std::uint32_t destination, Control type, std::string_view payload);
  void set_control_handler(Control type, ControlHandler handler) {
    control_handlers_[static_cast<int>(type)] = std::move(handler);
  }

  /// Everything before `mark` is released. Every frame carries the latest mark, which also returns credit.
  void set_mark(StreamMark mark) {
    mark_ = mark;
    if (mark.position > first_requested_position_) answer_credit_requests();
  }

  [[nodiscard]] std::size_t get_pending_frame_count() const { return pending_frames_.size(); }
  /// Sends each pending frame for which `should_send(PendingFrame&)` returns true.
  template <class Predicate>
  void flush_if(const Predicate& should_send) {
    std::size_t held_count = 0;
    for (PendingFrame& frame : pending_frames_) {
      if (should_send(frame)) {
        due_frames_.push_back(frame);
      } else if (PendingFrame& slot = pending_frames_[held_count++]; &slot != &frame) {
        peers_[frame.peer]->frame_index = held_count - 1;
        slot = frame;
      }
    }
    pending_frames_.resize(held_count);
    if (!due_frames_.empty()) send_due_frames();
  }
  /// Sends a frame to each peer for which a message of at least `min_urgency` waits.
  void flush(Urgency min_urgency = Urgency::none) {
    flush_if([=](const PendingFrame& frame) { return frame.urgency >= min_urgency; });
  }
  /// Returns whether a frame arrived.
  bool poll(Duration timeout);

  /// Bytes that wait for credit or for the transport.
  [[nodiscard]] std::size_t get_backlog_bytes() const { return deferred_bytes_ + transport_.get_queued_bytes(); }
  /// The position of the oldest message that is expected or waits for credit.
  [[nodiscard]] std::optional<std::uint64_t> find_oldest_open_position() const;
  /// The numbers of frames that went through a relay. Unlike other frames, they can be overtaken.
  struct RelayCounts {
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
  };
  RelayCounts get_relay_counts(std::uint32_t peer) { return get_peer(peer).relay_counts; }
  /// For each source, the position of the oldest message that is expected from it.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> list_expectations() const;

 private:
  static constexpr std::uint64_t no_position = ~std::uint64_t{0};

  struct Peer {
    std::string outgoing;
    std::size_t frame_index = 0;  ///< In pending_frames_, unless `outgoing` is empty.
    std::string incoming;         ///< The start of a message that spans frames.
    std::uint64_t released_position = 0;
    /// Bytes sent ahead of released_position, in groups: (last position, bytes).
    std::deque<std::pair<std::uint64_t, std::size_t>> early_groups;
    std::size_t early_bytes = 0;
    std::multimap<std::uint64_t, std::string> deferred;  ///< Encoded messages that wait for credit, by position.
    RelayCounts relay_counts;
    std::uint64_t sent_request = no_position;
    std::uint64_t received_request = no_position;  ///< The peer waits for a mark beyond this position.
  };
  /// Either a handler that waits for its message, or the reverse.
  struct Slot {
    Handler handler;
    std::string payload;
  };
  using SlotKey = std::pair<std::uint64_t, std::uint64_t>;

  Peer& get_peer(std::uint32_t node);
  std::string& get_outgoing(std::uint32_t node, Priority priority = {});
  void send_due_frames();
  /// Moves the small frames among due_frames_ into the frames of relays, which it adds to due_frames_.
  void relay_small_frames();
  void flush_peer(std::uint32_t node);
  /// Empties the outgoing buffer, whose bytes have left since `start_time`.
  void finish_frame(std::uint32_t node, std::int64_t start_time);
  bool take_credit(Peer& peer, std::uint64_t position, std::size_t bytes) const;
  void request_credit(std::uint32_t node);
  void return_credit(std::uint32_t node, std::uint64_t released_position);
  void answer_credit_requests();
  void receive_frame(std::uint32_t source, std::string_view frame);
  /// Handles the complete messages at the start of `stream`, and returns the rest.
  std::string_view receive_messages(std::uint32_t source, std::string_view stream, bool is_relayed);
  void receive_relayed_frame(std::string_view payload);
  void receive_control(std::uint32_t source, Control type, std::string_view payload);
  void deliver(std::uint32_t source, MessageKey key, std::string_view payload);

  Transport& transport_;
  NodeLayout layout_;
  std::size_t credit_bytes_;
  Profiler* profiler_;
  Transport::FrameHandler frame_handler_;
  std::array<ControlHandler, static_cast<int>(Control::count)> control_handlers_;
  std::vector<std::unique_ptr<Peer>> peers_;
  std::vector<PendingFrame> pending_frames_;
  std::vector<PendingFrame> due_frames_;  ///< Empty outside of flush_if().
  std::vector<std::uint32_t> requesting_peers_;
  absl::flat_hash_map<SlotKey, Slot> slots_;
  StreamMark mark_;
  std::uint64_t first_requested_position_ = no_position;
  std::size_t deferred_bytes_ = 0;
  std::uint64_t frame_count_ = 0;
};

[[noreturn]] void throw_divergence(std::uint32_t node, std::uint32_t other_node, std::uint64_t position);

}  // namespace reprise
