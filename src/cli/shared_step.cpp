#include "cli/shared_step.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "cli/launcher.hpp"
#include "cli/slurm.hpp"
#include "cli/stream_tunnel.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

constexpr Duration tunnel_handshake_timeout = std::chrono::seconds(20);
/// After the last change of a connection.
constexpr Duration shared_step_timeout = std::chrono::seconds(60);
/// Besides one for each host.
constexpr std::size_t spare_handshake_count = 64;

Credentials create_tunnel_credentials(const std::string& secret, std::uint32_t index) {
  return {.secret = secret, .run_id = "", .purpose = "launcher", .node_index = index};
}

/// On all addresses, as srun does: only the hosts know by which one they reach this machine.
std::unique_ptr<Listener> listen_for_tunnels() try {
  return get_system_network().listen({"::", 0});
} catch (const std::system_error&) {
  return get_system_network().listen({"0.0.0.0", 0});
}

pid_t tunneled_agent_pid = 0;

}  // namespace

SharedStep::SharedStep(const WrapSharedCommand& wrap_command, const std::string& executable,
                       std::map<std::string, Descriptor> streams)
    : max_handshake_count_(streams.size() + spare_handshake_count), listener_(listen_for_tunnels()) {
  state_->secret = generate_secret();
  std::vector<std::string> hosts;
  for (auto& [host, stream] : streams) {
    state_->waiting_streams.emplace(hosts.size(), std::move(stream));
    hosts.push_back(host);
  }
  const auto [input, input_writer] = create_pipe();
  write_all(input_writer.get(), state_->secret + '\n');
  cluster::ChildProcess::Options options;
  options.arguments =
      wrap_command(hosts, {executable, std::string(tunnel_agent_command), std::to_string(listener_->get_port()),
                           fmt::to_string(fmt::join(hosts, ","))});
  options.descriptors = {{input.get(), STDIN_FILENO}, {STDERR_FILENO, STDOUT_FILENO}};
  // If the launcher is killed, the ends of the connections end the agents and then this process.
  options.parent_death_signal = SIGCONT;
  options.is_sigterm_ignored = true;
  process_.emplace(std::move(options));
}

void SharedStep::serve_connection(const std::shared_ptr<State>& state, std::unique_ptr<Socket> socket) {
  StreamTunnel tunnel(std::move(socket), create_tunnel_credentials(state->secret, 0), TlsSession::Role::server);
  std::uint32_t index = any_node;
  try {
    index = tunnel.complete_handshake(tunnel_handshake_timeout);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): a host of the step reports the error itself.
  }
  std::unique_lock lock(state->mutex);
  --state->handshake_count;
  const auto stream = state->waiting_streams.extract(index);
  if (stream.empty()) return;
  ++state->open_count;
  state->change_time = get_time();
  lock.unlock();
  tunnel.relay_stream(stream.mapped().get());
  lock.lock();
  --state->open_count;
  state->change_time = get_time();
}

void SharedStep::accept_connections() {
  if (!listener_) return;
  const std::scoped_lock lock(state_->mutex);
  while (state_->handshake_count < max_handshake_count_) {
    std::unique_ptr<Socket> socket = listener_->accept();
    if (!socket) break;
    std::thread(serve_connection, state_, std::move(socket)).detach();
    ++state_->handshake_count;
  }
  if (process_->has_exited() || (state_->change_time && get_time() - *state_->change_time > shared_step_timeout))
    state_->waiting_streams.clear();
  if (state_->waiting_streams.empty()) listener_.reset();
}

void SharedStep::cancel_start() {
  const std::scoped_lock lock(state_->mutex);
  state_->waiting_streams.clear();
  // Unlike SIGKILL, this lets srun cancel a step that it has created.
  if (!state_->change_time) process_->send_signal(SIGHUP);
}

bool SharedStep::has_ended() const {
  const std::scoped_lock lock(state_->mutex);
  return process_->has_exited() ||
         (state_->open_count == 0 && state_->change_time && get_time() - *state_->change_time > shared_step_timeout);
}

int run_tunnel_agent(const std::string& port, const std::string& host_list) {
  const std::vector<std::string> hosts = absl::StrSplit(host_list, ',');
  const std::string host = get_variable("SLURMD_NODENAME");
  const Address launcher{get_variable("SLURM_LAUNCH_NODE_IPADDR"), static_cast<std::uint16_t>(std::stoul(port))};
  std::string secret = LineReader(STDIN_FILENO).read_line().value_or("\n");
  secret.pop_back();
  StreamTunnel tunnel(get_system_network().connect(launcher),
                      create_tunnel_credentials(secret, std::ranges::find(hosts, host) - hosts.begin()),
                      TlsSession::Role::client);
  try {
    tunnel.complete_handshake(tunnel_handshake_timeout);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{} cannot reach the launcher at {}: {}", host, format_address(launcher), error.what()));
  }
  auto [stream, agent_stream] = create_socket_pair();
  cluster::ChildProcess::Options options;
  options.arguments = {std::filesystem::read_symlink("/proc/self/exe"), "remote-agent"};
  options.descriptors = {{agent_stream.get(), STDIN_FILENO}, {agent_stream.get(), STDOUT_FILENO}};
  const cluster::ChildProcess agent(std::move(options));
  agent_stream = Descriptor();
  tunneled_agent_pid = agent.get_pid();
  for (const int signal_number : {SIGTERM, SIGUSR1, SIGINT})
    std::signal(signal_number, [](int received) { kill(tunneled_agent_pid, received); });
  tunnel.relay_stream(stream.get());
  return 0;
}

}  // namespace reprise::cli
