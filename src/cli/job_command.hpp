// The ids of the commands that have a `--job-id`: JOB:RESTART_COUNT:KEY-TOKEN.
#pragma once

#include <optional>
#include <string>

#include "checkpoint/run_identity.hpp"

namespace reprise::cli {

struct JobCommand {
  std::string job_name;
  std::uint64_t restart_count = 0;
  std::string key;  ///< A hash of the program's arguments and of `--resume-from`, so it is equal in each start.

  /// Names the command in all starts of its job.
  [[nodiscard]] std::string get_name() const { return job_name + ' ' + key; }
  bool operator==(const JobCommand&) const = default;
};

/// Returns nothing if the command had no `--job-id`.
std::optional<JobCommand> parse_job_command(const std::string& command_id);

/// Whether one start of the job has had several commands with the key of `command`. They may be different members of
/// an ensemble, whose environments or later inputs differ.
bool is_key_ambiguous(const RunCommands& commands, const JobCommand& command);

}  // namespace reprise::cli
