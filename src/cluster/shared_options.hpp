#pragma once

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

}  // namespace reprise::cluster
