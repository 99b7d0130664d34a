#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "network/framing.hpp"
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

  /// Returns false, and does nothing, if no writer is attached to `destination`.
  bool send(std::uint32_t destination, std::string_view frame);
  /// Transmits queued bytes and returns whether it delivered a frame.
  bool poll(const Transport::FrameHandler& handler);
  /// Asks writers to wake this node, and returns false if bytes have already arrived.
  bool begin_sleep();
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Output {
    std::unique_ptr<RingWriter> ring;
    ByteQueue queue;
    FrameEncoder encoder;
  };
  struct Input {
    std::uint32_t source;
    RingReader ring;
    FrameReader frames;
  };

  void flush_queues();

  BufferPool pool_;
  SharedInbox inbox_;
  std::function<void(std::uint32_t)> wake_writer_;
  std::vector<Output> outputs_;  ///< By node index.
  std::vector<Input> inputs_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace reprise
