// Which hosts hold the newest checkpoint of a launcher's run. `reprise resize`, drains and failures make them differ
// from the host list, so the launcher keeps them in status.json.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "platform/disk.hpp"
#include "platform/network.hpp"

namespace reprise::cli {

inline constexpr const char* recorded_membership_key = "checkpoint_members";

/// The members of the last epoch that has committed a checkpoint.
struct RecordedMembership {
  std::uint64_t epoch = 0;
  std::uint64_t task_count = 0;    ///< Of that checkpoint.
  std::uint32_t active_count = 0;  ///< The first so many members had a rank, in this order.
  std::vector<NodeId> nodes;
  std::vector<std::string> hosts;      ///< One for each of `nodes`.
  std::vector<std::string> run_ids{};  ///< See cluster::RunStatus. An `--overwrite` on other hosts replaces them too.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordedMembership, epoch, task_count, active_count, nodes, hosts, run_ids)

/// Returns nothing unless the status.json in `status_directory` is that of a run with a checkpoint.
std::optional<RecordedMembership> read_recorded_membership(const Path& status_directory);

/// The hosts of `membership` that are not among `nodes`, and whose node directories this machine does not see either.
std::vector<std::string> list_omitted_hosts(const RecordedMembership& membership, const std::vector<Address>& nodes,
                                            const Path& run_directory);

}  // namespace reprise::cli
