// What the `reprise` command reads from its options, its environment, its agents and a run's status file. No target
// resolves a name or opens a connection.
#include <fcntl.h>
#include <unistd.h>

#include "cli/commands.hpp"
#include "cli/copy_sources.hpp"
#include "cli/host_list.hpp"
#include "cli/network_interface.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/slurm.hpp"
#include "cluster/codec.hpp"
#include "fuzz/input_file.hpp"
#include "fuzz/targets.hpp"
#include "platform/descriptor.hpp"

namespace reprise::fuzzing {
namespace {

void parse_host_file(std::string_view input) {
  try_parse<std::invalid_argument>([&] { parse_address(input); });
  std::vector<Address> nodes;
  try_parse<std::invalid_argument>(
      [&] { nodes = cli::parse_hosts(cli::read_host_file(write_input_file("hosts", input)), 7400); });
  for (const Address& node : nodes)
    require_property(parse_address(format_address(node)) == node, "an address round-trips");
}

void parse_interface(std::string_view input) {
  try_parse<std::invalid_argument>([&] { cli::find_interface_address(std::string(input)); });
}

void parse_slurm_task_counts(std::string_view input) {
  constexpr std::size_t host_count = 5;
  const std::size_t count = cli::parse_task_counts(input, host_count).size();
  require_property(count == 0 || count == host_count, "each host has a task count");
}

cluster::ProcessConfig create_config(const std::vector<std::string>& runtime_options) {
  cli::RunOptions options;
  options.command = {"program"};
  options.run_directory = "run";
  options.runtime_options = runtime_options;
  return cli::create_process_config(options, {{"127.0.0.1", 7400}}, 0, 1, 2);
}

void parse_runtime_option(std::string_view input) {
  try_parse<std::invalid_argument>([&] { create_config({std::string(input)}); });
}

void parse_launcher_message(std::string_view input) {
  try_parse([&] { deserialize<cli::SetupRequest>(input); });
  try_parse([&] { deserialize<cli::SetupReply>(input); });
  try_parse([&] { cluster::decode_line<cluster::ProcessConfig>(encode_base64(input)); });
  try_parse([&] { storage::decode<storage::CopyRequest>(input); });
  try_parse([&] { storage::decode<storage::CopyInventory>(input); });
}

void parse_run_status(std::string_view input) {
  const Path path = write_input_file("status.json", input);
  std::fflush(stdout);
  const Descriptor standard_output(dup(STDOUT_FILENO));
  dup2(Descriptor(open("/dev/null", O_WRONLY)).get(), STDOUT_FILENO);
  try_parse([&] { cli::print_status(path.parent_path(), input.size() % 2 == 0, false); });
  std::fflush(stdout);
  dup2(standard_output.get(), STDOUT_FILENO);
}

}  // namespace

std::vector<Target> list_command_targets() {
  return {
      {"host_file", parse_host_file, {"wave1 slots=4\nwave1 # again\n\n[fd00::1]:7000\r\nfd00::2\n", "10.0.0.1:65530"}},
      {"interface", parse_interface, {"lo", "127.0.0.0/8", "::1/127"}},
      {"slurm_task_counts", parse_slurm_task_counts, {"2(x3),1,16", "1(x5)"}},
      {"runtime_option", parse_runtime_option, {"worker_count=2", "0:is_profiling=true"}},
      {"launcher_message",
       parse_launcher_message,
       {serialize(cli::SetupRequest{}), serialize(cli::SetupReply{"", "wave1", 1, 2, {"node-1"}}),
        decode_base64(cluster::encode_line(create_config({}))), storage::encode(storage::CopyRequest{}),
        storage::encode(storage::CopyInventory{})}},
      {"run_status",
       parse_run_status,
       {R"({"state":"running","message":"","epoch":1,"last_acknowledged_position":380,"etcd_nodes":[1],)"
        R"("hosts":["a","b","c"],"workers":[0,1],"pids":[0,7],"spares":[2]})"}}};
}

}  // namespace reprise::fuzzing
