#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <thread>

#include "checkpoint/temporary_files.hpp"
#include "cli/commands.hpp"
#include "cli/host_list.hpp"
#include "cli/legacy_stop.hpp"
#include "cli/mpirun_status.hpp"
#include "cli/node_discovery.hpp"
#include "cli/node_join.hpp"
#include "cli/request_file.hpp"
#include "cli/run_deletion.hpp"
#include "cli/run_directory.hpp"
#include "cli/run_recorder.hpp"
#include "cli/slurm.hpp"
#include "cli/usage_error.hpp"
#include "cluster/state_file.hpp"
#include "cluster/system/agent_process.hpp"

namespace reprise::cli {
namespace {

constexpr std::size_t min_secret_bytes = 16;

/// Waits while the disk has no space for the directories or their lock files.
std::vector<DirectoryLock> lock_when_writable(const RunOptions& options, NodeId id) {
  for (bool is_reported = false;; is_reported = true) {
    try {
      return prepare_node_directory(options, id);
    } catch (const std::system_error& error) {
      if (!storage::is_out_of_space(error)) throw;
      if (!is_reported) fmt::print(stderr, "reprise: waiting for disk space: {}\n", error.what());
    }
    get_system_clock().sleep_for(std::chrono::seconds(1));
  }
}

std::size_t count_bound_cores(pid_t process) {
  std::array<cpu_set_t, 8> mask{};
  sched_getaffinity(process, sizeof mask, mask.data());
  return CPU_COUNT_S(sizeof mask, mask.data());
}

/// How many of the `colocated_count` nodes on this host run on this node's cores. With `has_launcher`, mpirun or srun
/// may have bound each node to a part of its own cores.
std::size_t count_core_sharers(std::size_t colocated_count, bool has_launcher) {
  const std::size_t core_count = count_bound_cores(0);
  const std::size_t launcher_core_count = count_bound_cores(getppid());
  // slurmstepd is outside the job's cpuset, so its own cores say nothing.
  const std::size_t job_core_count = std::min<std::size_t>(
      launcher_core_count, get_integer_variable("SLURM_CPUS_ON_NODE").value_or(launcher_core_count));
  if (!has_launcher || job_core_count <= core_count) return colocated_count;
  return (colocated_count * core_count + job_core_count - 1) / job_core_count;
}

/// Unlike a host file, `--hosts` is part of the command line.
void check_host_list(const RunOptions& options, const NodeOptions& node_options) try {
  if (!node_options.hosts.empty())
    check_spare_count(options, parse_hosts(node_options.hosts, node_options.port.value_or(default_port)).size());
} catch (const std::invalid_argument& error) {
  throw UsageError(error.what());
}

/// Throws if this node has coordinated a stop of Reprise 0.4, and has counted lines whose text is lost.
void check_stopped_lines(const cluster::ProcessConfig& config) {
  const cluster::AgentConfig& agent = config.agent;
  if (!agent.resume_name.empty() || !agent.stopped_line_hashes.empty() || read_stopped_nodes(agent.directory).empty())
    return;
  const cluster::NodeState state = cluster::load_own_state(get_system_disk(), agent);
  if (state.location.empty() && state.rank == 0 && state.checkpoint &&
      state.printed_line_count > state.checkpoint->output.line_count && !is_direct_command(config.command))
    throw std::invalid_argument(std::string("cannot resume: ") + missing_log_message);
}

[[noreturn]] void forward_requests(const Path& node_directory) {
  while (true) {
    get_system_clock().sleep_for(request_poll_interval);
    for (const UserRequest& request : take_requests(node_directory))
      cluster::submit_membership_request({request.drained_nodes, request.active_count});
  }
}

}  // namespace

std::string read_secret(const std::string& path) {
  using std::filesystem::perms;
  if (path.empty())
    throw UsageError("--secret-file is required, except under mpirun or srun --mpi=pmix without --hosts");
  std::string secret = read_file(get_system_disk(), path);
  if ((std::filesystem::status(path).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw std::invalid_argument(fmt::format("other users can access the secret file {}; set its mode to 0600", path));
  }
  secret.erase(secret.find_last_not_of("\r\n") + 1);
  if (secret.size() < min_secret_bytes) {
    throw std::invalid_argument(
        fmt::format("the secret in {} has {} bytes; at least {} are required", path, secret.size(), min_secret_bytes));
  }
  return secret;
}

void run_node(RunOptions options, const NodeOptions& node_options) {
  check_host_list(options, node_options);
  std::optional<JoinedRun> joined_run;
  NodeLayout layout;
  if (node_options.contact.empty()) {
    layout = discover_nodes(node_options);
    check_spare_count(options, layout.nodes.size());
    check_environment(options);
  } else {
    check_environment(options);
    layout.secret = read_secret(node_options.secret_file);
    joined_run = join_run(options, node_options, layout.secret);
    layout.index = joined_run->id;
    layout.nodes = joined_run->host_list.nodes;
    options.spare_count = layout.nodes.size() - joined_run->host_list.target_active_count;
  }
  const NodeId id = layout.index;
  std::vector<Address> nodes = layout.nodes;
  if (joined_run) std::ranges::copy(joined_run->host_list.added_nodes, std::back_inserter(nodes));
  const bool is_task_of_step = !node_options.index && !joined_run;
  cluster::ProcessConfig config = create_process_config(
      options, layout.nodes, id,
      count_core_sharers(std::ranges::count(nodes, nodes[id].host, &Address::host), is_task_of_step));
  config.agent.is_task_of_step = is_task_of_step;
  if (joined_run) config.agent.added_nodes = joined_run->host_list.added_nodes;
  config.agent.secret = layout.secret.empty() ? read_secret(node_options.secret_file) : layout.secret;
  config.agent.failure_domain =
      node_options.failure_domain.empty() ? layout.failure_domain : node_options.failure_domain;
  config.agent.listen_host = node_options.interface.empty() ? get_listen_host(nodes[id].host) : nodes[id].host;

  const std::vector<DirectoryLock> locks = lock_when_writable(options, id);
  if (joined_run) save_host_list(config.agent.directory, joined_run->host_list);
  config.agent.extra_directories =
      list_extra_directories(options.run_directory, id, nodes.size(), options.is_resume || options.is_overwrite);
  if (options.is_resume) {
    config.agent.stopped_line_hashes = read_stopped_line_hashes(config.agent.directory, options.run_directory, id);
    check_stopped_lines(config);
  }
  RunRecorder recorder(options, layout.nodes, config.agent.directory, false);
  clear_requests(config.agent.directory);  // They were meant for an earlier command.
  cluster::block_agent_signals();
  std::thread(forward_requests, Path(config.agent.directory)).detach();
  cluster::run_agent_process(
      config, [&](const cluster::Event& event) { recorder.record(event); },
      [&](const cluster::Outcome& outcome) {
        recorder.record(outcome);
        const int exit_status = recorder.finish();
        const bool is_refused = outcome.epoch == 0 && !outcome.is_stopped && !outcome.message.empty();
        const bool has_ended = !outcome.run_id.empty() && !outcome.is_unconfirmed;
        if (outcome.exit_status != 0 && (is_refused || has_ended)) report_failure_to_mpirun();
        return exit_status;
      },
      discard_earlier_run, [&] { return recorder.get_printer().get_first_unprinted_index(); },
      [&] { return recorder.get_printer().get_written_line_count(); });
}

}  // namespace reprise::cli
