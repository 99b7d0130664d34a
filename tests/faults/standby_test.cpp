// Recoveries and handovers that do not start the program again.
#include <gmock/gmock.h>

#include "faults/fault_run.hpp"

namespace reprise::testing {
namespace {

constexpr const char* standby_program = REPRISE_BINARY_DIRECTORY "/test-bin/standby_program";
constexpr int node_count = 3;

MATCHER_P(HasRecoveryCount, count, "") {
  *result_listener << arg.dump(2);
  return arg.size() == count;
}

/// The run has more steps than a test needs, and is stopped.
class StandbyRun {
 public:
  StandbyRun(const std::string& mode, const Arguments& options) : mode_(mode) {
    std::string input;
    for (int index = 0; index < 100'000; ++index) input += std::to_string(index);
    write_file(directory_ / "input", input);
    run_.emplace(concatenate({"--nodes", std::to_string(node_count), "--run-directory", directory_ / "run", "--option",
                              "may_spin=false", "--failure-timeout", "8"},
                             options),
                 Arguments{standby_program, directory_.get_path(), "400000", mode});
    wait_for_checkpoints();
  }

  void wait_for_checkpoints() {
    for (int count = 0; count < 2; ++count) {
      const std::uint64_t position =
          status_.is_null() ? 0 : status_.at("last_acknowledged_position").get<std::uint64_t>();
      wait_for([&](const Json& status) { return status.at("last_acknowledged_position") > position; });
    }
  }
  void wait_for_epoch(int worker_count) {
    const Json epoch = status_.at("epoch");
    wait_for([&](const Json& status) {
      return status.at("epoch") > epoch && std::ranges::count_if(status.at("nodes"), is_running) == worker_count;
    });
  }
  void kill_program(int node) {
    send_signal(get_pid(node), SIGKILL);
    wait_for_epoch(node_count);
    wait_for_checkpoints();
  }
  /// The children of the agent of the worker `node`.
  [[nodiscard]] std::vector<pid_t> list_processes(int node) const {
    return list_children(read_process_state(get_pid(node)).parent);
  }
  [[nodiscard]] pid_t get_pid(int node) const { return status_.at("nodes").at(node).at("pid"); }
  [[nodiscard]] std::size_t get_start_count() const { return read_file(directory_ / "starts").size(); }
  [[nodiscard]] const TemporaryDirectory& get_directory() const { return directory_; }

  /// Checks the output, and returns the recoveries.
  Json stop() {
    send_signal(run_->get_command().get_pid(), SIGTERM);
    const RunResult result = run_->wait();
    EXPECT_EQ(result.exit_status, 143) << result.standard_error;
    const std::string step_count = std::to_string(10 * std::ranges::count(result.standard_output, '\n'));
    const RunResult expected = run_reprise({"--workers", "8", "--option", "may_spin=false"},
                                           {standby_program, directory_.get_path(), step_count, mode_});
    EXPECT_TRUE(expected.standard_output.starts_with(result.standard_output)) << result.standard_error;
    return result.report.at("recoveries");
  }

 private:
  void wait_for(const std::function<bool(const Json&)>& predicate) {
    status_ = wait_for_status(directory_ / "run",
                              [&](const Json& status) { return is_running(status) && predicate(status); });
  }

  std::string mode_;
  TemporaryDirectory directory_;
  std::optional<BackgroundRun> run_;
  Json status_;
};

const Arguments frequent_checkpoints{"--workers", "1", "--checkpoint-interval", "0.1"};

struct StandbyCase {
  std::string name;
  std::string mode;
  Arguments options;
};

void PrintTo(const StandbyCase& standby_case, std::ostream* stream) { *stream << standby_case.name; }

class Standby : public ::testing::TestWithParam<StandbyCase> {};

TEST_P(Standby, TakesOverAtEachFailure) {
  StandbyRun run(GetParam().mode, concatenate(GetParam().options, {"--standby", "follower"}));
  for (const int node : {1, 0}) {
    const std::vector<pid_t> pids = run.list_processes(node);
    run.kill_program(node);
    EXPECT_THAT(pids, ::testing::Contains(run.get_pid(node)));
  }
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

TEST_P(Standby, OfAReturningNodeJoinsWhileTheWorkersKeepTheirProcesses) {
  StandbyRun run(GetParam().mode, concatenate(GetParam().options, {"--standby", "follower"}));
  signal_tree(read_process_state(run.get_pid(0)).parent, SIGKILL);
  run.wait_for_epoch(node_count - 1);
  const pid_t pid = run.get_pid(1);
  run.wait_for_epoch(node_count);
  run.wait_for_checkpoints();
  EXPECT_EQ(run.get_pid(1), pid);
  const std::vector<pid_t> pids = run.list_processes(0);
  run.kill_program(0);
  EXPECT_THAT(pids, ::testing::Contains(run.get_pid(0)));
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

INSTANTIATE_TEST_SUITE_P(Follower, Standby,
                         ::testing::Values(StandbyCase{"DefaultInterval", "", {"--workers", "1"}},
                                           StandbyCase{"Thread", "thread", frequent_checkpoints},
                                           StandbyCase{"SharedMapping", "shared-mapping", frequent_checkpoints},
                                           StandbyCase{"TemporaryFile", "temporary-file", frequent_checkpoints},
                                           StandbyCase{"LoopState", "loop-state", frequent_checkpoints},
                                           StandbyCase{
                                               "Workers", "", {"--workers", "3", "--checkpoint-interval", "0.1"}}),
                         [](const auto& information) { return information.param.name; });

TEST(DivergingStandby, IsReplacedByANewProcess) {
  StandbyRun run("scratch", concatenate(frequent_checkpoints, {"--standby", "follower"}));
  for (int node = 0; node < node_count; ++node) {
    send_signal(run.get_pid(node), SIGSTOP);
    wait_until([&] { return read_process_state(run.get_pid(node)).state == 'T'; });
  }
  write_file(run.get_directory() / "scratch", "");
  run.kill_program(1);
  EXPECT_GE(run.get_start_count(), 2 * node_count);
  EXPECT_THAT(run.stop().dump(), ::testing::HasSubstr("the standby process has failed"));
}

}  // namespace
}  // namespace reprise::testing
