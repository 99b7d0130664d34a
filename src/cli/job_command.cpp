#include "cli/job_command.hpp"

#include <algorithm>
#include <cstdlib>
#include <set>

namespace reprise::cli {

std::optional<JobCommand> parse_job_command(const std::string& command_id) {
  const std::size_t key_separator = command_id.rfind(':');
  if (key_separator == std::string::npos || key_separator == 0) return std::nullopt;
  const std::size_t count_separator = command_id.rfind(':', key_separator - 1);
  if (count_separator == std::string::npos) return std::nullopt;
  const std::string suffix = command_id.substr(key_separator + 1);
  return JobCommand{command_id.substr(0, count_separator),
                    std::strtoull(command_id.c_str() + count_separator + 1, nullptr, 10),
                    suffix.substr(0, suffix.find('-'))};
}

bool is_key_ambiguous(const RunCommands& commands, const JobCommand& command) {
  std::set<std::uint64_t> restart_counts;
  return std::ranges::any_of(commands, [&](const RunCommand& entry) {
    const std::optional<JobCommand> other = parse_job_command(entry.id);
    return other && other->get_name() == command.get_name() && !restart_counts.insert(other->restart_count).second;
  });
}

}  // namespace reprise::cli
