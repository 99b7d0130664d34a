#pragma once

#include <functional>
#include <map>
#include <set>

#include "cli/remote_protocol.hpp"
#include "cli/run_recorder.hpp"
#include "cli/shared_step.hpp"

namespace reprise::cli {

struct RemotePlan {
  RunOptions options;
  std::vector<Address> nodes;  ///< A node with port 0 chooses its own.
  SetupRequest request;        ///< The members that all nodes have in common.
  /// Wraps `command` so that it runs on `host`, with its standard streams connected to the wrapper's.
  std::function<std::vector<std::string>(const std::string& host, const std::vector<std::string>& command)>
      wrap_command;
  std::map<std::string, std::string> host_addresses{};  ///< For hosts whose name only `wrap_command` knows.
  /// Called once every host has accepted the run, and before any agent starts. It may change `options`.
  std::function<void(const JobProgress& job_progress, RunOptions& options)> prepare_start{};
  std::map<std::string, std::string> failure_domains{};  ///< By the hosts of `nodes`.
  WrapSharedCommand wrap_shared_command{};               ///< Set under Slurm.
  std::vector<std::string> hosts{};                      ///< The entries from which `nodes` were taken.
  std::set<std::string> optional_hosts{};                ///< Those of `nodes` that the user has not asked for.
};

/// One of RemotePlan::optional_hosts cannot start. No agent has started, and the recorder has no outcome.
struct OptionalHostFailure {
  std::string host;
};

/// Starts an agent on every host, reconnects to lost ones for as long as the run lasts, records their events, and
/// returns the run's exit status. SIGTERM is forwarded, SIGINT ends the run at once, and SIGHUP is ignored.
/// Throws OptionalHostFailure.
int supervise_remote_agents(RemotePlan plan, RunRecorder& recorder);

}  // namespace reprise::cli
