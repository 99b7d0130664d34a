// The lines that a launcher exchanges with `reprise remote-agent` over the standard streams of ssh or srun.
//
// The launcher sends a SetupRequest, then a ProcessConfig (which holds the secret), then commands. The agent sends a
// SetupReply, then events. It exits at the end of its standard input, and once that is silent for `launcher_timeout`.
#pragma once

#include <chrono>
#include <deque>
#include <string>
#include <vector>

#include "cli/batch_job.hpp"
#include "encoding/serialization.hpp"
#include "platform/version.hpp"

namespace reprise::cli {

/// Precedes each line from the agent, because a login shell may write to the same stream.
inline constexpr std::string_view agent_line_prefix = "reprise-agent:";
/// Has the effect of SIGTERM, which neither ssh nor srun forwards.
inline constexpr std::string_view stop_command = "stop\n";
/// The agent echoes it.
inline constexpr std::string_view heartbeat_command = "heartbeat\n";
/// An agent without its launcher can print nothing, and its lock would keep the next command from resuming.
inline constexpr std::chrono::seconds launcher_timeout{15};

struct SetupRequest {
  std::string version = get_version();
  std::string working_directory;
  std::vector<std::string> environment;  ///< NAME=VALUE.
  std::string host;                      ///< The name or address that the other nodes use, unless `interface` is set.
  std::string interface;
  std::string run_directory;
  std::string checkpoint_directory;
  std::vector<std::string> command;
  std::vector<std::string> metadata_store_endpoints;
  std::uint32_t index = 0;
  std::uint32_t node_count = 0;  ///< Spares included.
  std::uint16_t port = 0;        ///< 0 lets the agent choose.
  bool is_resume = false;
  bool is_overwrite = false;
  bool is_restart = false;
  std::string job_id;  ///< Set if the launcher needs the JobProgress of the host.
  std::uint32_t umask = 0;
  std::uint64_t stack_limit = 0;    ///< The launcher's soft RLIMIT_STACK. A host keeps a higher one.
  bool needs_logged_lines = false;  ///< See PrintRecord::logging_nodes.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetupRequest, version, working_directory, environment, host, interface,
                                   run_directory, checkpoint_directory, command, metadata_store_endpoints, index,
                                   node_count, port, is_resume, is_overwrite, is_restart, job_id, umask, stack_limit,
                                   needs_logged_lines)

struct SetupReply {
  std::string error;  ///< Empty on success.
  std::string host;
  std::uint16_t port = 0;
  std::uint32_t core_count = 0;
  std::vector<std::string> extra_directories;  ///< See AgentConfig.
  JobProgress job_progress{};
  std::deque<std::uint64_t> logged_line_hashes{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetupReply, error, host, port, core_count, extra_directories, job_progress,
                                   logged_line_hashes)

/// The body of `reprise remote-agent`.
[[noreturn]] void run_remote_agent();

}  // namespace reprise::cli
