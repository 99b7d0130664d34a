// Pairs of connected descriptors, which are closed on exec.
#pragma once

#include <fcntl.h>
#include <sys/socket.h>

#include "platform/descriptor.hpp"

namespace reprise {

inline std::pair<Descriptor, Descriptor> create_pipe() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "cannot create a pipe");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

inline std::pair<Descriptor, Descriptor> create_socket_pair() {
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot create a socket pair");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

}  // namespace reprise
