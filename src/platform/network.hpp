// Non-blocking byte streams. Protocols use network/endpoint.hpp, which adds authentication and framing.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "platform/clock.hpp"

namespace reprise {

struct Address {
  std::string host;  ///< A host name, or a numeric IPv4 or IPv6 address.
  std::uint16_t port = 0;
  auto operator<=>(const Address&) const = default;
};

/// Returns "host:port", with brackets around an IPv6 address.
std::string format_address(const Address& address);
/// The inverse of format_address. Throws std::invalid_argument.
Address parse_address(std::string_view text);

/// No bytes and no error mean that the call would block. The end of the stream is std::errc::connection_reset.
struct IoResult {
  std::size_t byte_count = 0;
  std::error_code error;
};

class Pollable {
 public:
  virtual ~Pollable() = default;
  [[nodiscard]] virtual int get_descriptor() const = 0;
};

class Socket : public Pollable {
 public:
  virtual IoResult read(std::span<char> buffer) = 0;
  /// Writes a prefix of `bytes`.
  virtual IoResult write(std::string_view bytes) = 0;
  /// Written bytes that the peer's machine has not acknowledged. Closing the socket may discard them.
  virtual std::size_t get_unacknowledged_bytes() = 0;
  /// The peer's machine has not answered a retransmission. A peer process that merely does not read is not
  /// unresponsive.
  virtual bool is_unresponsive() = 0;
  /// The minimum of the recent round trip times between the two kernels, or zero if it is unknown.
  virtual Duration measure_round_trip_time() { return {}; }
};

class Listener : public Pollable {
 public:
  /// Returns null if no connection is waiting.
  virtual std::unique_ptr<Socket> accept() = 0;
  [[nodiscard]] virtual std::uint16_t get_port() const = 0;
};

/// Level-triggered readiness. A failed socket is readable. Only wake() is thread-safe.
class Poller {
 public:
  struct Event {
    std::uint64_t key = 0;
    bool is_readable = false;
    bool is_writable = false;
  };

  virtual ~Poller() = default;
  /// Watches `source` for readability until it is destroyed. `key` must be less than 2^63.
  virtual void add(Pollable& source, std::uint64_t key) = 0;
  virtual void set_write_interest(Pollable& source, std::uint64_t key, bool is_interested) = 0;
  /// Returns after an event, wake() or `timeout`, and possibly earlier. The result is valid until the next call.
  virtual std::span<const Event> wait(Duration timeout) = 0;
  /// Makes the current wait() return, or the next one if none is running.
  virtual void wake() = 0;
};

/// Thread-safe. Exhausted local resources are thrown as std::system_error.
class Network {
 public:
  virtual ~Network() = default;
  /// Port 0 selects a free port. Throws std::system_error if `address` cannot be bound.
  virtual std::unique_ptr<Listener> listen(const Address& address) = 0;
  /// The socket becomes writable once connected. A failure to connect is the error of a later read() or write().
  virtual std::unique_ptr<Socket> connect(const Address& address) = 0;
  virtual std::unique_ptr<Poller> create_poller() = 0;
};

Network& get_system_network();

}  // namespace reprise
