#pragma once

#include "cluster/messages.hpp"

namespace reprise::cluster {

/// Returns the prefix of `slow_nodes` that spares should replace now, `epoch_time` after the start of the epoch.
std::vector<SlowNode> choose_slow_workers(std::vector<SlowNode> slow_nodes, const EpochState& state,
                                          std::size_t worker_count, Duration epoch_time);

}  // namespace reprise::cluster
