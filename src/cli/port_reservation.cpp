#include "cli/port_reservation.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include "cluster/agent_config.hpp"
#include "platform/platform.hpp"

namespace reprise::cli {
namespace {

/// Binds a socket that never listens. It keeps the kernel from assigning the port elsewhere, on every address, and
/// still lets the agents bind it. Returns false if the port is in use.
bool reserve_port(std::uint16_t port, std::vector<Descriptor>& reservations) {
  const int socket = reservations.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  // SO_REUSEADDR is set after binding, so that the reservations of two runs conflict.
  const int is_enabled = 1;
  return bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
         setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0;
}

}  // namespace

std::uint16_t reserve_ports(std::vector<Descriptor>& reservations) {
  constexpr int first_port = 20000;
  constexpr int block_count = 2400;
  const std::size_t offset = std::hash<std::string>{}(get_system_platform().generate_random_bytes(8)) % block_count;
  for (std::size_t attempt = 0; attempt < block_count; ++attempt) {
    reservations.clear();
    const auto base =
        static_cast<std::uint16_t>(first_port + (offset + attempt) % block_count * cluster::ports_per_node);
    std::uint16_t count = 0;
    while (count < cluster::ports_per_node && reserve_port(base + count, reservations)) ++count;
    if (count == cluster::ports_per_node) return base;
  }
  throw std::system_error(errno, std::generic_category(), "cannot reserve TCP ports");
}

}  // namespace reprise::cli
