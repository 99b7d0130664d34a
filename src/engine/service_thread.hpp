#pragma once

#include <exception>
#include <functional>
#include <thread>

#include "stream/stream.hpp"

namespace reprise {

/// Serves the other nodes while the program is outside the runtime: its sends, credits, relays, collectives and
/// barriers never wait for its next call. The thread takes over after 20 to 40 ms, and runs no task.
///
/// The program changes the Registry without the ServiceLock, so no handler of a message or of a collective may read it.
class ServiceThread {
 public:
  /// `serve` gets the time since the takeover, and may block until Transport::wake(). Construct and destroy the object
  /// under a ServiceLock::Guard.
  ServiceThread(Stream& stream, std::function<void(Duration)> serve);

 private:
  void watch_program(const std::stop_token& stop);

  Stream& stream_;
  std::function<void(Duration)> serve_;
  std::jthread thread_;
};

}  // namespace reprise
