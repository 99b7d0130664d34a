// How `reprise drain` and `reprise resize` reach a run: through a file beside its status, which the launcher or
// `reprise node` consumes. That works from every machine that sees the status, and needs no secret.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/quorum.hpp"
#include "platform/platform.hpp"

namespace reprise::cli {

inline constexpr Duration request_poll_interval = std::chrono::milliseconds(500);

struct UserRequest {
  std::vector<NodeId> drained_nodes{};
  std::optional<std::uint32_t> active_count{};
  std::vector<std::string> hosts{};                      ///< The entries of `--hostfile`.
  std::map<std::string, std::string> failure_domains{};  ///< By host.
};

/// These two are called by the command, which repeats its request until the status shows the result.
void write_request(const Path& status_directory, const UserRequest& request);
/// Removes the request if no process has taken it. Returns the message with which it was refused, if any.
std::optional<std::string> withdraw_request(const Path& status_directory);

/// Ignores a file that is malformed, or that belongs to another user.
std::optional<UserRequest> take_request(const Path& status_directory);
void refuse_request(const Path& status_directory, const std::string& message);

}  // namespace reprise::cli
