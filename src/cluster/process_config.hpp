#pragma once

#include <string>
#include <vector>

#include "cluster/agent_config.hpp"

namespace reprise::cluster {

/// In the directory of a `reprise node` that the user has interrupted, or that has seen the end of its run.
inline constexpr const char* exit_marker_name = "clean-exit";

/// Paths of PEM files.
struct TlsFiles {
  std::string authority;
  std::string certificate;
  std::string key;
};

/// Everything that an agent's process needs.
struct ProcessConfig {
  AgentConfig agent;
  std::vector<std::string> command;
  std::vector<std::string> metadata_store_endpoints;  ///< URLs of the site's etcd.
  TlsFiles metadata_store_tls;                        ///< For `metadata_store_endpoints`.
};

}  // namespace reprise::cluster
