#include "cli/remote_run.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <regex>
#include <set>

#include "checkpoint/replica_placement.hpp"
#include "cli/commands.hpp"
#include "cli/explain_command.hpp"
#include "cli/host_list.hpp"
#include "cli/network_interface.hpp"
#include "cli/recorded_membership.hpp"
#include "cli/remote_launcher.hpp"
#include "cli/run_deletion.hpp"
#include "cli/run_directory.hpp"
#include "cli/slurm.hpp"
#include "files/process_status.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

/// The variables of this process, without those that describe this machine or this login.
std::vector<std::string> list_exported_variables() {
  static const std::regex local_name(R"(SSH_\w+|XDG_\w+|HOSTNAME|HOME|USER|LOGNAME|DISPLAY|TMPDIR|KRB5CCNAME)");
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string variable = *entry;
    if (!std::regex_match(variable.substr(0, variable.find('=')), local_name)) variables.push_back(variable);
  }
  return variables;
}

/// Takes the first `node_count` of `entries`, and starts over if there are fewer.
std::vector<Address> assign_hosts(const std::vector<std::string>& entries, std::size_t node_count) {
  std::vector<Address> nodes;
  std::vector<std::string> entries_with_port;
  for (std::size_t id = 0; id < node_count; ++id) {
    const std::string& entry = entries[id % entries.size()];
    Address address = parse_hosts({entry}, 1).front();
    const bool has_port = entry != address.host && !entry.ends_with(']');
    has_port ? entries_with_port.push_back(entry) : void(address.port = 0);
    nodes.push_back(std::move(address));
  }
  parse_hosts(entries_with_port, 1);  // Refuses overlapping ports.
  const auto is_loopback = [](const Address& node) { return is_loopback_host(node.host); };
  const auto loopback = std::ranges::find_if(nodes, is_loopback);
  if (loopback != nodes.end() && !std::ranges::all_of(nodes, is_loopback)) {
    throw std::invalid_argument(
        fmt::format("the other hosts cannot reach \"{}\"; use this machine's name instead", loopback->host));
  }
  return nodes;
}

/// Gives each host the index that it had in the earlier run, because its disk may hold the only `node-INDEX` directory.
void restore_node_indices(std::vector<Address>& nodes, const Path& run_directory) {
  const std::vector<std::string> previous_hosts = read_recorded_hosts(run_directory);
  const auto is_restored = [&](std::size_t id) {
    return id < previous_hosts.size() && nodes[id].host == previous_hosts[id];
  };
  for (std::size_t id = 0; id < std::min(nodes.size(), previous_hosts.size()); ++id) {
    for (std::size_t other = 0; other < nodes.size() && !is_restored(id); ++other) {
      if (nodes[other].host == previous_hosts[id] && !is_restored(other)) std::swap(nodes[id], nodes[other]);
    }
  }
}

/// Adds the hosts beyond `--nodes` that the checkpoint or the outputs of the earlier run may depend on. If the host
/// list lacks some of them, the agents must find the checkpoint that the launcher has recorded.
void add_checkpoint_hosts(RemotePlan& plan, const std::set<std::string>& failed_hosts) {
  RunOptions& options = plan.options;
  const bool is_next_start = is_requeued(options.job_id);
  if (!(options.is_resume || is_next_start) || !options.checkpoint_directory.empty()) return;
  const auto membership = read_recorded_membership(options.run_directory);
  if (!membership) return;
  const std::vector<std::string> omitted_hosts = list_omitted_hosts(*membership, plan.nodes, options.run_directory);
  const std::size_t copy_count =
      std::min(std::set(membership->hosts.begin(), membership->hosts.end()).size(), storage::replication_factor);
  const std::size_t active_count = plan.nodes.size() - options.spare_count;
  for (const std::string& entry : plan.hosts) {
    const Address address = assign_hosts({entry}, 1).front();
    const bool is_needed =
        omitted_hosts.size() >= copy_count || is_next_start || address.host == membership->hosts.at(0);
    if (is_needed && !options.is_sequential && std::ranges::count(omitted_hosts, address.host) != 0 &&
        std::ranges::count(plan.nodes, address.host, &Address::host) == 0 && !failed_hosts.contains(address.host)) {
      plan.nodes.push_back(address);
      plan.optional_hosts.insert(address.host);
    }
  }
  // A job keeps the size that `reprise resize` has given it.
  const std::size_t earlier_active_count =
      std::min<std::size_t>(membership->active_count, plan.nodes.size() - options.spare_count);
  options.added_spare_count =
      plan.nodes.size() - options.spare_count - std::max(active_count, is_next_start ? earlier_active_count : 0);
  options.expected_checkpoint = {membership->epoch, membership->task_count,
                                 list_omitted_hosts(*membership, plan.nodes, options.run_directory)};
}

int run_remote_nodes(RemotePlan plan) {
  RunOptions& options = plan.options;
  check_report_path(options);
  // Invalid options are refused before any directory is created.
  RunOptions checked_options = options;
  checked_options.run_directory = fs::current_path();
  create_process_config(checked_options, plan.nodes, 0, 1);
  options.command_id = generate_command_id(options);
  const RunOptions given_options = options;
  JobProgress job_progress = read_job_progress(options.job_id, options.run_directory, options.checkpoint_directory);
  apply_job_progress(job_progress, plan.nodes.size(), options);
  const std::vector<DirectoryLock> locks = prepare_run_directory(options, false);
  record_job_command(options);
  if (options.is_resume) restore_node_indices(plan.nodes, options.run_directory);

  SetupRequest& request = plan.request;
  request.working_directory = fs::current_path();
  request.run_directory = fs::absolute(options.run_directory);
  request.checkpoint_directory = options.checkpoint_directory;
  request.command = options.command;
  request.umask = files::read_umask(getpid());
  rlimit stack_limit{};
  getrlimit(RLIMIT_STACK, &stack_limit);
  request.stack_limit = stack_limit.rlim_cur;
  request.metadata_store_endpoints = options.metadata_store_endpoints;
  request.node_count = plan.nodes.size();
  request.is_resume = options.is_resume;
  request.is_overwrite = options.is_overwrite;
  if (is_requeued(options.job_id) && !job_progress.has_saved) request.job_id = options.job_id;
  std::optional<RunRecorder> recorder(std::in_place, options, plan.nodes, options.run_directory, true);
  plan.prepare_start = [&](const JobProgress& remote_progress, RunOptions& started_options) {
    if (is_requeued(options.job_id)) {
      job_progress.merge(remote_progress);
      apply_job_progress(job_progress, plan.nodes.size(), started_options = given_options);
      if (!started_options.is_resume && !started_options.is_overwrite && job_progress.has_run_files)
        throw_earlier_run_error(options.run_directory);
    }
    if (!started_options.is_overwrite) return;
    // The agents delete what only their hosts see.
    recorder.reset();
    delete_earlier_run(started_options);
    recorder.emplace(options, plan.nodes, options.run_directory, true);
  };
  const int exit_status = supervise_remote_agents(plan, *recorder);
  remove_temporary_outputs(options.run_directory);
  if (options.is_profiling) write_default_timeline(options.run_directory);
  return exit_status;
}

}  // namespace

std::vector<std::string> wrap_in_ssh(const std::string& config_file, const std::string& host,
                                     const std::vector<std::string>& command) {
  std::vector<std::string> arguments{
      "ssh", "-T", "-oBatchMode=yes", "-oConnectTimeout=20", "-oServerAliveInterval=10", "-oServerAliveCountMax=6"};
  if (!config_file.empty()) arguments.insert(arguments.end(), {"-F", config_file});
  // The remote shell parses this line. The user's program and arguments are not part of it.
  std::string line = "exec";
  for (const std::string& word : command) line += " '" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
  arguments.insert(arguments.end(), {"--", host, line});
  return arguments;
}

int launch_nodes(const RunOptions& options, const LaunchOptions& launch_options) {
  RemotePlan plan{options, {}, {}, wrap_in_srun};
  std::vector<std::string> hosts;
  if (!launch_options.host_file.empty()) {
    hosts = read_host_file(launch_options.host_file);
    if (hosts.empty()) throw std::invalid_argument("--hostfile " + launch_options.host_file + " lists no host");
    plan.failure_domains = read_failure_domains(launch_options.host_file);
    plan.wrap_command = std::bind_front(wrap_in_ssh, launch_options.ssh_config_file);
    plan.request.environment = list_exported_variables();
  } else if (!launch_options.is_local) {
    hosts = list_allocated_hosts();
    plan.wrap_shared_command = wrap_in_shared_srun;
    if (!hosts.empty()) plan.host_addresses = read_slurm_addresses(hosts);
  }
  plan.request.interface = launch_options.interface;
  // A local run stays on loopback addresses, but a wrong --interface should not go unnoticed.
  if (hosts.empty() && !launch_options.interface.empty()) find_interface_address(launch_options.interface);
  if (hosts.empty()) return run_local_nodes(options, launch_options.node_count.value_or(1));

  if (options.is_sequential) plan.options.spare_count = 0;
  const std::size_t spare_count = plan.options.spare_count;
  if (!launch_options.node_count) check_spare_count(plan.options, hosts.size());
  const std::size_t active_count =
      options.is_sequential ? 1 : launch_options.node_count.value_or(hosts.size() - spare_count);
  plan.nodes = assign_hosts(hosts, active_count + spare_count);
  plan.hosts = std::move(hosts);
  for (std::set<std::string> failed_hosts;;) {
    RemotePlan extended_plan = plan;
    add_checkpoint_hosts(extended_plan, failed_hosts);
    try {
      return run_remote_nodes(std::move(extended_plan));
    } catch (const OptionalHostFailure& failure) {
      failed_hosts.insert(failure.host);
    }
  }
}

}  // namespace reprise::cli
