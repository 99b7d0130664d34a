#include "faults/fault_run.hpp"

#include <set>

namespace reprise::testing {
namespace {

std::map<std::string, std::string> read_files(const std::filesystem::path& directory) {
  std::map<std::string, std::string> files;
  if (!exists(directory)) return files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    files[entry.path().filename()] = read_file(entry.path());
  }
  return files;
}

/// The lines of `text`, with only the checksum of a summary line, whose timings vary.
std::vector<std::string> normalize_output(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line.starts_with('{') ? Json::parse(line).at("checksum").dump() : line);
  }
  return lines;
}

}  // namespace

std::string get_workload_name(Workload workload) {
  return Arguments{"dunmere", "coastal", "steps", "steps_with_loop_state"}.at(static_cast<std::size_t>(workload));
}

void send_signal(pid_t pid, int signal_number) {
  if (pid > 0) kill(pid, signal_number);
}

void signal_tree(pid_t agent, int signal_number) {
  const std::vector<pid_t> children = list_children(agent);
  send_signal(agent, signal_number);
  for (const pid_t child : children) send_signal(child, signal_number);
}

CheckedRun::CheckedRun(Workload workload, int length) : workload_(workload), length_(length) {
  Arguments program = create_program(directory_ / "expected");
  if (workload == Workload::dunmere) program.back() = "0:0";
  reference_run_ = std::make_unique<BackgroundRun>(Arguments{"--sequential"}, program);
}

Arguments CheckedRun::create_program(const std::filesystem::path& output_directory) const {
  const auto scale = [&](int step_count) { return std::to_string(step_count * length_); };
  if (workload_ == Workload::dunmere) {
    return {get_program_path("reprise-bench"),
            "dunmere",
            "--tiles",
            "12",
            "--steps",
            scale(220),
            "--dump-every",
            "50",
            "--task-mode",
            "sleep",
            "--task-us",
            "50:200"};
  }
  if (workload_ == Workload::coastal) {
    return {get_program_path("coastal"), "--steps",       scale(5000), "--snapshot-interval", "250",
            "--output-directory",        output_directory};
  }
  return {step_program, scale(1200), workload_ == Workload::steps ? "plain" : "loop-state"};
}

std::filesystem::path CheckedRun::get_node_directory(int node) const {
  return get_run_directory() / ("node-" + std::to_string(node));
}

Arguments CheckedRun::get_common_options() const {
  return {"--run-directory",
          get_run_directory(),
          "--workers",
          "1",
          "--checkpoint-interval",
          "0.1",
          "--failure-timeout",
          "1.5",
          "--quiet",
          "--option",
          "may_spin=false"};
}

void CheckedRun::record_status(const Json& status) {
  if (!status.is_null()) acknowledged_positions_[status.at("epoch")] = status.at("last_acknowledged_position");
}

void CheckedRun::expect_no_etcd_files(int node) const {
  for (const char* name : {"etcd", "tls"}) EXPECT_FALSE(exists(get_node_directory(node) / name)) << node << ' ' << name;
}

Json CheckedRun::observe_status() {
  Json status = read_status(get_run_directory());
  record_status(status);
  return status;
}

Json CheckedRun::wait_for(const std::function<bool(const Json&)>& predicate) {
  return wait_for_status(get_run_directory(), [&](const Json& status) {
    record_status(status);
    return predicate(status);
  });
}

Json CheckedRun::wait_for_recovery(const Json& previous_status, int active_count) {
  return wait_for([&](const Json& status) {
    return status.at("epoch") > previous_status.at("epoch") &&
           std::ranges::count_if(status.at("nodes"), is_running) == active_count;
  });
}

Json CheckedRun::wait_for_next_checkpoint(const Json& previous_status) {
  return wait_for([&](const Json& status) {
    return is_running(status) &&
           status.at("last_acknowledged_position") > previous_status.at("last_acknowledged_position");
  });
}

void CheckedRun::check_result(const std::string& standard_output, const Json& report,
                              const std::vector<std::string>& killed_outputs) const {
  const RunResult expected = reference_run_->wait();
  ASSERT_EQ(expected.exit_status, 0) << expected;
  // The lines of several machines have no common order. Each line of the workloads is unique.
  std::multiset<std::string> differing_lines;
  const auto lines = normalize_output(standard_output);
  const auto expected_lines = normalize_output(expected.standard_output);
  std::ranges::set_symmetric_difference(std::multiset(lines.begin(), lines.end()),
                                        std::multiset(expected_lines.begin(), expected_lines.end()),
                                        std::inserter(differing_lines, differing_lines.end()));
  for (const std::string& output : may_repeat_lines_ ? killed_outputs : std::vector<std::string>()) {
    // A line of a killed agent is not missing, so it differs only if it is repeated.
    for (auto last_lines = normalize_output(output); !last_lines.empty(); last_lines.pop_back()) {
      if (std::ranges::count(expected_lines, last_lines.back()) == 0 || !differing_lines.extract(last_lines.back()))
        break;
    }
  }
  EXPECT_EQ(differing_lines, std::multiset<std::string>{}) << "these lines are missing or repeated";

  const auto files = read_files(directory_ / "output");
  const auto expected_files = read_files(directory_ / "expected");
  EXPECT_EQ(expected_files.empty(), workload_ != Workload::coastal);
  EXPECT_TRUE(files == expected_files) << files.size() << " output files, expected " << expected_files.size();
  for (const auto& [name, content] : files) EXPECT_TRUE(expected_files.contains(name)) << "unexpected entry " << name;

  for (const Json& recovery : report.at("recoveries")) {
    for (const auto& [epoch, position] : acknowledged_positions_) {
      EXPECT_TRUE(recovery.at("epoch") <= epoch || recovery.at("resumed_position") >= position)
          << recovery << " after epoch " << epoch << " acknowledged " << position;
    }
  }
}

LocalRun::LocalRun(Workload workload, const Arguments& options, int length)
    : CheckedRun(workload, length),
      run_(std::make_unique<BackgroundRun>(concatenate(get_common_options(), options), get_program())) {}

pid_t LocalRun::find_agent(int node) const {
  const std::string suffix = std::string("agent") + '\0' + std::to_string(node) + '\0';
  for (const pid_t pid : list_children(run_->get_command().get_pid())) {
    if (read_command_line(pid).ends_with(suffix)) return pid;
  }
  return 0;
}

pid_t LocalRun::find_child(int node, bool is_etcd) const {
  for (const pid_t pid : list_children(find_agent(node))) {
    if (read_command_line(pid).starts_with(is_etcd ? "etcd" : get_program()[0])) return pid;
  }
  return 0;
}

void LocalRun::kill_all() {
  const pid_t launcher = run_->get_command().get_pid();
  const std::vector<pid_t> agents = list_children(launcher);
  for (const pid_t agent : agents) signal_tree(agent, SIGSTOP);
  // A kill between the printing of a line and the record of that would repeat the line.
  wait_until([&] { return read_process_state(launcher).state == 'S'; });
  kill(launcher, SIGSTOP);
  for (const pid_t agent : agents) signal_tree(agent, SIGKILL);
  kill(launcher, SIGKILL);
  earlier_output_ += run_->wait().standard_output;
  wait_until([&] { return std::ranges::none_of(agents, is_alive); });
  observe_status();
}

void LocalRun::resume(const Arguments& options) {
  run_ = std::make_unique<BackgroundRun>(concatenate(concatenate(get_common_options(), options), {"--resume"}),
                                         get_program());
}

Json LocalRun::finish() {
  RunResult result = run_->wait();
  if (result.exit_status != 0) throw std::runtime_error((std::ostringstream() << result).str());
  SCOPED_TRACE(result.standard_error);
  EXPECT_TRUE(parse_last_line(earlier_output_ + result.standard_output).contains("checksum"));
  check_result(earlier_output_ + result.standard_output, result.report);
  return result.report.at("recoveries");
}

MachineRun::MachineRun(Workload workload, int node_count, int length, const Arguments& hosts,
                       std::vector<Arguments> wrappers)
    : CheckedRun(workload, length), wrappers_(std::move(wrappers)), nodes_(node_count) {
  wrappers_.resize(node_count);
  for (int node = 0; node < node_count; ++node) {
    if (node != 0) host_list_ += ',';
    host_list_ +=
        addresses_.emplace_back(hosts.empty() ? get_private_loopback_prefix() + std::to_string(node + 1) : hosts[node]);
  }
  write_file(get_path("secret"), "a secret for one test");
  permissions(get_path("secret"), std::filesystem::perms(0600));
}

void MachineRun::start_node(int node, const Arguments& options) {
  start_agent(node, {"--hosts", host_list_, "--index", std::to_string(node)}, options);
}

void MachineRun::join_node(int node, int contact, const Arguments& options) {
  const std::string port = std::to_string(12000 + getpid() % 200 * 40 + 5 * node);
  if (node == std::ssize(nodes_)) {
    nodes_.emplace_back();
    wrappers_.emplace_back();
    addresses_.push_back("127.0.0.1:" + port);
  }
  start_agent(node, {"--join", addresses_.at(contact), "--port", port}, options);
}

void MachineRun::start_agent(int node, const Arguments& identity, const Arguments& options) {
  Arguments command =
      concatenate(wrappers_[node], {get_program_path("reprise"), "node", "--secret-file", get_path("secret"),
                                    "--transport", "tcp", "--report", get_path("report-" + std::to_string(node))});
  for (const Arguments& part : {identity, get_common_options(), options, Arguments{"--"}, get_program()})
    command = concatenate(command, part);
  nodes_[node] = std::make_unique<BackgroundCommand>(command);
}

void MachineRun::start_all_nodes(const Arguments& options) {
  for (int node = 0; node < std::ssize(nodes_); ++node) start_node(node, options);
}

void MachineRun::signal_node(int node, int signal_number) { signal_tree(nodes_[node]->get_pid(), signal_number); }

void MachineRun::wait_for_thread_states(int node, std::string_view states) {
  const std::string path = "/proc/" + std::to_string(nodes_[node]->get_pid()) + "/task";
  const auto has_states = [&] {
    return std::ranges::all_of(std::filesystem::directory_iterator(path), [&](const auto& thread) {
      return states.find(read_process_state(std::stoi(thread.path().filename())).state) != std::string_view::npos;
    });
  };
  // A thread may wake one that the scan has already passed.
  wait_until([&] {
    for (int scan_index = 0; scan_index < 3; ++scan_index) {
      if (!has_states()) return false;
    }
    return true;
  });
}

int MachineRun::wait_for_node(int node) { return wait_for_result(node).exit_status; }

CommandResult MachineRun::wait_for_result(int node) {
  CommandResult result = std::exchange(nodes_[node], nullptr)->wait();
  earlier_output_ += result.standard_output;
  return result;
}

bool MachineRun::wait_for_message(int node, std::string_view message) const {
  return wait_until([&] { return nodes_[node]->read_standard_error().find(message) != std::string::npos; });
}

void MachineRun::kill_node(int node) {
  const std::vector<pid_t> children = list_children(nodes_[node]->get_pid());
  signal_node(node, SIGKILL);
  killed_outputs_.push_back(wait_for_result(node).standard_output);
  wait_until([&] { return std::ranges::none_of(children, is_alive); });
}

Json MachineRun::finish() {
  std::string output = earlier_output_;
  std::string logs;
  Json report;
  for (int node = 0; node < std::ssize(nodes_); ++node) {
    if (!nodes_[node]) continue;
    const CommandResult result = nodes_[node]->wait();
    if (result.exit_status != 0)
      throw std::runtime_error((std::ostringstream() << "node " << node << ": " << result).str());
    output += result.standard_output;
    logs += result.standard_error;
    report = Json::parse(read_file(get_path("report-" + std::to_string(node))));
  }
  SCOPED_TRACE(logs);
  check_result(output, report, killed_outputs_);
  return report.at("recoveries");
}

}  // namespace reprise::testing
