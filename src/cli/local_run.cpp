#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "cli/commands.hpp"
#include "cli/explain_command.hpp"
#include "cli/launcher.hpp"
#include "cli/run_directory.hpp"

namespace reprise::cli {
namespace {

constexpr std::size_t secret_bytes = 32;

/// Binds a socket that never listens. It keeps the kernel from assigning the port elsewhere, on every address, and
/// still lets the agents bind it. Returns false if the port is in use.
bool reserve_port(std::uint16_t port, std::vector<Descriptor>& reservations) {
  const int socket = reservations.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  // SO_REUSEADDR is set after binding, so that the reservations of two runs conflict.
  const int is_enabled = 1;
  return bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
         setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0;
}

/// Returns the first of `ports_per_node` consecutive ports. They are below the range of outgoing connections.
std::uint16_t reserve_ports(std::vector<Descriptor>& reservations) {
  constexpr int first_port = 20000;
  constexpr int block_count = 2400;
  const std::size_t offset = std::hash<std::string>{}(get_system_platform().generate_random_bytes(8)) % block_count;
  for (std::size_t attempt = 0; attempt < block_count; ++attempt) {
    reservations.clear();
    const auto base =
        static_cast<std::uint16_t>(first_port + (offset + attempt) % block_count * cluster::ports_per_node);
    std::uint16_t count = 0;
    while (count < cluster::ports_per_node && reserve_port(base + count, reservations)) ++count;
    if (count == cluster::ports_per_node) return base;
  }
  throw std::system_error(errno, std::generic_category(), "cannot reserve TCP ports");
}

}  // namespace

int run_local_nodes(RunOptions options, std::uint32_t node_count) {
  if (options.is_sequential) {
    node_count = 1;
    options.spare_count = 0;
  }
  check_environment(options);
  // Every node has a loopback address of its own, and the same ports.
  std::vector<Descriptor> reservations;
  const std::uint16_t port = reserve_ports(reservations);
  std::vector<Address> nodes;
  for (NodeId id = 0; id < node_count + options.spare_count; ++id) {
    nodes.push_back({fmt::format("127.0.{}.{}", id / 250, id % 250 + 1), port});
  }
  // Invalid options are refused before any directory is created.
  RunOptions checked_options = options;
  checked_options.run_directory = std::filesystem::current_path();
  create_process_config(checked_options, nodes, 0, node_count);

  const std::vector<Descriptor> locks = prepare_run_directory(options);
  std::vector<std::string> extra_directories;
  for (const NodeId id : list_node_directories(options.run_directory)) {
    if (id >= nodes.size()) extra_directories.push_back(absolute(get_node_directory(options.run_directory, id)));
  }
  const std::string secret = get_system_platform().generate_random_bytes(secret_bytes);
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");

  AgentStarter starter;
  starter.agent_count = nodes.size();
  starter.create_command = [&](NodeId id) { return std::vector<std::string>{executable, "agent", std::to_string(id)}; };
  starter.create_config = [&](NodeId id) {
    cluster::ProcessConfig config = create_process_config(options, nodes, id, node_count);
    config.agent.secret = secret;
    config.agent.listen_host = nodes[id].host;
    config.agent.is_local = true;
    config.agent.extra_directories = extra_directories;
    return config;
  };
  RunRecorder recorder(options, nodes, options.run_directory, true);
  const int exit_status = supervise_agents(starter, recorder);
  if (options.is_profiling) write_default_timeline(options.run_directory);
  return exit_status;
}

}  // namespace reprise::cli
