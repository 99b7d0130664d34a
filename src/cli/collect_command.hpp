#pragma once

#include "cli/commands.hpp"

namespace reprise::cli {

struct CollectOptions {
  std::string run_directory;
  std::string checkpoint_directory;
  NodeOptions nodes;
  std::string ssh_config_file;
  NodeId destination = 0;
  double timeout_seconds = 30;
};

/// `reprise collect`.
int collect_outputs(const CollectOptions& options);
/// The body of `reprise collect-agent`, which answers `reprise collect` on its standard streams.
int run_collect_agent(const std::string& working_directory, const std::string& run_directory);

}  // namespace reprise::cli
