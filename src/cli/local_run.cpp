#include <fmt/format.h>

#include "cli/batch_job.hpp"
#include "cli/commands.hpp"
#include "cli/explain_command.hpp"
#include "cli/launcher.hpp"
#include "cli/port_reservation.hpp"
#include "cli/run_deletion.hpp"
#include "cli/run_directory.hpp"
#include "cluster/system/etcd.hpp"
#include "cluster/system/program_files.hpp"

namespace reprise::cli {

int run_local_nodes(RunOptions options, std::uint32_t node_count) {
  if (options.is_sequential) {
    node_count = 1;
    options.spare_count = 0;
  }
  check_environment(options);
  // Every node has a loopback address of its own, and the same ports.
  std::vector<Descriptor> reservations;
  const std::uint16_t port = reserve_ports(reservations);
  const auto get_address = [port](NodeId id) {
    return Address{fmt::format("127.0.{}.{}", id / 250, id % 250 + 1), port};
  };
  std::vector<Address> nodes;
  for (NodeId id = 0; id < node_count + options.spare_count; ++id) nodes.push_back(get_address(id));
  // Invalid options are refused before any directory is created.
  RunOptions checked_options = options;
  checked_options.run_directory = std::filesystem::current_path();
  create_process_config(checked_options, nodes, 0, node_count);

  options.command_id = generate_command_id(options);
  apply_job_progress(read_job_progress(options.job_id, options.run_directory, options.checkpoint_directory),
                     nodes.size(), options);
  const std::vector<DirectoryLock> locks = prepare_run_directory(options, true);
  record_job_command(options);
  if (std::exchange(options.is_overwrite, false)) delete_earlier_run(options);
  const auto extra_directories = list_extra_directories(options.run_directory, 0, nodes.size(), false);
  const std::string secret = generate_secret();
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");

  AgentStarter starter;
  starter.agent_count = nodes.size();
  starter.command_id = options.command_id;
  starter.create_command = [&](NodeId id) { return std::vector<std::string>{executable, "agent", std::to_string(id)}; };
  starter.get_address = get_address;
  starter.create_config = [&](NodeId id) {
    cluster::ProcessConfig config =
        create_process_config(options, nodes, id, id < nodes.size() ? node_count : id + 1 - options.spare_count);
    config.agent.secret = secret;
    config.agent.listen_host = get_address(id).host;
    config.agent.is_local = true;
    config.agent.extra_directories = extra_directories;
    std::erase(config.agent.extra_directories, config.agent.directory);
    return config;
  };
  RunRecorder recorder(options, nodes, options.run_directory, true);
  const int exit_status = supervise_agents(starter, recorder);
  // A killed agent has not cleaned up.
  for (const NodeId id : list_node_directories(options.run_directory))
    cluster::remove_etcd_files(get_node_directory(options.run_directory, id));
  if (exit_status == 0) cluster::clean_up_program_files(starter.create_config(0).agent, true);
  remove_temporary_outputs(options.run_directory);
  if (options.is_profiling) write_default_timeline(options.run_directory);
  return exit_status;
}

}  // namespace reprise::cli
