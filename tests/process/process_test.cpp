// What a process holds outside its tasks, across recoveries and stops: threads, children, buffers and measurements.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* program = REPRISE_BINARY_DIRECTORY "/test-bin/process_program";
/// The only checkpoint is the one that the program requests.
const Arguments three_nodes{"--nodes", "3", "--workers", "1", "--checkpoint-interval", "0"};
const Arguments sequential{"--sequential", "--checkpoint-interval", "0"};

/// `fault` is empty or a file name that process_program.cpp describes.
RunResult run_program(const Arguments& options, const std::string& mode, const std::string& fault,
                      const Arguments& program_options = {}) {
  const TemporaryDirectory directory;
  if (!fault.empty()) write_file(directory / fault, "");
  RunResult result = run_reprise(options, concatenate({program, mode, directory.get_path()}, program_options));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.report.at("recoveries").empty(), fault.empty()) << result;
  return result;
}

using StateOutsideTasks = ::testing::TestWithParam<std::string>;
INSTANTIATE_TEST_SUITE_P(, StateOutsideTasks,
                         ::testing::Values("thread", "scratch_file", "child_process", "c_stream", "file_stream"),
                         [](const auto& information) { return information.param; });

TEST_P(StateOutsideTasks, SurvivesARecovery) {
  const std::string expected = run_program(sequential, GetParam(), "").standard_output;
  ASSERT_NE(expected, "");
  for (const char* standby : {"auto", "follower"}) {
    const Arguments options = concatenate(three_nodes, {"--standby", standby});
    EXPECT_EQ(run_program(options, GetParam(), "program-2").standard_output, expected) << standby;
  }
}

TEST(DirectStart, FinishesItsTasksAtExit) {
  const TemporaryDirectory directory;
  const CommandResult result = run_command({program, "exit", directory.get_path()});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "result\n");
  EXPECT_EQ(read_file(directory / "result.txt"), "result");
}

TEST(BufferedStandardOutput, SurvivesTheLossOfTheCoordinatorInALoopWithState) {
  for (const char* mode : {"c_stream", "file_stream"}) {
    EXPECT_EQ(run_program(concatenate(three_nodes, {"--spares", "1"}), mode, "agent-0", {"loop-state"}).standard_output,
              run_program(sequential, mode, "").standard_output);
  }
}

void expect_whole_run_measured(const Arguments& options, const std::string& fault,
                               const Arguments& program_options = {}) {
  const auto start_time = std::chrono::steady_clock::now();
  const RunResult result = run_program(options, "measurements", fault, program_options);
  const std::chrono::duration<double> wall_time = std::chrono::steady_clock::now() - start_time;
  EXPECT_EQ(result.report.at("tasks_issued"), 180);
  const nlohmann::json summary = result.parse_summary();
  EXPECT_EQ(summary.at("task_counts").dump(), program_options.empty() ? "[90,180]" : "[180]");
  const std::vector<double> marks = summary.at("marks");
  ASSERT_EQ(marks.size(), 60U);
  EXPECT_TRUE(std::ranges::is_sorted(marks)) << summary;
  EXPECT_GE(marks[40] - marks[39], 0.5) << "the step after the checkpoint includes the time lost";
  EXPECT_LE(marks.back() - marks.front(), wall_time.count());
}

TEST(Measurements, CoverTheRunAfterACrashOfAProgram) { expect_whole_run_measured(three_nodes, "program-2"); }

TEST(Measurements, CoverTheIterationsThatARecoverySkips) {
  expect_whole_run_measured(three_nodes, "program-2", {"loop-state"});
}

TEST(Measurements, CoverASequentialRunAfterACrash) { expect_whole_run_measured(sequential, "program-0"); }

TEST(Measurements, CoverTheRunAfterTheLossOfTheCoordinator) {
  expect_whole_run_measured(three_nodes, "agent-0");
  expect_whole_run_measured(concatenate(three_nodes, {"--spares", "1", "--standby", "follower"}), "agent-0");
  // Node 1 alone is no quorum, so the restarted node 0 takes part in the next epoch.
  expect_whole_run_measured({"--nodes", "2", "--workers", "1", "--checkpoint-interval", "0"}, "agent-0");
}

TEST(Measurements, StartAgainAtAResume) {
  const TemporaryDirectory directory;
  const Arguments options = concatenate(three_nodes, {"--run-directory", directory / "run"});
  const Arguments command{program, "measurements", directory.get_path()};
  ASSERT_EQ(run_reprise(options, command).exit_status, 0);
  const RunResult result = run_reprise(concatenate(options, {"--resume"}), command);
  EXPECT_EQ(result.parse_summary().at("marks").size(), 20U);
  EXPECT_EQ(result.report.at("tasks_issued"), 60);
}

TEST(LongComputationOutsideTasks, DoesNotBlockSigterm) {
  for (const char* mode : {"compute_in_loop", "compute_after_finish"}) {
    for (const Arguments& options : {sequential, three_nodes}) {
      const TemporaryDirectory directory;
      BackgroundRun run(
          concatenate(options, {"--run-directory", directory / "run", "--option", "stall_report_interval=100000000"}),
          {program, mode, directory.get_path()});
      ASSERT_TRUE(wait_until([&] { return !run.get_command().read_standard_output().empty(); }));
      kill(run.get_command().get_pid(), SIGTERM);
      const RunResult result = run.wait();
      EXPECT_EQ(result.exit_status, 143) << result;
      EXPECT_THAT(result.standard_error, HasSubstr("the program has computed for 1 s"));
      EXPECT_EQ(read_status(directory / "run").at("last_acknowledged_position"), 120);
    }
  }
}

TEST(LargeIndexLaunch, DoesNotBlockSigterm) {
  const TemporaryDirectory directory;
  BackgroundRun run(
      concatenate(three_nodes, {"--run-directory", directory / "run", "--option", "stall_report_interval=100000000"}),
      {program, "large_launch", directory.get_path()});
  ASSERT_TRUE(wait_until([&] { return !run.get_command().read_standard_output().empty(); }));
  kill(run.get_command().get_pid(), SIGTERM);
  const RunResult result = run.wait();
  EXPECT_EQ(result.exit_status, 143) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("stopped without a final checkpoint"));
}

TEST(ExceptionOfASetUpTask, EndsARunWithSeveralWorkers) {
  const TemporaryDirectory directory;
  const RunResult result = run_reprise({"--workers", "2"}, {program, "exception", directory.get_path(), "loop-state"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the set-up task has failed"));
}

}  // namespace
}  // namespace reprise::testing
