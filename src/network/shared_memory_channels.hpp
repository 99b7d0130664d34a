#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "network/byte_queue.hpp"
#include "network/shared_memory.hpp"
#include "network/transport.hpp"

namespace reprise {

/// Frames over the shared-memory rings of one node. Each direction to each peer is attached separately.
class SharedMemoryChannels {
 public:
  /// `wake_writer` must wake a peer that waits for space in this node's inbox.
  SharedMemoryChannels(Platform& platform, std::size_t node_count, std::function<void(std::uint32_t)> wake_writer);

  SharedInbox& get_inbox() { return inbox_; }
  /// Returns false if the offered inbox is not on this host.
  bool attach_writer(std::uint32_t destination, std::string_view offer, std::uint32_t own_index);
  /// Discards the send queue to `destination`.
  void detach_writer(std::uint32_t destination);
  void attach_reader(std::uint32_t source);
  [[nodiscard]] bool has_writer(std::uint32_t destination) const { return outputs_[destination] != nullptr; }

  // These require has_writer(), and otherwise act like those of Transport.

  void send_parts(std::uint32_t destination, std::span<const std::string_view> parts);
  std::span<char> reserve(std::uint32_t destination, std::size_t size);
  void commit(std::uint32_t destination, std::size_t size) { publish_record(*outputs_[destination], size, true); }

  /// Transmits queued bytes. Returns whether it has delivered a frame, or found space for a failed reservation.
  bool poll(const Transport::FrameHandler& handler);
  /// Asks the peers to wake this node. Returns false if poll() has work already.
  bool begin_sleep();
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Output {
    RemoteInbox inbox;
    RingWriter ring;
    ByteQueue queue;  ///< Fragments for which the ring had no space, each after a QueuedFragment.
    /// Of the first queued fragment, or else of a failed reservation.
    std::optional<std::size_t> blocked_size{};
    bool may_need_wakeup = false;
  };
  struct QueuedFragment {
    std::uint32_t size;
    std::uint32_t is_last;
  };
  struct Input {
    std::uint32_t source;
    std::shared_ptr<Ring> memory;
    RingReader ring;
    ByteQueue fragments;
  };

  void publish_record(Output& output, std::size_t size, bool is_last_fragment);
  void block_output(Output& output, std::size_t size);
  /// Returns whether `output` is no longer blocked.
  bool flush_queue(Output& output);
  bool deliver_frames(Input& input, const Transport::FrameHandler& handler);
  void send_missed_wakeups();

  QueueBufferPool pool_;
  SharedInbox inbox_;
  std::function<void(std::uint32_t)> wake_writer_;
  std::vector<std::unique_ptr<Output>> outputs_;  ///< By node index.
  std::vector<Output*> blocked_outputs_;
  std::vector<Output*> written_outputs_;  ///< Those with `may_need_wakeup`.
  std::vector<Input> inputs_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace reprise
