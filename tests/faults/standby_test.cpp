// Recoveries and handovers that do not start the program again.
#include <gmock/gmock.h>

#include "cluster/follower_schedule.hpp"
#include "faults/fault_run.hpp"

namespace reprise::testing::standby_test {
namespace {

using namespace std::chrono_literals;

constexpr const char* standby_program = REPRISE_BINARY_DIRECTORY "/test-bin/standby_program";
constexpr int node_count = 3;
constexpr std::uint64_t tasks_per_step = 9;

std::uint64_t read_issued_step_count(pid_t pid) {
  return std::strtoull(read_file("/proc/" + std::to_string(pid) + "/comm").c_str(), nullptr, 10);
}

MATCHER_P(HasRecoveryCount, count, "") {  // NOLINT(readability-identifier-naming): named like the matchers of gMock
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
  void wait_for_epoch(int active_count) {
    const Json epoch = status_.at("epoch");
    wait_for([&](const Json& status) {
      return status.at("epoch") > epoch && std::ranges::count_if(status.at("nodes"), is_running) == active_count;
    });
  }
  void kill_program(int node) {
    send_signal(get_pid(node), SIGKILL);
    wait_for_epoch(node_count);
    wait_for_checkpoints();
  }
  /// Returns 0 unless the active node `node` has a follower that has created its Runtime, and so a second thread.
  [[nodiscard]] pid_t find_follower(int node) const {
    for (const pid_t pid : list_children(read_process_state(get_pid(node)).parent)) {
      std::error_code error;
      const std::filesystem::directory_iterator threads("/proc/" + std::to_string(pid) + "/task", error);
      if (pid != get_pid(node) && read_command_line(pid).starts_with(standby_program) &&
          std::ranges::distance(threads, std::filesystem::directory_iterator()) > 1)
        return pid;
    }
    return 0;
  }
  [[nodiscard]] pid_t wait_for_follower(int node) const {
    pid_t pid = 0;
    EXPECT_TRUE(wait_until([&] { return (pid = find_follower(node)) != 0; }));
    return pid;
  }
  [[nodiscard]] std::vector<pid_t> wait_for_followers() const {
    std::vector<pid_t> followers(node_count);
    for (int node = 0; node < node_count; ++node) followers[node] = wait_for_follower(node);
    return followers;
  }
  /// No node may start the program again.
  void expect_promotion(int killed_node) {
    const std::vector<pid_t> followers = wait_for_followers();
    // A demoted program can only take over from a checkpoint beyond the step in which it has stopped.
    std::uint64_t step_count = 0;
    for (const pid_t pid : followers) step_count = std::max(step_count, read_issued_step_count(pid) + 2);
    wait_for([&](const Json& status) { return status.at("last_acknowledged_position") > step_count * tasks_per_step; });
    kill_program(killed_node);
    for (int node = 0; node < node_count; ++node) EXPECT_EQ(get_pid(node), followers[node]) << node;
  }
  [[nodiscard]] pid_t get_pid(int node) const { return status_.at("nodes").at(node).at("pid"); }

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
  for (const int node : {1, 0}) run.expect_promotion(node);
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

TEST_P(Standby, OfAReturningNodeJoinsWhileTheOthersKeepTheirProcesses) {
  StandbyRun run(GetParam().mode, concatenate(GetParam().options, {"--standby", "follower"}));
  signal_tree(read_process_state(run.get_pid(0)).parent, SIGKILL);
  run.wait_for_epoch(node_count - 1);
  const pid_t pid = run.get_pid(1);
  run.wait_for_epoch(node_count);
  run.wait_for_checkpoints();
  EXPECT_EQ(run.get_pid(1), pid);
  run.expect_promotion(0);
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

INSTANTIATE_TEST_SUITE_P(
    Follower, Standby,
    ::testing::Values(StandbyCase{"DefaultInterval", "", {"--workers", "1"}},
                      StandbyCase{"Thread", "thread", frequent_checkpoints},
                      StandbyCase{"SharedMapping", "shared-mapping", frequent_checkpoints},
                      StandbyCase{"TemporaryFile", "temporary-file", frequent_checkpoints},
                      StandbyCase{"LoopState", "loop-state", frequent_checkpoints},
                      StandbyCase{"WorkerThreads", "", {"--workers", "3", "--checkpoint-interval", "0.1"}}),
    [](const auto& information) { return information.param.name; });

TEST(DemotedProgram, BecomesTheFollowerAndTakesOverAtTheNextFailure) {
  for (const char* worker_count : {"1", "3"}) {
    StandbyRun run("", {"--workers", worker_count, "--checkpoint-interval", "0.1", "--standby", "follower"});
    const std::array first_pids{run.get_pid(0), run.get_pid(2)};
    run.expect_promotion(1);
    run.expect_promotion(1);
    EXPECT_THAT(first_pids, ::testing::ElementsAre(run.get_pid(0), run.get_pid(2)));
    EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
  }
}

TEST(DemotedProgram, IsReplacedIfItHasLoopStateOrHasWrittenAFile) {
  for (const char* mode : {"loop-state", "log-file"}) {
    StandbyRun run(mode, concatenate(frequent_checkpoints, {"--standby", "follower"}));
    const pid_t first_pid = run.get_pid(0);
    run.expect_promotion(1);
    EXPECT_NE(run.wait_for_follower(0), first_pid) << mode;
    EXPECT_THAT(run.stop(), HasRecoveryCount(1U)) << mode;
  }
}

TEST(AutomaticFollower, IsNotStartedWhileARestartIsFast) {
  for (const char* mode : {"", "thread", "shared-mapping", "temporary-file"}) {
    StandbyRun run(mode, frequent_checkpoints);
    run.kill_program(1);
    for (int node = 0; node < node_count; ++node) EXPECT_EQ(run.find_follower(node), 0) << mode;
    EXPECT_THAT(run.stop(), HasRecoveryCount(1U)) << mode;
  }
}

TEST(AutomaticFollower, IsStartedAndReplacedAfterASlowSetUp) {
  StandbyRun run("slow-set-up", frequent_checkpoints);
  for (const int node : {1, 0}) run.expect_promotion(node);
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

// A process that has changed real files cannot follow, even if it did so before it created its Runtime.
TEST(AutomaticFollower, OfRankZeroIsANewProcessIfTheSetUpHasWrittenAFile) {
  StandbyRun run("slow-set-up-with-log", frequent_checkpoints);
  for (const int node : {1, 2}) run.expect_promotion(node);
  EXPECT_THAT(run.stop(), HasRecoveryCount(2U));
}

TEST(AutomaticFollower, IsStartedOnceTheFastForwardIsSlow) {
  StandbyRun run("slow-steps", frequent_checkpoints);
  run.expect_promotion(1);
  EXPECT_THAT(run.stop(), HasRecoveryCount(1U));
}

TEST(AutomaticFollower, MovesOnOnceTheProgramNoLongerRegistersLoopState) {
  StandbyRun run("slow-steps-after-loop", frequent_checkpoints);
  const pid_t follower = run.wait_for_follower(1);
  EXPECT_TRUE(wait_until([&] { return read_issued_step_count(follower) > 100; }));
  run.expect_promotion(1);
  EXPECT_THAT(run.stop(), HasRecoveryCount(1U));
}

/// The run times, in seconds, at which the followers get a target if there is a checkpoint in every second.
std::vector<int> list_target_times(Duration set_up_time, Duration issue_time_per_second, int second_count) {
  cluster::FollowerSchedule schedule;
  std::vector<int> times;
  for (int second = 1; second <= second_count; ++second) {
    if (schedule.take_target(set_up_time + second * issue_time_per_second, second * 1s)) times.push_back(second);
  }
  return times;
}

TEST(FollowerSchedule, WeighsTheRestartTimeAgainstTheRunTime) {
  using ::testing::ElementsAre;
  EXPECT_THAT(list_target_times(900ms, 0ms, 10000), ElementsAre());
  EXPECT_THAT(list_target_times(3s, 1ms, 100), ElementsAre());
  EXPECT_THAT(list_target_times(3s, 0ms, 10000), ElementsAre(300));
  EXPECT_THAT(list_target_times(20s, 0ms, 10000), ElementsAre(1));
  EXPECT_THAT(list_target_times(0s, 25ms, 250), ElementsAre(200, 220, 240));
}

TEST(DivergingStandby, IsReplacedByANewProcess) {
  // With loop state, a follower repeats an iteration after its promotion.
  StandbyRun run("loop-state", concatenate(frequent_checkpoints, {"--standby", "follower"}));
  const std::vector<pid_t> followers = run.wait_for_followers();
  for (const pid_t follower : followers) send_signal(follower, SIGUSR1);
  run.kill_program(1);
  for (int node = 0; node < node_count; ++node) EXPECT_NE(run.get_pid(node), followers[node]) << node;
  EXPECT_THAT(run.stop().dump(), ::testing::HasSubstr("the standby process has failed"));
}

}  // namespace
}  // namespace reprise::testing::standby_test
