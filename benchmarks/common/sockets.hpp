// Blocking TCP sockets with the options of the runtime's, for the programs that use no runtime.
#pragma once

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>
#include <stdexcept>
#include <string>
#include <thread>

#include "platform/descriptor.hpp"

namespace reprise {

inline Descriptor create_socket(int port) {
  Descriptor socket(check_system_call(::socket(AF_INET, SOCK_STREAM, 0), "cannot create a socket"));
  const int enabled = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  const sockaddr_in address{AF_INET, htons(port), {INADDR_ANY}, {}};
  check_system_call(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "cannot bind");
  return socket;
}

inline Descriptor create_listener(int port) {
  Descriptor listener = create_socket(port);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen");
  return listener;
}

/// Retries until `host` listens on `port`.
inline Descriptor connect_to_host(const std::string& host, int port) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    Descriptor socket = create_socket(0);
    addrinfo* list = nullptr;
    if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &list) != 0)
      throw std::runtime_error("cannot resolve " + host);
    const bool is_connected = connect(socket.get(), list->ai_addr, list->ai_addrlen) == 0;
    freeaddrinfo(list);
    if (is_connected) return socket;
  }
}

}  // namespace reprise
