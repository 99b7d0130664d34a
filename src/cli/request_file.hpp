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
inline constexpr const char* no_remaining_node_message =
    "no node would remain; to stop the run at a checkpoint, send it SIGTERM";

struct UserRequest {
  std::string id{};  ///< Random for each command, so that concurrent ones take only their own results.
  std::vector<NodeId> drained_nodes{};
  std::optional<std::uint32_t> active_count{};
  std::vector<std::string> hosts{};                      ///< The entries of `--hostfile`.
  std::map<std::string, std::string> failure_domains{};  ///< By host.
};

// These two are called by the command, which repeats its request until it has a result.

void write_request(const Path& status_directory, const UserRequest& request);
/// Removes the request `id` if no process has taken it. Returns its answer, if there is one.
std::optional<std::string> withdraw_request(const Path& status_directory, const std::string& id);

/// Ignores the files that are malformed, or that belong to another user.
std::vector<UserRequest> take_requests(const Path& status_directory);
/// `error` is the message that refuses the request, or empty once all nodes that it needs have joined.
void answer_request(const Path& status_directory, const std::string& id, const std::string& error);
/// Removes the requests and answers that interrupted commands have left.
void clear_requests(const Path& status_directory);

}  // namespace reprise::cli
