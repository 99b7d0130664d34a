// Worker stacks, crash reports, tasks that never return, and the signals of child processes.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

constexpr const char* program = REPRISE_BINARY_DIRECTORY "/test-bin/task_fault_program";
constexpr const char* fortran_program = REPRISE_BINARY_DIRECTORY "/test-bin/point_fault_program";

/// `stack_limit` is in KiB. If it exceeds the hard limit, that is used.
CommandResult run_with_stack_limit(const std::string& stack_limit, const std::string& worker_count,
                                   const std::string& scenario) {
  const TemporaryDirectory directory;
  return run_command({"bash", "-c", R"(ulimit -S -s "$0" || ulimit -S -s hard; exec "$@")", stack_limit,
                      get_program_path("reprise"), "run", "--nodes", "2", "--workers", worker_count, "--run-directory",
                      directory / "run", "--", program, scenario});
}

TEST(TaskOutput, WhatAFortranTaskPrintsOnAnotherNodeBeforeItFailsReachesTheUser) {
  for (const char* scenario : {"stop", "fail", "crash"}) {
    const RunResult result = run_reprise({"--nodes", "2", "--workers", "1"}, {fortran_program, scenario});
    EXPECT_THAT(result.standard_error, HasSubstr("the depth is -1")) << scenario;
  }
}

TEST(WorkerStack, FollowsTheLimitOfTheMainThread) {
  for (const char* stack_limit : {"unlimited", "65536", "4000000000"}) {
    const CommandResult result = run_with_stack_limit(stack_limit, "3", "worker-stack");
    EXPECT_EQ(result.exit_status, 0) << stack_limit << ": " << result;
  }
}

TEST(TaskCrash, StackOverflowOnAWorkerIsNamed) {
  const CommandResult result = run_with_stack_limit("8192", "3", "worker-stack");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, ContainsRegex("use_worker_stack launched at [^ ]*task_fault_program.cpp:[0-9]+, "
                                                   "point [0-7], crashed with a stack overflow"));
}

TEST(TaskCrash, StackOverflowOnTheIssuingThreadIsNamed) {
  EXPECT_THAT(run_with_stack_limit("8192", "1", "stack").standard_error,
              ContainsRegex("use_stack launched at [^ ]*:[0-9]+ crashed with a stack overflow"));
}

TEST(TaskCrash, InvalidAddressNamesThePointAndNoStackOverflow) {
  EXPECT_THAT(run_reprise({"--nodes", "2", "--workers", "2"}, {program, "invalid-address"}).standard_error,
              ContainsRegex("write_invalid_address launched at [^ ]*, point 5, crashed\n"));
}

TEST(TaskCrash, FloatingPointTrapOfTheLaunchAppliesOnAWorker) {
  const RunResult result = run_reprise({"--nodes", "1", "--workers", "2"}, {program, "trap"});
  EXPECT_THAT(result.standard_error, HasSubstr("divide_on_worker"));
  EXPECT_THAT(result.standard_error, HasSubstr("signal 8"));
}

TEST(TaskCrash, ExitInATaskIsNamedAndKeepsItsStatus) {
  const RunResult result = run_reprise({"--nodes", "2", "--workers", "2"}, {program, "exit"});
  EXPECT_EQ(result.exit_status, 3) << result;
  EXPECT_THAT(result.standard_error, ContainsRegex("exit_at_point at [^ ]*, point 6 ended the process"));
}

TEST(TaskCrash, FortranPointsCountFromOne) {
  EXPECT_THAT(run_command({fortran_program, "crash"}).standard_error, HasSubstr("point 3, crashed"));
  EXPECT_THAT(run_command({fortran_program, "fail"}).standard_error, HasSubstr("point 3 failed: negative depth\n"));
  EXPECT_THAT(run_command({fortran_program, "stop"}).standard_error, HasSubstr("point 3 ended the process"));
}

TEST(LongTask, IsNamedAndDoesNotBlockSigterm) {
  for (const Arguments& mode : {Arguments{"--sequential"}, Arguments{"--nodes", "2", "--workers", "1"},
                                Arguments{"--nodes", "2", "--workers", "3"}}) {
    const TemporaryDirectory directory;
    BackgroundRun run(
        concatenate(mode, {"--run-directory", directory / "run", "--option", "stall_report_interval=100000000"}),
        {program, "hang"});
    const nlohmann::json status = wait_for_status(directory / "run", [](const nlohmann::json& candidate) {
      return candidate.at("message").get<std::string>().find("block_forever") != std::string::npos;
    });
    EXPECT_THAT(status.at("message").get<std::string>(), HasSubstr("point 6 has not returned"));
    kill(run.get_command().get_pid(), SIGTERM);
    const RunResult result = run.wait();
    EXPECT_EQ(result.exit_status, 143) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(status.at("message").get<std::string>()));
    EXPECT_THAT(result.standard_error, ContainsRegex("without a final checkpoint.*block_forever"));
  }
}

TEST(ChildProcess, InheritsNoIgnoredOrBlockedSignal) {
  const TemporaryDirectory directory;
  const CommandResult result =
      run_command({"bash", "-c", R"(trap '' QUIT USR2; exec "$@")", "bash", get_program_path("reprise"), "run",
                   "--run-directory", directory / "run", "--", program, "children"});
  EXPECT_THAT(result.standard_output, HasSubstr("forked child: signal 15")) << result;
  EXPECT_EQ(result.standard_output, run_command({program, "children"}).standard_output);
}

}  // namespace
}  // namespace reprise::testing
