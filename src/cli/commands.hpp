// The subcommands. Each returns the exit status, and throws std::exception with a message for the user.
#pragma once

#include "cli/run_options.hpp"

namespace reprise::cli {

/// `reprise run` on this machine.
int run_local_nodes(RunOptions options, std::uint32_t node_count);

struct NodeOptions {
  std::vector<std::string> hosts;
  std::string host_file;
  std::optional<NodeId> index;
  std::optional<std::uint16_t> port;
  std::string secret_file;
  std::string interface;
  std::string failure_domain;
  std::string contact;  ///< The value of --join.
};

/// `reprise node`.
[[noreturn]] void run_node(RunOptions options, const NodeOptions& node_options);

/// `reprise status`. With `is_watching`, it repeats until the run has ended.
int print_status(const std::string& run_directory, bool is_json, bool is_watching);

/// `reprise drain`.
void drain_nodes(const std::string& run_directory, const std::vector<NodeId>& indices);

/// `reprise resize`.
void resize_run(const std::string& run_directory, std::uint32_t active_count, const std::string& host_file);

/// Returns the content of a `--secret-file`. Throws if it is too short, or if other users can read it.
std::string read_secret(const std::string& path);

}  // namespace reprise::cli
