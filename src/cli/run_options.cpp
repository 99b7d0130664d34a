#include "cli/run_options.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "cli/output_printer.hpp"
#include "cli/run_directory.hpp"
#include "cli/usage_error.hpp"
#include "cluster/shared_options.hpp"
#include "cluster/system/child_process.hpp"
#include "cluster/system/etcd.hpp"
#include "supervision/agent_link_serialization.hpp"

namespace reprise::cli {
namespace {

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void apply_runtime_option(const std::string& assignment, NodeId id, RuntimeOptions& options) {
  static const std::regex pattern(R"((?:(\d{1,9}):)?(\w+)=(.*))");
  nlohmann::json values = options;
  nlohmann::json settable_values = values;
  settable_values.erase("node_index");
  settable_values.erase("node_count");
  std::smatch match;
  constexpr std::size_t max_length = 1000;  // std::regex recurses for each character.
  if (assignment.size() > max_length || !std::regex_match(assignment, match, pattern) ||
      !settable_values.contains(match.str(2))) {
    throw UsageError(fmt::format("--option {}: expected [NODE:]NAME=VALUE; the names and defaults are {}", assignment,
                                 settable_values.dump()));
  }
  auto& target = values[match.str(2)];
  const auto value =
      target.is_string() ? nlohmann::json(match.str(3)) : nlohmann::json::parse(match.str(3), nullptr, false);
  const bool has_type = target.is_number() ? value.is_number_unsigned() : value.type() == target.type();
  const char* type_name = target.is_boolean() ? "true or false" : "a non-negative integer within the option's range";
  if (has_type) target = value;
  if (!has_type || nlohmann::json(values.get<RuntimeOptions>()) != values) {
    throw UsageError(fmt::format("--option {}: the value must be {}", assignment, type_name));
  }
  cluster::AgentConfig old_config;
  cluster::AgentConfig new_config;
  old_config.options = options;
  new_config.options = values.get<RuntimeOptions>();
  if (match[1].matched && list_shared_options(old_config) != list_shared_options(new_config)) {
    throw UsageError(fmt::format("--option {}: {} must be equal on all nodes", assignment, match.str(2)));
  }
  if (!match[1].matched || std::stoul(match.str(1)) == id) options = values.get<RuntimeOptions>();
}

/// Sites often set OMP_NUM_THREADS to the core count, so it applies only to the cores that --workers leaves free.
std::uint32_t choose_task_thread_count(const RunOptions& options, std::size_t core_count) {
  const char* value = std::getenv("OMP_NUM_THREADS");
  if (options.task_thread_count || value == nullptr || !options.worker_count)
    return options.task_thread_count.value_or(1);
  return std::max(1, std::min<int>(std::atoi(value), core_count / *options.worker_count));
}

}  // namespace

cluster::ProcessConfig create_process_config(const RunOptions& options, const std::vector<Address>& nodes, NodeId id,
                                             std::size_t colocated_count, std::size_t core_count) {
  cluster::ProcessConfig config{{}, options.command, options.metadata_store_endpoints, options.metadata_store_tls};
  cluster::AgentConfig& agent = config.agent;
  agent.id = id;
  agent.nodes = nodes;
  agent.target_active_count =
      options.is_sequential ? 1 : nodes.size() - options.spare_count - options.added_spare_count;
  agent.directory = get_node_directory(std::filesystem::absolute(options.run_directory), id);
  if (!options.checkpoint_directory.empty()) {
    agent.shared_directory = std::filesystem::absolute(options.checkpoint_directory);
  }
  agent.output_location = static_cast<OutputLocation>(
      std::ranges::find(output_location_names, options.output_location) - output_location_names.begin());
  agent.is_resume = options.is_resume;
  agent.is_overwrite = options.is_overwrite;
  agent.overwritten_run_ids = options.overwritten_run_ids;
  agent.may_start_over = options.may_start_over;
  agent.resumed_run_id = options.resumed_run_id;
  agent.expected_checkpoint = options.expected_checkpoint;
  agent.resume_name = options.resume_name;
  agent.standard_output_path = read_standard_output_path();
  agent.kept_checkpoint_count = options.kept_checkpoint_count;
  agent.is_changed_program_accepted = options.is_changed_program_accepted;
  agent.is_math_portable = options.is_math_portable;
  agent.is_metadata_store_external = !options.metadata_store_endpoints.empty();
  agent.is_shared_memory_enabled = options.transport == "auto";
  if (options.checkpoint_interval_seconds)
    agent.checkpoint_interval = to_duration(*options.checkpoint_interval_seconds);
  agent.is_checkpoint_interval_adaptive = !options.checkpoint_interval_seconds;
  agent.is_failure_timeout_adaptive = !options.failure_timeout_seconds;
  agent.core_percent = std::max<std::size_t>(1, 100 * core_count / colocated_count);
  if (options.standby == "follower") agent.standby_mode = cluster::StandbyMode::follower;
  if (options.standby == "off" || options.is_sequential) agent.standby_mode = cluster::StandbyMode::off;
  agent.failure_timeout = options.failure_timeout_seconds ? to_duration(*options.failure_timeout_seconds)
                                                          : cluster::get_default_failure_timeout(nodes.size());
  if (options.startup_timeout_seconds) agent.startup_timeout = to_duration(*options.startup_timeout_seconds);
  if (options.rejoin_timeout_seconds) agent.rejoin_timeout = to_duration(*options.rejoin_timeout_seconds);

  RuntimeOptions& runtime = agent.options;
  runtime.is_sequential = options.is_sequential;
  runtime.is_profiling = options.is_profiling;
  runtime.is_checked = options.is_checked;
  runtime.is_finite_checked = options.is_finite_checked;
  runtime.non_finite_names = options.non_finite_names;
  runtime.is_placement_static = options.placement == "static";
  runtime.is_tracing = options.tracing == "on";
  agent.task_thread_count = choose_task_thread_count(options, core_count / colocated_count);
  agent.should_wait_for_debugger = options.should_wait_for_debugger;
  runtime.worker_count =
      options.worker_count.value_or(std::max<std::size_t>(1, core_count / colocated_count / agent.task_thread_count));
  runtime.window_size = choose_window_size(runtime.worker_count);
  // On a single core, spinning would hold off the kernel's network processing and the agent.
  runtime.may_spin = core_count > 1 && runtime.worker_count * agent.task_thread_count * colocated_count <= core_count;
  for (const auto& assignment : options.runtime_options) apply_runtime_option(assignment, id, runtime);
  return config;
}

void check_environment(const RunOptions& options) {
  const std::string& program = options.command.at(0);
  if (!cluster::find_executable(program)) {
    throw std::invalid_argument(fmt::format("cannot find an executable program \"{}\"{}", program,
                                            cluster::find_executable("./" + program) ? "; use ./" + program : ""));
  }
  if (options.metadata_store_endpoints.empty() && !cluster::find_etcd_executable()) {
    throw std::invalid_argument("etcd is not on PATH; install it (Debian: etcd-server) or pass --etcd-endpoints");
  }
  check_report_path(options);
}

void check_spare_count(const RunOptions& options, std::size_t host_count) {
  if (options.spare_count >= host_count) {
    throw std::invalid_argument(
        fmt::format("--spares {} leaves none of the {} hosts to run the program", options.spare_count, host_count));
  }
}

void check_report_path(const RunOptions& options) {
  if (options.report_path.empty()) return;
  const Path report_path = std::filesystem::absolute(options.report_path);
  const Path report_directory = report_path.parent_path();
  const bool is_in_run_directory =
      !options.run_directory.empty() && weakly_canonical(report_directory / "") ==
                                            weakly_canonical(std::filesystem::absolute(options.run_directory) / "");
  if (is_directory(report_path) ||
      (!is_in_run_directory && access((exists(report_path) ? report_path : report_directory).c_str(), W_OK) != 0)) {
    throw std::invalid_argument("--report: cannot write " + options.report_path);
  }
}

}  // namespace reprise::cli
