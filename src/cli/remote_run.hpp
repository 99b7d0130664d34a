#pragma once

#include "cli/run_options.hpp"

namespace reprise::cli {

/// The options of `reprise run` that select the machines.
struct LaunchOptions {
  std::optional<std::uint32_t> node_count;  ///< Without spares.
  std::string host_file;
  std::string ssh_config_file;
  std::string interface;
  bool is_local = false;
};

/// `reprise run`: on the hosts of the host file, else on those of a Slurm allocation, else on this machine.
int launch_nodes(const RunOptions& options, const LaunchOptions& launch_options);

/// Runs `command` on `host`. An empty `config_file` stands for that of the user.
std::vector<std::string> wrap_in_ssh(const std::string& config_file, const std::string& host,
                                     const std::vector<std::string>& command);

}  // namespace reprise::cli
