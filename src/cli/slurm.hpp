// What Slurm tells a job through its environment.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace reprise::cli {

/// Returns an empty string if the variable is not set.
std::string get_variable(const char* name);
/// Returns nothing if the variable is not set. Throws std::invalid_argument if it is not a non-negative integer.
std::optional<std::uint32_t> get_integer_variable(const char* name);

/// Expands a list such as "wave[01-04],tide7".
std::vector<std::string> expand_slurm_hosts(const std::string& host_list);

/// Expands a list such as "2(x3),1" to 2, 2, 2, 1. Returns nothing unless it is a valid list for `host_count` hosts.
std::vector<std::size_t> parse_task_counts(std::string_view text, std::size_t host_count);

/// The NodeAddr of each of `hosts`. A NodeName need not resolve.
std::map<std::string, std::string> read_slurm_addresses(const std::vector<std::string>& hosts);

/// The hosts of the enclosing allocation. Empty outside one, and if it consists of this machine alone.
std::vector<std::string> list_allocated_hosts();

/// The index of the component of a heterogeneous job that has `host`, and otherwise 0.
std::size_t find_job_component(const std::string& host);

/// Runs `command` once on each of `hosts`, which belong to one component, as one job step that survives their loss.
std::vector<std::string> wrap_in_shared_srun(const std::vector<std::string>& hosts,
                                             const std::vector<std::string>& command);
/// Runs `command` on `host` as a job step of its own, so that its loss affects no other step and it can be restarted.
std::vector<std::string> wrap_in_srun(const std::string& host, const std::vector<std::string>& command);

}  // namespace reprise::cli
