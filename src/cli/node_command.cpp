#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/temporary_files.hpp"
#include "cli/commands.hpp"
#include "cli/host_list.hpp"
#include "cli/node_discovery.hpp"
#include "cli/run_directory.hpp"
#include "cli/run_recorder.hpp"
#include "cluster/system/agent_process.hpp"

namespace reprise::cli {
namespace {

constexpr std::size_t min_secret_bytes = 16;

std::string read_secret(const std::string& path) {
  using std::filesystem::perms;
  if (path.empty())
    throw std::invalid_argument("--secret-file is required, except under mpirun or srun --mpi=pmix without --hosts");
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

/// Waits while the disk has no space for `directory` or its lock file.
Descriptor lock_when_writable(const Path& directory) {
  for (bool is_reported = false;; is_reported = true) {
    try {
      return lock_directory(directory);
    } catch (const std::system_error& error) {
      if (!storage::is_out_of_space(error)) throw;
      if (!is_reported) fmt::print(stderr, "reprise: waiting for disk space: {}\n", error.what());
    }
    get_system_clock().sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace

void run_node(const RunOptions& options, const NodeOptions& node_options) {
  const NodeLayout layout = discover_nodes(node_options);
  const NodeId id = layout.index;
  const std::vector<Address>& nodes = layout.nodes;
  if (id >= nodes.size()) {
    throw std::invalid_argument(fmt::format("--index {} is not below the number of hosts, {}", id, nodes.size()));
  }
  check_spare_count(options, nodes.size());
  check_environment(options);
  cluster::ProcessConfig config =
      create_process_config(options, nodes, id, std::ranges::count(nodes, nodes[id].host, &Address::host));
  config.agent.secret = layout.secret.empty() ? read_secret(node_options.secret_file) : layout.secret;
  config.agent.listen_host = get_listen_host(nodes[id].host);

  const Path directory = config.agent.directory;
  Descriptor lock = lock_when_writable(directory);
  if (options.is_overwrite) {
    remove_all(directory);
    lock = lock_when_writable(directory);
  }
  // Two runs in one shared directory would delete each other's checkpoints.
  const bool has_shared_lock = id == 0 && !options.checkpoint_directory.empty();
  const Descriptor shared_lock = has_shared_lock ? lock_directory(options.checkpoint_directory) : Descriptor();
  RunRecorder recorder(options, nodes, directory, false);
  cluster::run_agent_process(
      config, [&](const cluster::Event& event) { recorder.record(event); },
      [&](const cluster::Outcome& outcome) {
        recorder.record(outcome);
        return recorder.finish();
      });
}

}  // namespace reprise::cli
