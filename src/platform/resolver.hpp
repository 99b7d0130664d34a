// Host names are cached, because a slow name server would otherwise block an event loop at every connection attempt.
#pragma once

#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "platform/network.hpp"

namespace reprise {

struct ResolvedHost {
  /// Numeric, and IPv4 first, so that a listener and its clients select the same family. Empty only with `error`.
  std::vector<std::string> addresses;
  std::error_code error;
};

/// Blocks only at the first call for a name. Later calls return the last result, and refresh an old one in the
/// background. Thread-safe.
ResolvedHost resolve_host(const std::string& host);
/// Resolves all hosts concurrently.
void prefetch_hosts(std::span<const Address> addresses);
/// Refreshes the cached results for `addresses`, whatever their age. Waits for that for at most 50 ms.
void refresh_hosts(std::span<const Address> addresses);
/// The first address of `host`, or `host` itself if it has none.
std::string get_numeric_host(const std::string& host);

}  // namespace reprise
