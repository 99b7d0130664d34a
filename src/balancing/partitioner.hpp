#pragma once

#include "balancing/cost_model.hpp"

namespace reprise {

/// Partitions the whole graph into parts of equal work with a small cut, and gives each part to the node that holds
/// most of it in `current`. Phases and node speeds are left to diffuse_load(). Returns `current` if Scotch fails.
Assignment partition_graph(const Assignment& current);
/// The same with one part for each of `nodes`, which are ascending.
Assignment partition_graph(const Assignment& current, std::span<const std::uint32_t> nodes);

}  // namespace reprise
