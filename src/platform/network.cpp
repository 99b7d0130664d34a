#include "platform/network.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace reprise {

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos ? fmt::format("{}:{}", address.host, address.port)
                                                     : fmt::format("[{}]:{}", address.host, address.port);
}

Address parse_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  Address address{std::string(host)};
  const auto [end, error] = std::from_chars(text.data() + (colon + 1), text.end(), address.port);
  if (colon == std::string_view::npos || host.empty() || error != std::errc{} || end != text.end()) {
    throw std::invalid_argument(fmt::format("address '{}' is not HOST:PORT with a port from 0 to 65535", text));
  }
  return address;
}

}  // namespace reprise
