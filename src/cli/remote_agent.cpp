#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "cli/heartbeat_sender.hpp"
#include "cli/launcher.hpp"
#include "cli/legacy_stop.hpp"
#include "cli/network_interface.hpp"
#include "cli/port_reservation.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/run_deletion.hpp"
#include "cli/run_directory.hpp"
#include "cluster/codec.hpp"
#include "cluster/system/agent_process.hpp"
#include "cluster/system/child_process.hpp"
#include "platform/resolver.hpp"
#include "supervision/agent_link.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

std::recursive_mutex output_mutex;

void send_line(std::string_view line) {
  const std::scoped_lock lock(output_mutex);
  write_all(STDOUT_FILENO, std::string(agent_line_prefix).append(line));
}

/// Does not block. If the stream is busy or full, the launcher has other lines to read.
void echo_heartbeat() {
  const std::unique_lock lock(output_mutex, std::try_to_lock);
  pollfd output{STDOUT_FILENO, POLLOUT, 0};
  if (lock && poll(&output, 1, 0) > 0) send_line(heartbeat_command);
}

std::string receive_line(LineReader& reader) {
  auto line = reader.read_line();
  if (!line) std::_Exit(1);
  return *std::move(line);
}

/// The name or address at which the other nodes reach this one.
std::string select_host(const SetupRequest& request) {
  if (!request.interface.empty()) return find_interface_address(request.interface);
  if (const std::error_code error = resolve_host(request.host).error) {
    throw std::invalid_argument(
        fmt::format("cannot resolve \"{}\" on that host: {}; with --interface, the nodes need no names", request.host,
                    error.message()));
  }
  return request.host;
}

/// Checks the node directories on this host, which the launcher may not see. No node of this run has started yet.
void check_node_directories(const SetupRequest& request) {
  const bool may_resume = request.is_resume || !request.job_id.empty();
  check_node_locks(request.run_directory, may_resume);
  if (!may_resume && !request.is_overwrite && !list_node_directories(request.run_directory).empty())
    throw_earlier_run_error(request.run_directory);
}

SetupReply set_up_host(const SetupRequest& request, std::vector<Descriptor>& reservations) {
  if (request.version != get_version()) {
    throw std::invalid_argument("that host has reprise " + get_version() + ", but the launcher is " + request.version);
  }
  for (const std::string& variable : request.environment) {
    const std::size_t separator = variable.find('=');
    setenv(variable.substr(0, separator).c_str(), variable.substr(separator + 1).c_str(), 1);
  }
  umask(request.umask);
  rlimit stack_limit{};
  getrlimit(RLIMIT_STACK, &stack_limit);
  stack_limit.rlim_cur = std::clamp<rlim_t>(request.stack_limit, stack_limit.rlim_cur, stack_limit.rlim_max);
  setrlimit(RLIMIT_STACK, &stack_limit);
  check_system_call(chdir(request.working_directory.c_str()), "cannot enter the working directory",
                    request.working_directory);
  RunOptions options;
  options.command = request.command;
  options.metadata_store_endpoints = request.metadata_store_endpoints;
  check_environment(options);
  const std::string host = select_host(request);
  if (!request.checkpoint_directory.empty() && !is_directory(Path(request.checkpoint_directory))) {
    throw std::invalid_argument("--checkpoint-directory " + request.checkpoint_directory +
                                " does not exist on that host; it must be on a shared file system");
  }
  if (!request.is_restart) check_node_directories(request);
  // Only an error before the reply reaches the launcher.
  if (request.is_restart) {
    const Path directory = absolute(get_node_directory(request.run_directory, request.index));
    create_directories(get_system_disk(), directory);
    check_system_call(access(directory.c_str(), W_OK), "cannot write to", directory);
  }
  // If the directory is shared, the launcher has read it.
  const bool needs_progress = !request.is_restart && !is_directory_locked(request.run_directory, false);
  return {"",
          host,
          request.port != 0 ? request.port : reserve_ports(reservations),
          get_allowed_core_count(),
          list_extra_directories(request.run_directory, request.index, request.node_count,
                                 request.is_resume || request.is_overwrite || !request.job_id.empty()),
          needs_progress ? read_job_progress(request.job_id, request.run_directory, {}) : JobProgress{},
          request.needs_logged_lines ? read_logged_line_hashes(request.run_directory, request.index)
                                     : std::deque<std::uint64_t>()};
}

/// Runs until the launcher's stream ends or is silent, and then closes `agent_input`, which ends the agent.
void handle_commands(int launcher_input, LineReader& reader, Descriptor /*agent_input*/, Descriptor acknowledgements) {
  receive_lines(launcher_input, reader, [&](const std::string& line) {
    if (line == heartbeat_command) echo_heartbeat();
    if (line == stop_command) kill(getpid(), SIGTERM);
    handle_launcher_line(line, acknowledgements.get());
  });
}

}  // namespace

void run_remote_agent() {
  const Descriptor launcher_input(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  LineReader reader(launcher_input.get());
  const auto request = deserialize_line<SetupRequest>(receive_line(reader));
  std::vector<Descriptor> reservations;
  SetupReply reply;
  try {
    reply = set_up_host(request, reservations);
  } catch (const std::exception& error) {
    reply.error = error.what();
  }
  send_line(serialize_line(reply));
  if (!reply.error.empty()) std::_Exit(1);

  const auto config = cluster::decode_line<cluster::ProcessConfig>(receive_line(reader));
  const DirectoryLock lock = lock_directory(config.agent.directory);
  separate_hard_links(config.agent.directory);
  auto [agent_input, agent_input_writer] = create_pipe();
  dup2(agent_input.get(), STDIN_FILENO);
  cluster::block_agent_signals();
  prefetch_hosts(config.agent.nodes);
  auto [acknowledgements, acknowledgement_writer] = create_pipe();
  LineReader acknowledgement_reader(acknowledgements.get());
  std::thread(handle_commands, launcher_input.get(), std::ref(reader), std::move(agent_input_writer),
              std::move(acknowledgement_writer))
      .detach();
  cluster::run_agent_process(
      config,
      [&](const cluster::Event& event) {
        send_line(cluster::encode_line(event));
        wait_until_printed(event, acknowledgement_reader);
      },
      // The outcome is an event. srun would report any other status as an error.
      [](const cluster::Outcome& /*outcome*/) { return 0; }, discard_earlier_run);
}

}  // namespace reprise::cli
