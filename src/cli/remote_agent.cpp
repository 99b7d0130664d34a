#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "cli/launcher.hpp"
#include "cli/network_interface.hpp"
#include "cli/port_reservation.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/run_directory.hpp"
#include "cluster/codec.hpp"
#include "cluster/system/agent_process.hpp"
#include "cluster/system/child_process.hpp"
#include "platform/resolver.hpp"
#include "supervision/agent_link.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

void send_line(const std::string& line) { write_all(STDOUT_FILENO, std::string(agent_line_prefix) + line); }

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

/// Applies --resume and --overwrite to the node directories on this host, which the launcher may not see. No node of
/// this run has created its directory yet.
void prepare_node_directories(const SetupRequest& request) {
  create_directories(get_system_disk(), request.run_directory);
  if (request.is_overwrite) remove_temporary_outputs(request.run_directory);
  for (const NodeId id : list_node_directories(request.run_directory)) {
    const Path directory = get_node_directory(request.run_directory, id);
    if (is_directory_locked(directory, false)) {
      throw std::invalid_argument(directory.string() + " is in use by a run that is still active");
    }
    if (request.is_resume) continue;
    if (!request.is_overwrite) {
      throw std::invalid_argument(request.run_directory +
                                  " holds an earlier run; pass --resume to continue it or --overwrite to delete it");
    }
    // Other nodes that share the file system delete the same files.
    std::error_code error = std::make_error_code(std::errc::no_such_file_or_directory);
    while (error == std::errc::no_such_file_or_directory && exists(directory)) remove_all(directory, error);
    if (exists(directory)) throw std::system_error(error, "cannot delete " + directory.string());
  }
}

SetupReply set_up_host(const SetupRequest& request, std::vector<Descriptor>& reservations) {
  if (request.version != REPRISE_VERSION) {
    throw std::invalid_argument("that host has reprise " REPRISE_VERSION ", but the launcher is " + request.version);
  }
  for (const std::string& variable : request.environment) {
    const std::size_t separator = variable.find('=');
    setenv(variable.substr(0, separator).c_str(), variable.substr(separator + 1).c_str(), 1);
  }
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
  if (!request.is_restart) prepare_node_directories(request);
  SetupReply reply{
      "", host, request.port != 0 ? request.port : reserve_ports(reservations), get_allowed_core_count(), {}};
  for (const NodeId id : list_node_directories(request.run_directory)) {
    if (id >= request.node_count) reply.extra_directories.push_back(get_node_directory(request.run_directory, id));
  }
  return reply;
}

/// Runs until the launcher's stream ends, and then closes `agent_input`, which ends the agent.
void handle_commands(LineReader& reader, Descriptor /*agent_input*/, Descriptor acknowledgements) {
  while (const auto line = reader.read_line()) {
    if (*line == stop_command) kill(getpid(), SIGTERM);
    if (*line == output_acknowledgement) write_all(acknowledgements.get(), *line);
  }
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
  const Descriptor lock = lock_directory(config.agent.directory);
  auto [agent_input, agent_input_writer] = create_pipe();
  dup2(agent_input.get(), STDIN_FILENO);
  // The agent receives these signals through a descriptor, so every thread must block them.
  const Descriptor signals = block_signals({SIGTERM, SIGUSR1, SIGINT});
  prefetch_hosts(config.agent.nodes);
  auto [acknowledgements, acknowledgement_writer] = create_pipe();
  LineReader acknowledgement_reader(acknowledgements.get());
  std::thread(handle_commands, std::ref(reader), std::move(agent_input_writer), std::move(acknowledgement_writer))
      .detach();
  cluster::run_agent_process(
      config,
      [&](const cluster::Event& event) {
        send_line(cluster::encode_line(event));
        wait_until_printed(event, acknowledgement_reader);
      },
      // The outcome is an event. srun would report any other status as an error.
      [](const cluster::Outcome& /*outcome*/) { return 0; });
}

}  // namespace reprise::cli
