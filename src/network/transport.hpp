#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "platform/clock.hpp"

namespace reprise {

inline constexpr std::size_t max_frame_bytes = std::size_t{4} << 20;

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
  /// Makes the current poll() return, or the next one if none is running.
  virtual void wake() = 0;
  /// Bytes accepted by send() that would be lost if this object were destroyed now.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
};

}  // namespace reprise
