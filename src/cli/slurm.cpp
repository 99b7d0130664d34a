#include "cli/slurm.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

std::vector<std::string> read_command_lines(std::vector<std::string> command) {
  auto [output, child_output] = create_pipe();
  cluster::ChildProcess::Options options;
  options.arguments = std::move(command);
  options.descriptors = {{child_output.get(), STDOUT_FILENO}};
  options.removed_variable_prefixes = {"SINFO_"};  // They would filter or format the output.
  const cluster::ChildProcess process(std::move(options));
  child_output = Descriptor();
  std::vector<std::string> lines;
  LineReader reader(output.get());
  while (const auto line = reader.read_line()) lines.emplace_back(absl::StripAsciiWhitespace(*line));
  return lines;
}

/// The hosts of each component of the enclosing job. Only a heterogeneous job has several.
const std::vector<std::vector<std::string>>& list_job_components() {
  static const auto components = [] {
    std::vector<std::string> host_lists{get_variable("SLURM_JOB_NODELIST")};
    for (std::uint32_t index = 1; index < get_integer_variable("SLURM_HET_SIZE").value_or(1); ++index)
      host_lists.push_back(get_variable(fmt::format("SLURM_JOB_NODELIST_HET_GROUP_{}", index).c_str()));
    std::vector<std::vector<std::string>> expanded_lists;
    for (const std::string& host_list : host_lists) {
      if (host_list.empty()) break;
      expanded_lists.push_back(host_list == get_variable("SLURMD_NODENAME") ? std::vector{host_list}
                                                                            : expand_slurm_hosts(host_list));
    }
    return expanded_lists;
  }();
  return components;
}

/// The smallest number of GPUs that the job has on one of its hosts.
std::uint32_t count_gpus_per_host() {
  static const std::uint32_t count = [] {
    const std::regex pattern(R"(^Nodes=.*[=,]gpu(?::[^:(,]+)?:(\d{1,6})\()");
    std::optional<std::uint32_t> minimum;
    for (const std::string& line :
         read_command_lines({"scontrol", "--details", "show", "job", get_variable("SLURM_JOB_ID")})) {
      if (std::smatch match; std::regex_search(line, match, pattern))
        minimum = std::min<std::uint32_t>(minimum.value_or(UINT32_MAX), std::stoul(match.str(1)));
    }
    return minimum.value_or(1);
  }();
  return count;
}

}  // namespace

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::optional<std::uint32_t> get_integer_variable(const char* name) {
  const std::string text = get_variable(name);
  if (text.empty()) return std::nullopt;
  if (std::uint32_t value = 0; absl::SimpleAtoi(text, &value)) return value;
  throw std::invalid_argument(fmt::format("{}={} is not a non-negative integer", name, text));
}

std::vector<std::string> expand_slurm_hosts(const std::string& host_list) {
  std::vector<std::string> hosts = read_command_lines({"scontrol", "show", "hostnames", host_list});
  if (hosts.empty()) throw std::invalid_argument("scontrol cannot expand the Slurm host list " + host_list);
  return hosts;
}

std::vector<std::size_t> parse_task_counts(std::string_view text, std::size_t host_count) {
  std::vector<std::size_t> counts;
  for (auto entry : absl::StrSplit(std::string(text), ',')) {
    const bool is_repeated = absl::ConsumeSuffix(&entry, ")");
    const std::vector<std::string> numbers = absl::StrSplit(entry, "(x");
    std::uint32_t task_count = 0;
    std::uint32_t repeat_count = 1;
    if (numbers.size() != (is_repeated ? 2U : 1U) || !absl::SimpleAtoi(numbers[0], &task_count) ||
        task_count > UINT16_MAX || (is_repeated && !absl::SimpleAtoi(numbers[1], &repeat_count)) ||
        repeat_count > host_count - counts.size()) {
      return {};
    }
    counts.insert(counts.end(), repeat_count, task_count);
  }
  return counts.size() == host_count ? counts : std::vector<std::size_t>();
}

std::map<std::string, std::string> read_slurm_addresses(const std::vector<std::string>& hosts) {
  std::map<std::string, std::string> addresses;
  for (const std::string& host : hosts) addresses[host] = host;
  for (const std::string& line : read_command_lines({"sinfo", "--all", "--Node", "--noheader", "--format=%N %o",
                                                     fmt::format("--nodes={}", fmt::join(hosts, ","))})) {
    const std::size_t separator = line.find(' ');
    if (separator != std::string::npos) addresses[line.substr(0, separator)] = line.substr(separator + 1);
  }
  return addresses;
}

std::vector<std::string> list_allocated_hosts() {
  std::vector<std::string> hosts;
  for (const std::vector<std::string>& component : list_job_components()) {
    for (const std::string& host : component) {
      if (std::ranges::find(hosts, host) == hosts.end()) hosts.push_back(host);
    }
  }
  if (hosts == std::vector{get_variable("SLURMD_NODENAME")}) hosts.clear();
  return hosts;
}

std::size_t find_job_component(const std::string& host) {
  const auto& components = list_job_components();
  const auto component =
      std::ranges::find_if(components, [&](const auto& hosts) { return std::ranges::count(hosts, host) != 0; });
  return component != components.end() ? component - components.begin() : 0;
}

std::vector<std::string> wrap_in_shared_srun(const std::vector<std::string>& hosts,
                                             const std::vector<std::string>& command) {
  // These variables would make srun alter or redirect the streams.
  std::vector<std::string> arguments{
      "env",          "-uSLURM_LABELIO", "-uSLURM_UNBUFFEREDIO", "-uSLURM_STDINMODE", "-uSLURM_STDOUTMODE",
      "-uSRUN_INPUT", "-uSRUN_OUTPUT"};
  // The step gets all of the job's cores and GPUs on each host, whatever task layout the job was submitted with. srun
  // ignores --whole if it finds a number of CPUs for each task or GPU.
  arguments.insert(arguments.end(), {"-uSLURM_CPUS_PER_TASK", "-uSLURM_TRES_PER_TASK", "-uSRUN_CPUS_PER_TASK",
                                     "-uSLURM_CPUS_PER_GPU", "-uSLURM_EXACT", "-uSLURM_GPUS", "-uSLURM_GPUS_PER_TASK",
                                     "-uSLURM_NTASKS_PER_GPU", "-uSLURM_NTASKS_PER_TRES"});
  arguments.insert(arguments.end(), {"srun", fmt::format("--nodelist={}", fmt::join(hosts, ",")),
                                     fmt::format("--nodes={}", hosts.size()), fmt::format("--ntasks={}", hosts.size()),
                                     "--ntasks-per-node=1", "--overlap", "--whole", "--cpu-bind=none", "--mpi=none",
                                     "--export=ALL", "--job-name=reprise", "--quiet"});
  // A step would inherit the total of --gpus, which a part of the hosts does not have.
  if (!get_variable("SLURM_GPUS").empty())
    arguments.push_back(fmt::format("--gpus-per-node={}", count_gpus_per_host()));
  if (hosts.size() > 1) arguments.insert(arguments.end(), {"--no-kill", "--kill-on-bad-exit=0", "--wait=0"});
  if (list_job_components().size() > 1)
    arguments.push_back(fmt::format("--het-group={}", find_job_component(hosts.at(0))));
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

std::vector<std::string> wrap_in_srun(const std::string& host, const std::vector<std::string>& command) {
  return wrap_in_shared_srun({host}, command);
}

}  // namespace reprise::cli
