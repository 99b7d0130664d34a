#include "cli/network_interface.hpp"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>

#include "platform/descriptor.hpp"
#include "platform/resolver.hpp"

namespace reprise::cli {
namespace {

/// The 4 or 16 bytes of a numeric address. Empty for any other text.
std::vector<std::uint8_t> parse_numeric_address(const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  std::vector<std::uint8_t> bytes(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr));
  if (::inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), bytes.data()) != 1) bytes.clear();
  return bytes;
}

std::string format_socket_address(int family, const sockaddr* address) {
  const void* bytes = &reinterpret_cast<const sockaddr_in*>(address)->sin_addr;
  if (family == AF_INET6) bytes = &reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr;
  std::array<char, INET6_ADDRSTRLEN> text{};
  return ::inet_ntop(family, bytes, text.data(), text.size());
}

struct Subnet {
  std::string address;
  std::size_t prefix_length = 0;

  [[nodiscard]] bool contains(const std::string& other_address) const {
    const auto bytes = parse_numeric_address(address);
    const auto other_bytes = parse_numeric_address(other_address);
    if (bytes.size() != other_bytes.size()) return false;
    for (std::size_t bit = 0; bit < prefix_length; ++bit) {
      if (((bytes[bit / 8] ^ other_bytes[bit / 8]) & 0x80 >> bit % 8) != 0) return false;
    }
    return true;
  }
};

struct LocalAddress {
  std::string interface_name;
  Subnet subnet;  ///< Its `address` is the interface's.
};

/// IPv4 addresses come first. Link-local IPv6 addresses are left out, because their zone differs between machines.
std::vector<LocalAddress> list_local_addresses() {
  ifaddrs* list = nullptr;
  check_system_call(::getifaddrs(&list), "cannot list the network interfaces");
  std::vector<LocalAddress> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
      if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family || (entry->ifa_flags & IFF_UP) == 0)
        continue;
      Subnet subnet{format_socket_address(family, entry->ifa_addr)};
      for (const std::uint8_t byte : parse_numeric_address(format_socket_address(family, entry->ifa_netmask))) {
        subnet.prefix_length += std::popcount(byte);
      }
      if (!Subnet{"fe80::", 10}.contains(subnet.address)) addresses.push_back({entry->ifa_name, subnet});
    }
  }
  ::freeifaddrs(list);
  return addresses;
}

/// Returns this machine's address, with the prefix length of `interface`.
Subnet find_local_subnet(const std::string& interface) {
  const std::size_t slash = interface.find('/');
  Subnet requested{interface.substr(0, slash)};
  const std::size_t bit_count = requested.prefix_length = 8 * parse_numeric_address(requested.address).size();
  if (slash != std::string::npos &&
      (bit_count == 0 || !absl::SimpleAtoi(interface.substr(slash + 1), &requested.prefix_length) ||
       requested.prefix_length > bit_count)) {
    throw std::invalid_argument(
        fmt::format("--interface {}: expected a name such as ib0, or a network such as 10.1.0.0/16", interface));
  }
  std::string choices;
  for (const auto& [name, subnet] : list_local_addresses()) {
    if (name == interface) return subnet;
    if (requested.contains(subnet.address)) return {subnet.address, requested.prefix_length};
    choices += fmt::format("{}{} {}/{}", choices.empty() ? "" : ", ", name, subnet.address, subnet.prefix_length);
  }
  throw std::invalid_argument(
      fmt::format("--interface {} matches no address of this host; it has {}", interface, choices));
}

}  // namespace

std::string find_interface_address(const std::string& interface) { return find_local_subnet(interface).address; }

// Connecting a datagram socket chooses its address, and sends nothing.
std::string find_source_address(const std::string& host) {
  addrinfo hints{};
  hints.ai_socktype = SOCK_DGRAM;
  addrinfo* list = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), "7400", &hints, &list); error != 0)
    throw std::invalid_argument(fmt::format("cannot resolve the host \"{}\": {}", host, ::gai_strerror(error)));
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(list, ::freeaddrinfo);
  const addrinfo* entry = list;
  while (entry->ai_family != AF_INET && entry->ai_next != nullptr) entry = entry->ai_next;
  const Descriptor socket(::socket(entry->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  check_system_call(::connect(socket.get(), entry->ai_addr, entry->ai_addrlen), "there is no route to", host);
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return format_socket_address(entry->ai_family, reinterpret_cast<const sockaddr*>(&address));
}

void select_interface_addresses(const std::string& interface, std::vector<Address>& nodes, std::size_t own_index) {
  const Subnet subnet = find_local_subnet(interface);
  const auto own_addresses = resolve_host(nodes[own_index].host).addresses;
  // If the names belong to the named interface anyway, they may be in other subnets behind its router.
  const bool may_be_routed = interface.find('/') == std::string::npos && own_addresses == std::vector{subnet.address};
  const std::string own_host = nodes[own_index].host;
  for (Address& node : nodes) {
    const auto addresses = resolve_host(node.host).addresses;
    const auto match = std::ranges::find_if(addresses, [&](const auto& address) { return subnet.contains(address); });
    if (match != addresses.end()) {
      node.host = *match;
    } else if (!addresses.empty() && node.host == own_host && addresses.front().starts_with("127.")) {
      node.host = subnet.address;  // A machine's own name often resolves to a loopback address there.
    } else if (!addresses.empty() && may_be_routed) {
      node.host = addresses.front();
    } else {
      throw std::invalid_argument(
          fmt::format("host \"{}\" has no address on --interface {}; list the hosts' addresses on that network, or "
                      "start the nodes with reprise run or PMIx, which exchange them",
                      node.host, interface));
    }
  }
}

bool has_ipv6_address() {
  return std::ranges::any_of(list_local_addresses(), [](const LocalAddress& local) {
    return local.subnet.address != "::1" && local.subnet.address.find(':') != std::string::npos;
  });
}

}  // namespace reprise::cli
