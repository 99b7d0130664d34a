// The reprise command without faults: exit statuses, refusals, signals and clean-up.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

const Arguments three_nodes{"--nodes", "3", "--workers", "1", "--option", "may_spin=false"};

std::size_t count_occurrences(const std::string& text, const std::string& part) {
  std::size_t count = 0;
  for (auto index = text.find(part); index != std::string::npos; index = text.find(part, index + 1)) ++count;
  return count;
}

TEST(RunCommand, PrintsTheSequentialOutputOnceAndReportsTheTasks) {
  const RunResult expected = run_reprise({"--sequential"}, {step_program, "50"});
  const RunResult result = run_reprise(concatenate(three_nodes, {"--spares", "1"}), {step_program, "50"});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(count_occurrences(result.standard_output, "\n"), 52);
  EXPECT_EQ(result.standard_output, expected.standard_output);
  EXPECT_EQ(result.standard_output, run_command({step_program, "50"}).standard_output);
  EXPECT_EQ(result.report["tasks_issued"], 50 * 9);
  EXPECT_GT(result.report["tasks_replayed"], 0);
  EXPECT_GT(result.report["peak_rss_bytes"], 1 << 20);
  EXPECT_TRUE(result.report["recoveries"].empty());
}

TEST(RunCommand, PassesOptionsToTheRuntime) {
  for (const Arguments& options : {Arguments{"--tracing", "off"}, Arguments{"--option", "is_tracing=false"}}) {
    const RunResult result = run_reprise(concatenate(options, {"--nodes", "2", "--workers", "1", "--transport", "tcp"}),
                                         {step_program, "50"});
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.report["tasks_replayed"], 0);
  }
}

TEST(RunCommand, ExitsWithTheStatusOfTheProgram) {
  const RunResult result = run_reprise(three_nodes, {"sh", "-c", "echo result; echo complaint >&2; exit 5"});
  EXPECT_EQ(result.exit_status, 5);
  EXPECT_EQ(result.standard_output, "result\n");
  EXPECT_EQ(count_occurrences(result.standard_error, "complaint"), 1) << result;
}

TEST(RunCommand, PassesArgumentsUnchanged) {
  const Arguments program{"printf", "%s|", "--nodes", "",   "a b",    "--",   "[x,y]",
                          "[]",     "++",  "%%",      "{}", "status", "$HOME"};
  EXPECT_EQ(run_reprise(three_nodes, program).standard_output, run_command(program).standard_output);
}

TEST(RunCommand, PassesLongAndBinaryOutputUnchanged) {
  const Arguments program{"sh", "-c", "seq 300000; head -c 3000000 /dev/zero; printf '\\377 no newline'"};
  EXPECT_TRUE(run_reprise(three_nodes, program).standard_output == run_command(program).standard_output);
}

TEST(RunCommand, ShowsWhyAnotherNodeExited) {
  const RunResult result = run_reprise(three_nodes, {step_program, "20", "exit-in-task"});
  EXPECT_EQ(result.exit_status, 7);
  EXPECT_THAT(result.standard_error, HasSubstr("node 2"));
  EXPECT_THAT(result.standard_error, HasSubstr("giving up"));
}

TEST(RunCommand, ReportsAnExceptionInATaskOnce) {
  const CommandResult standalone = run_command({step_program, "20", "throw"});
  const CommandResult launched = run_reprise(three_nodes, {step_program, "20", "throw"});
  for (const CommandResult& result : {standalone, launched}) {
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_EQ(count_occurrences(result.standard_error, "negative depth"), 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("throw_always"));
  }
}

TEST(RunCommand, EndsWithTheNameOfATaskThatAlwaysCrashes) {
  const RunResult result =
      run_reprise(concatenate(three_nodes, {"--checkpoint-interval", "0.1"}), {step_program, "400", "crash"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("crash_always"));
  EXPECT_THAT(result.standard_error, HasSubstr("step_program.cpp:"));
  EXPECT_THAT(result.standard_error, HasSubstr("crashed 3 times"));
}

TEST(RunCommand, AnExitBeforeTheTasksHaveFinishedIsAFailure) {
  const RunResult result = run_reprise(three_nodes, {step_program, "20", "exit"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("before Runtime::finish()"));
}

TEST(RunCommand, ATaskThatOutlastsTheFailureTimeoutIsNotAFailure) {
  const RunResult result =
      run_reprise(concatenate(three_nodes, {"--failure-timeout", "2"}), {step_program, "20", "slow-task"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(result.report["recoveries"].empty()) << result;
}

TEST(RunCommand, RefusesInvalidOptions) {
  const std::vector<std::pair<Arguments, std::string>> cases{
      {{"--nodes", "0"}, "--nodes"},
      {{"--workers", "0"}, "--workers"},
      {{"--tracing", "maybe"}, "--tracing"},
      {{"--checkpoint-interval", "nan"}, "seconds"},
      {{"--option", "unknown=1"}, "window_size"},
      {{"--option", "is_hash_constant=true"}, "expected [NODE:]NAME=VALUE"},
      {{"--option", "1:mean_fragment_length=16"}, "mean_fragment_length must be equal"},
      {{"--option", "window_size=-1"}, "non-negative"},
      {{"--option", "window_size=4294967296"}, "range"},
      {{"--resume"}, "no acknowledged checkpoint"}};
  for (const auto& [options, expected_text] : cases) {
    const RunResult result = run_reprise(options, {step_program, "1"});
    EXPECT_NE(result.exit_status, 0) << options[0];
    EXPECT_THAT(result.standard_error, HasSubstr(expected_text));
    EXPECT_EQ(result.standard_output, "");
  }
  EXPECT_THAT(run_reprise({}, {"./no-such-program"}).standard_error, HasSubstr("no-such-program"));
}

TEST(RunCommand, OverwritesARunOnlyOnRequestAndKeepsOtherFiles) {
  const TemporaryDirectory directory;
  write_file(directory / "notes.txt", "mine");
  const Arguments options{"--workers", "1", "--run-directory", directory.get_path()};
  ASSERT_EQ(run_reprise(concatenate(options, {"--checkpoint-interval", "0"}), {step_program, "1"}).exit_status, 0);
  const RunResult refused = run_reprise(options, {step_program, "1"});
  EXPECT_EQ(refused.exit_status, 1);
  EXPECT_THAT(refused.standard_error, HasSubstr("--overwrite"));
  const RunResult not_resumed = run_reprise(concatenate(options, {"--resume"}), {step_program, "1"});
  EXPECT_EQ(not_resumed.exit_status, 1);
  EXPECT_THAT(not_resumed.standard_error, HasSubstr("no acknowledged checkpoint"));
  EXPECT_EQ(run_reprise(concatenate(options, {"--overwrite"}), {step_program, "1"}).exit_status, 0);
  EXPECT_EQ(read_file(directory / "notes.txt"), "mine");
}

TEST(RunCommand, RefusesTheDirectoryOfAnActiveRun) {
  const TemporaryDirectory directory;
  const Arguments options{"--workers", "1", "--run-directory", directory.get_path()};
  BackgroundRun run(options, {step_program, "1000000"});
  wait_for_status(directory.get_path(), is_running);
  EXPECT_THAT(run_reprise(concatenate(options, {"--overwrite"}), {step_program, "1"}).standard_error,
              HasSubstr("still active"));
}

class LauncherSignal : public ::testing::TestWithParam<int> {};

TEST_P(LauncherSignal, LeavesNoProcess) {
  const TemporaryDirectory directory;
  BackgroundRun run(concatenate(three_nodes, {"--run-directory", directory.get_path(), "--checkpoint-interval", "0.1"}),
                    {"sh", "-c", "sleep 1000 & \"$0\" 1000000", step_program});
  wait_for_status(directory.get_path(), has_checkpoint);
  std::vector<pid_t> pids{run.get_command().get_pid()};
  for (std::size_t index = 0; index < pids.size(); ++index) {
    std::ranges::copy(list_children(pids[index]), std::back_inserter(pids));
  }
  ASSERT_GE(pids.size(), 1 + 3 * 4 + 1);  // Each node has an agent, a shell and its two children; one has etcd.
  kill(pids[1], SIGSTOP);
  kill(pids[0], GetParam());
  EXPECT_EQ(run.wait().exit_status, 128 + GetParam());
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(pids, is_alive); }));
  EXPECT_FALSE(is_running(read_status(directory.get_path())));
}

INSTANTIATE_TEST_SUITE_P(RunCommand, LauncherSignal, ::testing::Values(SIGINT, SIGKILL));

TEST(RunCommand, SigtermStopsAtACheckpointFromWhichOutputContinues) {
  const TemporaryDirectory directory;
  const Arguments options = concatenate(three_nodes, {"--run-directory", directory.get_path()});
  BackgroundRun run(options, {step_program, "2000"});
  ASSERT_TRUE(
      wait_until([&] { return run.get_command().read_standard_output().find("step 9 ") != std::string::npos; }));
  // A batch scheduler signals every process.
  for (const pid_t agent : list_children(run.get_command().get_pid())) {
    for (const pid_t child : list_children(agent)) kill(child, SIGTERM);
  }
  kill(run.get_command().get_pid(), SIGTERM);
  const RunResult stopped = run.wait();
  ASSERT_EQ(stopped.exit_status, 143) << stopped;
  const auto status = read_status(directory.get_path());
  EXPECT_EQ(status["state"], "stopped");
  EXPECT_GT(status["last_acknowledged_position"], 0);

  const RunResult changed = run_reprise(concatenate(options, {"--resume"}), {step_program, "2000", "changed"});
  EXPECT_EQ(changed.exit_status, 1) << changed;
  EXPECT_THAT(changed.standard_output, Not(HasSubstr("checksum")));

  const RunResult resumed = run_reprise(concatenate(options, {"--resume"}), {step_program, "2000"});
  ASSERT_EQ(resumed.exit_status, 0) << resumed;
  ASSERT_EQ(resumed.report["recoveries"].size(), 1);
  EXPECT_EQ(resumed.report["recoveries"][0]["resumed_position"], status["last_acknowledged_position"]);
  EXPECT_EQ(stopped.standard_output + resumed.standard_output, run_command({step_program, "2000"}).standard_output);
}

TEST(RunCommand, SigtermStopsAProgramThatHasNoRuntime) {
  const TemporaryDirectory directory;
  BackgroundRun run({"--nodes", "2", "--run-directory", directory.get_path()}, {"sleep", "1000"});
  wait_for_status(directory.get_path(), is_running);
  kill(run.get_command().get_pid(), SIGTERM);
  EXPECT_EQ(run.wait().exit_status, 143);
}

TEST(RunCommand, RestartsAProgramThatIsKilledUnderAWrapperScript) {
  const TemporaryDirectory directory;
  BackgroundRun run(concatenate(three_nodes, {"--run-directory", directory.get_path(), "--checkpoint-interval", "0.1"}),
                    {"sh", "-c", "\"$0\" 1000; exit $?", step_program});
  kill(list_children(wait_for_status(directory.get_path(), has_checkpoint)["nodes"][1]["pid"]).at(0), SIGKILL);
  const RunResult result = run.wait();
  EXPECT_EQ(result.standard_output, run_command({step_program, "1000"}).standard_output) << result;
  EXPECT_EQ(result.report["recoveries"].size(), 1);
}

TEST(RunCommand, ALongerRunResumesFromAFinishedOne) {
  const TemporaryDirectory directory;
  const Arguments options =
      concatenate(three_nodes, {"--run-directory", directory.get_path(), "--checkpoint-interval", "0.05"});
  BackgroundRun first(options, {step_program, "1500"});
  wait_for_status(directory.get_path(), has_checkpoint);
  ASSERT_EQ(first.wait().exit_status, 0);
  const RunResult longer = run_reprise(concatenate(options, {"--resume"}), {step_program, "1510"});
  const std::string expected_output = run_command({step_program, "1510"}).standard_output;
  EXPECT_THAT(longer.standard_output, HasSubstr("step 1500 "));
  EXPECT_TRUE(expected_output.ends_with(longer.standard_output)) << longer;
}

TEST(NodeCommand, NamesAnOptionThatDiffersBetweenNodes) {
  const TemporaryDirectory directory;
  write_file(directory / "secret", "0123456789abcdef");
  permissions(directory / "secret", std::filesystem::perms(0600));
  const std::string host = get_private_loopback_prefix() + "1";
  const Arguments command{get_program_path("reprise"), "node",    "--run-directory", directory / "run", "--secret-file",
                          directory / "secret",        "--hosts", host + ',' + host};
  const BackgroundCommand other(concatenate(command, {"--index=1", "--tracing=off", "--", step_program, "3"}));
  const CommandResult result = run_command(concatenate(command, {"--index=0", "--", step_program, "3"}));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("--tracing differs between node 0 and node 1"));
}

TEST(NodeCommand, RefusesInvalidHostsAndSecrets) {
  const TemporaryDirectory directory;
  const auto run_node = [&](const Arguments& options) {
    const Arguments command{get_program_path("reprise"), "node",          "--run-directory",
                            directory / "run",           "--secret-file", directory / "secret"};
    return run_command(concatenate(concatenate(command, options), {"--", step_program, "3"}));
  };
  const std::string host = get_private_loopback_prefix() + "1";
  const Arguments valid_options{"--hosts", host, "--index", "0", "--workers", "1"};
  write_file(directory / "secret", "0123456789abcdef\n");
  permissions(directory / "secret", std::filesystem::perms(0644));
  EXPECT_THAT(run_node(valid_options).standard_error, HasSubstr("0600"));
  permissions(directory / "secret", std::filesystem::perms(0600));
  EXPECT_THAT(run_node({"--hosts", host, "--index", "1"}).standard_error, HasSubstr("--index 1"));
  EXPECT_THAT(run_node({"--hosts", "a b", "--index", "0"}).standard_error, HasSubstr("invalid host"));
  EXPECT_THAT(run_node({"--hosts", host + ":7400," + host + ":7402", "--index", "0"}).standard_error,
              HasSubstr("7402"));

  write_file(directory / "hosts", "\xEF\xBB\xBF# one machine\r\n\r\n" + host + " slots=4\r\n");
  const CommandResult result = run_node({"--hostfile", directory / "hosts", "--index", "0", "--workers", "1"});
  EXPECT_EQ(result.standard_output, run_command({step_program, "3"}).standard_output) << result;

  write_file(directory / "secret", "short");
  EXPECT_THAT(run_node(valid_options).standard_error, HasSubstr("at least 16"));
}

}  // namespace
}  // namespace reprise::testing
