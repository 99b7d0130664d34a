#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <regex>

#include "cli/checkpoint_commands.hpp"
#include "cli/collect_command.hpp"
#include "cli/commands.hpp"
#include "cli/explain_command.hpp"
#include "cli/launcher.hpp"
#include "cli/mpirun_status.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/remote_run.hpp"
#include "cli/shared_step.hpp"
#include "cli/usage_error.hpp"
#include "cluster/system/end_notifier_process.hpp"
#include "execution/worker_thread.hpp"
#include "platform/version.hpp"

namespace reprise::cli {
namespace {

constexpr std::uint32_t max_node_count = 4000;
constexpr std::uint32_t max_worker_count = 1024;
constexpr double max_seconds = 1e9;

/// Unlike CLI::Range, this refuses NaN.
CLI::Validator create_seconds_validator(double minimum) {
  const auto validate = [minimum](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= minimum && value <= max_seconds
               ? ""
               : text + " is not a number of seconds from " + CLI::detail::to_string(minimum) + " to 1e9";
  };
  return {validate, ""};
}

void add_checkpoint_options(CLI::App& command, RunOptions& options) {
  auto* resume =
      command.add_flag("--resume", options.is_resume, "Continue from the newest checkpoint that the program matches");
  auto* resume_from =
      command
          .add_option("--resume-from", options.resume_name, "Continue from this checkpoint; see reprise checkpoints")
          ->check([](const std::string& name) { return name.empty() ? "the checkpoint's name is empty" : ""; })
          ->each([&options](const std::string&) { options.is_resume = true; });
  command
      .add_flag("--or-start-over", options.may_start_over,
                "If the run has no checkpoint yet, repeat it from its beginning, as a recovery does")
      ->needs(resume);
  command
      .add_option(
          "--keep-checkpoints", options.kept_checkpoint_count,
          "Keep this many of the newest checkpoints, besides named and final ones [default: 1, or as before a resume]")
      ->check(CLI::Range(1U, max_kept_checkpoint_count));
  command.add_flag("--overwrite", options.is_overwrite, "Delete an earlier run in the run directory")
      ->excludes(resume, resume_from);
  command
      .add_option("--checkpoint-interval", options.checkpoint_interval_seconds,
                  "Seconds between automatic checkpoints; 0 disables them and the final one [default: from their "
                  "measured cost and the failure rate, and at least 1]")
      ->check(create_seconds_validator(0));
  command
      .add_option("--standby", options.standby,
                  "When an active node keeps a second process that recovers without the set-up and the fast-forward")
      ->check(CLI::IsMember({"auto", "follower", "off"}))
      ->capture_default_str();
  command.add_option("--checkpoint-directory", options.checkpoint_directory,
                     "Keep this run's checkpoints in a directory that all nodes share, instead of on three nodes");
  command.add_flag("--accept-changed-program", options.is_changed_program_accepted,
                   "Resume although the program's code, an input file or the math library's results have changed");
}

void add_task_options(CLI::App& command, RunOptions& options) {
  command
      .add_option("--workers", options.worker_count, "Worker threads of each node [default: its share of the cores]")
      ->check(CLI::Range(1U, max_worker_count));
  command
      .add_option("--task-threads", options.task_thread_count,
                  "OpenMP threads of each task; divides the default --workers [default: 1]")
      ->check(CLI::Range(1U, max_worker_count));
  command.add_flag("--wait-for-debugger", options.should_wait_for_debugger,
                   "A program that crashes names its host and process, and waits for a debugger");
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_task_options(command, options);
  command.add_option("--spares", options.spare_count, "Nodes that stand by to replace failed ones")
      ->check(CLI::Range(0U, max_node_count));
  command.add_flag("--sequential", options.is_sequential, "Run each task inside its launch call, on one node");
  command
      .add_flag("--profile", options.is_profiling,
                "Record a timeline of the latest tasks, messages, waits and checkpoints")
      ->excludes("--sequential");
  command.add_flag("--checked", options.is_checked,
                   "Fail if a task accesses memory outside its views, or writes a read view");
  auto* check_finite = command.add_flag("--check-finite", options.is_finite_checked,
                                        "Fail at the first task that turns a finite element into NaN or infinity");
  command.add_option("--allow-non-finite", options.non_finite_names, "The tasks and fields that --check-finite skips")
      ->type_name("NAME,...")
      ->needs(check_finite);
  command.add_flag("--portable-math", options.is_math_portable,
                   "Use the math functions without FMA, which give equal bits on all x86-64 CPUs");
  command
      .add_option("--placement", options.placement,
                  "Move tiles between nodes during the run, or keep consecutive blocks")
      ->check(CLI::IsMember({"auto", "static"}))
      ->capture_default_str();
  command.add_option("--tracing", options.tracing, "Find and replay repeated fragments")
      ->check(CLI::IsMember({"on", "off"}))
      ->capture_default_str();
  add_checkpoint_options(command, options);
  command
      .add_option("--output-location", options.output_location,
                  "Where output files appear; auto is shared if the nodes see the same directory, else coordinator")
      ->check(CLI::IsMember(std::vector<std::string>(output_location_names.begin(), output_location_names.end())))
      ->capture_default_str();
  command.add_option("--report", options.report_path, "Write task counts, memory use and recoveries to this JSON file");
  command.add_flag("--quiet", options.is_quiet, "Print no progress lines");
  command
      .add_option("--failure-timeout", options.failure_timeout_seconds,
                  "Seconds of silence after which a node has failed [default: 1 to 10, by the measured delays]")
      ->check(create_seconds_validator(0.2));
  command
      .add_option("--startup-timeout", options.startup_timeout_seconds,
                  "Seconds after which a majority of newly started nodes treats the others as lost [default: up to 30, "
                  "and no limit if they may hold the only record of a checkpoint]")
      ->check(create_seconds_validator(0));
  command.add_option("--transport", options.transport, "auto uses shared memory within a machine")
      ->check(CLI::IsMember({"auto", "tcp"}))
      ->capture_default_str();
  command.add_option("--option", options.runtime_options, "Set a runtime parameter: [NODE:]NAME=VALUE")
      ->allow_extra_args(false);
  auto* endpoints = command.add_option("--etcd-endpoints", options.metadata_store_endpoints, "URLs of the site's etcd")
                        ->delimiter(',')
                        ->allow_extra_args(false);
  for (const auto& [name, path, description] :
       {std::tuple("--etcd-ca-file", &options.metadata_store_tls.authority, "The authority of the site's etcd"),
        std::tuple("--etcd-cert-file", &options.metadata_store_tls.certificate,
                   "The client certificate for the site's etcd"),
        std::tuple("--etcd-key-file", &options.metadata_store_tls.key, "The key of that certificate")}) {
    command.add_option(name, *path, description)->check(CLI::ExistingFile)->needs(endpoints);
  }
  command.add_option("program", options.command, "The program and its arguments, after --")->required();
  command.positionals_at_end();
}

void add_interface_option(CLI::App& command, std::string& interface) {
  command
      .add_option("--interface", interface,
                  "The network between the nodes, such as ib0 or 10.1.0.0/16 [default: that of the host names]")
      ->type_name("NAME|CIDR");
}

void add_run_command(CLI::App& app, int& exit_status) {
  auto* command = app.add_subcommand("run", "Start all nodes of a run, and exit with the program's status");
  const auto options = std::make_shared<RunOptions>();
  const auto launch = std::make_shared<LaunchOptions>();
  command->add_option("--nodes", launch->node_count, "Nodes that run the program [default: one on each host]")
      ->check(CLI::Range(1U, max_node_count));
  auto* host_file = command->add_option("--hostfile", launch->host_file, "Start the nodes on these hosts, through ssh")
                        ->check(CLI::ExistingFile);
  command->add_option("--ssh-config", launch->ssh_config_file, "Use this file instead of ~/.ssh/config")
      ->check(CLI::ExistingFile)
      ->needs(host_file);
  add_interface_option(*command, launch->interface);
  command->add_flag("--local", launch->is_local, "Start all nodes on this machine, even in a Slurm allocation")
      ->excludes(host_file);
  command->add_option("--run-directory", options->run_directory,
                      "Holds checkpoints, status and logs [default: reprise-runs/DATE-TIME]");
  command
      ->add_option("--job-id", options->job_id,
                   "If a start of this batch job with a lower restart count has carried out the command, resume")
      ->type_name("NAME:RESTART_COUNT")
      ->check([](const std::string& id) {
        return std::regex_match(id, std::regex(R"(.{1,200}:\d{1,9})")) ? "" : "expected NAME:RESTART_COUNT";
      })
      ->needs("--run-directory");
  add_run_options(*command, *options);
  command->callback([=, &exit_status] { exit_status = launch_nodes(*options, *launch); });
}

void add_node_options(CLI::App& command, NodeOptions& node) {
  auto* hosts = command.add_option("--hosts", node.hosts, "All nodes, spares last: HOST[:PORT],...")
                    ->delimiter(',')
                    ->allow_extra_args(false);
  command.add_option("--hostfile", node.host_file, "The same, with one node on each line")->excludes(hosts);
  command.add_option("--index", node.index,
                     "This node's position among the hosts, from 0 [default: the rank under srun or mpirun]");
  command.add_option("--port", node.port, "The first of the 5 ports of a node [default with --hosts: 7400]");
  add_interface_option(command, node.interface);
  command.add_option("--secret-file", node.secret_file, "At least 16 random bytes, with mode 0600");
}

void add_node_command(CLI::App& app) {
  auto* command = app.add_subcommand(
      "node", "Run one node; every machine gets the same options except --index and --failure-domain");
  const auto options = std::make_shared<RunOptions>();
  const auto node = std::make_shared<NodeOptions>();
  add_node_options(*command, *node);
  command->add_option("--run-directory", options->run_directory, "This node keeps its data in node-INDEX/ there")
      ->required();
  command
      ->add_option(
          "--rejoin-timeout", options->rejoin_timeout_seconds,
          "Seconds for which a node waits while the machines of a majority run no agent [default: 3600 after a "
          "pause, a cut or a crash, and otherwise no limit]")
      ->check(create_seconds_validator(0));
  command->add_option("--failure-domain", node->failure_domain,
                      "This node's rack or zone [default: domain=NAME in the host file, or Slurm's leaf switch]");
  command->add_option("--join", node->contact, "Add this machine to a running run, through any of its nodes")
      ->type_name("HOST[:PORT]")
      ->excludes("--hosts", "--hostfile", "--index");
  add_run_options(*command, *options);
  command->callback([=] { run_node(*options, *node); });
}

void add_drain_command(CLI::App& app) {
  auto* command = app.add_subcommand("drain", "Move the tiles and copies off nodes of a running run, and remove them");
  auto* run_directory = command->add_option("--run-directory")->description("The run's directory")->required();
  const auto indices = std::make_shared<std::vector<NodeId>>();
  command->add_option("index", *indices, "The nodes, as reprise status numbers them")->required();
  command->callback([=] { drain_nodes(run_directory->as<std::string>(), *indices); });
}

void add_resize_command(CLI::App& app) {
  auto* command = app.add_subcommand("resize", "Continue a running run on another number of nodes");
  auto* run_directory = command->add_option("--run-directory")->description("The run's directory")->required();
  const auto launch = std::make_shared<LaunchOptions>();
  command->add_option("--nodes", launch->node_count, "Nodes that run the program")
      ->check(CLI::Range(1U, max_node_count))
      ->required();
  command->add_option("--hostfile", launch->host_file, "The hosts for further nodes [default: those of the run]")
      ->check(CLI::ExistingFile);
  command->callback([=] { resize_run(run_directory->as<std::string>(), *launch->node_count, launch->host_file); });
}

void add_collect_command(CLI::App& app, int& exit_status) {
  auto* command =
      app.add_subcommand("collect", "Gather the files of a run with --output-location local on one machine");
  const auto options = std::make_shared<CollectOptions>();
  command->add_option("--run-directory", options->run_directory, "The run's directory")->required();
  command->add_option("--checkpoint-directory", options->checkpoint_directory, "That of the run, if it had one");
  command->add_option("--ssh-config", options->ssh_config_file, "Use this file instead of ~/.ssh/config")
      ->check(CLI::ExistingFile);
  add_node_options(*command, options->nodes);
  command
      ->add_option("--destination", options->destination,
                   "If the command runs on every machine: the index of the one that collects")
      ->capture_default_str();
  command->add_option("--timeout", options->timeout_seconds, "Seconds after which a silent machine is skipped")
      ->check(create_seconds_validator(0.1))
      ->capture_default_str();
  command->callback([=, &exit_status] { exit_status = collect_outputs(*options); });
}

void add_status_command(CLI::App& app, int& exit_status) {
  auto* command = app.add_subcommand("status", "Show the progress, the last checkpoint and the nodes of a run");
  auto* run_directory = command->add_option("--run-directory")->description("The run's directory")->required();
  auto* json = command->add_flag("--json")->description("Print one line of JSON");
  auto* watch = command->add_flag("--watch")->description(
      "Repeat every 2 s until the run ends, with each node's load, the checkpoint's age and recent failures");
  command->callback([=, &exit_status] {
    exit_status = print_status(run_directory->as<std::string>(), !json->empty(), !watch->empty());
  });
}

void add_checkpoints_command(CLI::App& app) {
  auto* command = app.add_subcommand("checkpoints", "List the checkpoints of a run, newest first");
  auto* run_directory = command->add_option("--run-directory")->description("The run's directory")->required();
  auto* json = command->add_flag("--json")->description("Print one line of JSON");
  command->callback([=] { print_checkpoints(run_directory->as<std::string>(), !json->empty()); });
}

void add_export_command(CLI::App& app) {
  auto* command = app.add_subcommand("export", "Write the fields of a checkpoint as a Zarr store");
  auto* run_directory = command->add_option("--run-directory")->description("The run's directory")->required();
  auto* name =
      command->add_option("--checkpoint")->description("A name that reprise checkpoints lists [default: the newest]");
  auto* path = command->add_option("path")->description("The store to write")->required();
  command->callback(
      [=] { export_checkpoint(run_directory->as<std::string>(), name->as<std::string>(), path->as<std::string>()); });
}

void add_explain_command(CLI::App& app) {
  auto* command =
      app.add_subcommand("explain", "Show what repeats in a run, what interrupts replay, and where the time went");
  const auto options = std::make_shared<ExplainOptions>();
  command->add_option("--run-directory", options->run_directory, "The run's directory")->required();
  command->add_option("--html", options->html_path, "Also write a page with a picture of the stream");
  command->add_option("--timeline", options->timeline_path, "Also write the timeline of a profiled run, for Perfetto");
  command->add_option("--rows", options->row_limit, "Rows of each table in the text")
      ->check(CLI::Range(1, 1000000))
      ->capture_default_str();
  command->callback([=] { explain_run(*options); });
}

/// CLI11 reads "[a,b]" as two values. A null character, which no argument contains, hides the brackets while it parses.
void parse_verbatim(CLI::App& app, std::vector<std::string> arguments) {
  for (std::string& argument : arguments) {
    if (argument.starts_with('[') && argument.ends_with(']')) argument += '\0';
  }
  for (CLI::App* command : app.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      option->transform([](const std::string& value) { return value.substr(0, value.find('\0')); });
    }
  }
  std::ranges::reverse(arguments);  // CLI11 takes them from the back.
  app.parse(arguments);
}

int run_command_line(int argument_count, char** arguments) {
  // A launcher starts agents as `reprise agent NODE`. The argument only labels the process.
  if (argument_count > 1 && std::string_view(arguments[1]) == "agent") run_launched_agent();
  if (argument_count > 1 && std::string_view(arguments[1]) == "remote-agent") run_remote_agent();
  if (argument_count == 2 && std::string_view(arguments[1]) == cluster::end_notifier_command)
    return cluster::run_end_notifier();
  if (argument_count == 4 && arguments[1] == tunnel_agent_command) return run_tunnel_agent(arguments[2], arguments[3]);
  if (argument_count == 4 && std::string_view(arguments[1]) == "collect-agent")
    return run_collect_agent(arguments[2], arguments[3]);
  CLI::App app("Runs a sequential program's tasks in parallel across a cluster.", "reprise");
  app.set_version_flag("--version", "reprise " + get_version());
  app.require_subcommand(1);
  int exit_status = 0;
  add_run_command(app, exit_status);
  add_node_command(app);
  add_collect_command(app, exit_status);
  add_status_command(app, exit_status);
  add_drain_command(app);
  add_resize_command(app);
  add_checkpoints_command(app);
  add_export_command(app);
  add_explain_command(app);
  try {
    parse_verbatim(app, {arguments + 1, arguments + argument_count});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return exit_status;
}

}  // namespace
}  // namespace reprise::cli

int main(int argument_count, char** arguments) {
  reprise::limit_default_stack_size();
  // Once its agent runs, a node ends without exit handlers.
  if (argument_count > 1 && std::string_view(arguments[1]) == "node") reprise::cli::report_early_failure_to_mpirun();
  try {
    const int exit_status = reprise::cli::run_command_line(argument_count, arguments);
    if (std::ferror(stdout) != 0 || std::fclose(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    return exit_status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "reprise: %s\n", error.what());
    return dynamic_cast<const reprise::cli::UsageError*>(&error) != nullptr ? 2 : 1;
  }
}
