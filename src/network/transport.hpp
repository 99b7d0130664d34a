#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "platform/clock.hpp"

namespace reprise {

inline constexpr std::size_t max_frame_bytes = std::size_t{4} << 20;
inline constexpr std::size_t max_reserved_bytes = (std::size_t{64} << 10) + 1024;

/// Reliable, ordered, authenticated frames between the nodes of one epoch. Connections open on first use, and wait for
/// a peer that has not started yet. A lost peer is not reported here: its frames stop, and the agents restart the run.
/// Only wake() is thread-safe.
class Transport {
 public:
  /// `frame` is valid only during the call. The handler may call send().
  using FrameHandler = std::function<void(std::uint32_t source, std::string_view frame)>;

  virtual ~Transport() = default;
  /// Starts to transmit `frame` (at most max_frame_bytes) to another node, and queues what does not fit. Never blocks.
  virtual void send(std::uint32_t destination, std::string_view frame) = 0;
  /// Transmits queued bytes and delivers received frames. Returns once it has delivered a frame or emptied the queue,
  /// wake() has been called, or `timeout` has passed. A zero `timeout` never blocks and must be cheap.
  virtual void poll(Duration timeout, const FrameHandler& handler) = 0;

  /// Sends the concatenation of `parts` as one frame.
  virtual void send_parts(std::uint32_t destination, std::span<const std::string_view> parts) {
    std::string frame;
    for (const std::string_view part : parts) frame += part;
    send(destination, frame);
  }
  /// Whether frames to `destination` travel through shared memory. It becomes true some time after the first frame.
  [[nodiscard]] virtual bool is_shared(std::uint32_t /*destination*/) const { return false; }
  /// Returns 8-byte aligned space for a frame of 1 to max_reserved_bytes in the memory of `destination`. The result is
  /// empty unless is_shared() and that memory has space; in the latter case, poll() returns once there is some.
  virtual std::span<char> reserve(std::uint32_t /*destination*/, std::size_t /*size*/) { return {}; }
  /// Sends the first `size` bytes of the last reservation. Any other frame to `destination` cancels that.
  virtual void commit(std::uint32_t /*destination*/, std::size_t /*size*/) {}
  /// The part of poll() that needs no system call and no clock. Returns false if a peer needs poll() to be heard.
  virtual bool poll_shared(const FrameHandler& /*handler*/) { return false; }
  /// The largest Socket::measure_round_trip_time among the peers that use no shared memory, or zero.
  virtual Duration measure_round_trip_time() { return {}; }

  /// Makes the current poll() return, or the next one if none is running.
  virtual void wake() = 0;
  /// Bytes accepted by send() that would be lost if this object were destroyed now.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
};

}  // namespace reprise
