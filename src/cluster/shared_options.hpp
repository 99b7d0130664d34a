#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>

#include "cluster/agent_config.hpp"

namespace reprise::cluster {

/// The values that must be equal on all nodes, by their names on the command line.
inline std::map<std::string, std::uint64_t> list_shared_options(const AgentConfig& config) {
  const RuntimeOptions& options = config.options;
  return {{"--sequential", options.is_sequential},
          {"--tracing", options.is_tracing},
          {"--placement", options.is_placement_static},
          {"--profile", options.is_profiling},
          {"--output-location", static_cast<std::uint64_t>(config.output_location)},
          {"--checkpoint-directory", !config.shared_directory.empty()},
          {"--option are_launches_synchronous", options.are_launches_synchronous},
          {"--option mean_fragment_length", options.mean_fragment_length},
          {"--option trace_cache_bytes", options.trace_cache_bytes},
          {"--option peer_credit_bytes", options.peer_credit_bytes}};
}

/// Returns an error message if two results of list_shared_options() differ.
inline std::optional<std::string> compare_shared_options(NodeId node,
                                                         const std::map<std::string, std::uint64_t>& options,
                                                         NodeId other_node,
                                                         const std::map<std::string, std::uint64_t>& other_options) {
  const auto option = std::ranges::mismatch(other_options, options).in1;
  if (option == other_options.end()) return std::nullopt;
  return fmt::format("{} differs between node {} and node {}, but must be equal on all nodes", option->first, node,
                     other_node);
}

}  // namespace reprise::cluster
