// The option --join of `reprise node`.
#pragma once

#include "cli/commands.hpp"
#include "cluster/messages.hpp"

namespace reprise::cli {

/// In the directory of a node that has joined.
inline constexpr const char* host_list_file_name = "host-list";

struct JoinedRun {
  cluster::HostList host_list;
  NodeId id = 0;
};

/// Gets this node's id from the run. A node that has joined before takes the saved one if the contact does not answer.
JoinedRun join_run(const RunOptions& options, const NodeOptions& node_options, const std::string& secret);

/// For the next start of the node in `node_directory`, which may have to form an epoch before any node can answer.
void save_host_list(const Path& node_directory, const cluster::HostList& host_list);

}  // namespace reprise::cli
