// Programs that a script starts: its later commands, its filters, its helpers and its background processes.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class WrapperScript : public ::testing::Test {
 protected:
  /// In `script`, $0 is step_program. The working directory is `directory`.
  BackgroundCommand start_script(const std::string& script, const Arguments& options = {}) {
    const Arguments command{get_program_path("reprise"), "run", "--nodes=2", "--workers=1", "--run-directory=run",
                            "--checkpoint-interval=0.1"};
    return BackgroundCommand(concatenate(concatenate(command, options), {"--", "bash", "-c", script, step_program}),
                             directory.get_path());
  }

  static std::string get_plain_output(const std::string& script) {
    const TemporaryDirectory plain_directory;
    // `cat` waits for a process substitution, which outlives its shell.
    return run_command({"bash", "-c", R"(bash -c "$0" "$1" | cat)", script, step_program}, default_timeout,
                       plain_directory.get_path())
        .standard_output;
  }

  /// The processes of rank 0, each after its parent, once the run has a checkpoint.
  std::vector<pid_t> list_processes() {
    std::vector<pid_t> pids{wait_for_status(directory / "run", has_checkpoint)["nodes"][0]["pid"].get<pid_t>()};
    for (std::size_t index = 0; index < pids.size(); ++index)
      std::ranges::copy(list_children(pids[index]), std::back_inserter(pids));
    return pids;
  }

  void wait_for_next_checkpoint() {
    const auto position = wait_for_status(directory / "run", has_checkpoint)["last_acknowledged_position"];
    wait_for_status(directory / "run",
                    [&](const auto& status) { return status["last_acknowledged_position"] > position; });
  }

  void signal_process(const std::string& name, int signal_number) {
    const std::vector<pid_t> pids = list_processes();
    const auto pid = std::ranges::find_if(pids, [&](pid_t pid) { return read_command_line(pid).starts_with(name); });
    ASSERT_NE(pid, pids.end());
    kill(*pid, signal_number);
  }

  TemporaryDirectory directory;
};

struct NamedScript {
  const char* name;
  const char* text;
};

class KilledProgram : public WrapperScript, public ::testing::WithParamInterface<NamedScript> {};

TEST_P(KilledProgram, LeavesTheOutputOfAPlainRun) {
  BackgroundCommand run = start_script(GetParam().text);
  signal_process(step_program, SIGKILL);
  const CommandResult result = run.wait();
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(result.standard_error, HasSubstr("epoch 2 starts"));
  EXPECT_THAT(result.standard_error, Not(HasSubstr("has failed")));
  EXPECT_EQ(result.standard_output, get_plain_output(GetParam().text));
}

INSTANTIATE_TEST_SUITE_P(
    WrapperScript, KilledProgram,
    ::testing::Values(NamedScript{"WithAnErrorBranch", R"($0 1500 || echo has failed >&2; echo "status $?")"},
                      NamedScript{"InAnotherProcessGroup", R"(timeout 1h $0 1500; echo "status $?")"},
                      NamedScript{"InTheBackground", R"($0 1500 & wait $!; echo "status $?")"},
                      NamedScript{"BehindBufferedFilters", "$0 1500 | grep -v 7$ | cut -c 3- | cat -n"},
                      NamedScript{"BehindAwk", "$0 1500 | awk '{ print $4 } END { print NR }'"},
                      NamedScript{"BehindPerl", "$0 1500 | perl -pe s/e/E/"},
                      NamedScript{"BehindAFollowedFile", ": > log; $0 1500 >> log & tail -n +1 -f --pid=$! log"},
                      NamedScript{"BehindSort", "$0 1500 | sort; echo sorted"},
                      NamedScript{"BehindAShellLoop", R"sh($0 1500 | while read -r l; do /bin/echo "$l"; done)sh"},
                      NamedScript{"BehindAProcessSubstitution", "exec > >(tee log); echo first; $0 1500; echo last"}),
    [](const auto& information) { return information.param.name; });

TEST_F(WrapperScript, RecoversFromAKilledOrSuspendedFilter) {
  const std::string script = "$0 1500 | tee log; echo last";
  const std::string expected_output = get_plain_output(script);
  for (const int signal_number : {SIGKILL, SIGSTOP}) {
    std::filesystem::remove(directory / "run/status.json");
    BackgroundCommand run = start_script(script, {"--overwrite"});
    signal_process("tee", signal_number);
    EXPECT_EQ(run.wait().standard_output, expected_output) << signal_number;
    EXPECT_EQ(read_file(directory / "log") + "last\n", expected_output) << signal_number;
  }
}

TEST_F(WrapperScript, EndsWithItsProgramWhenASchedulerSignalsEveryProcess) {
  const std::string script = "trap 'touch ended' EXIT; ($0 1500; touch finished) | grep step; echo last";
  BackgroundCommand run = start_script(script);
  for (const pid_t pid : list_processes()) kill(pid, SIGTERM);
  kill(run.get_pid(), SIGTERM);
  const CommandResult stopped = run.wait();
  ASSERT_EQ(stopped.exit_status, 143) << stopped;
  EXPECT_THAT(stopped.standard_error, Not(HasSubstr("epoch 2")));
  EXPECT_FALSE(exists(directory / "ended") || exists(directory / "finished"));
  EXPECT_EQ(stopped.standard_output + start_script(script, {"--resume"}).wait().standard_output,
            get_plain_output(script));
  EXPECT_TRUE(exists(directory / "ended") && exists(directory / "finished"));
}

class SignalledHelper : public WrapperScript, public ::testing::WithParamInterface<NamedScript> {};

// The helpers get the signal before the launcher.
TEST_P(SignalledHelper, LeavesAFinalCheckpoint) {
  BackgroundCommand run = start_script(GetParam().text);
  for (const pid_t pid : list_processes()) kill(pid, SIGTERM);
  wait_for_next_checkpoint();
  kill(run.get_pid(), SIGTERM);
  const CommandResult stopped = run.wait();
  ASSERT_EQ(stopped.exit_status, 143) << stopped;
  EXPECT_THAT(stopped.standard_error, HasSubstr("stopped at the checkpoint"));
  EXPECT_THAT(stopped.standard_error, Not(HasSubstr("epoch 2")));
  EXPECT_THAT(stopped.standard_error, Not(HasSubstr("has ended")));
  EXPECT_EQ(stopped.standard_output + start_script(GetParam().text, {"--resume"}).wait().standard_output,
            get_plain_output("$0 1500"));
}

INSTANTIATE_TEST_SUITE_P(
    WrapperScript, SignalledHelper,
    ::testing::Values(NamedScript{"InPoll", "set -e; : > log; $0 1500 >> log & tail -n +1 -f --pid=$! log; wait $!"},
                      NamedScript{"InSelect",
                                  "perl -e 'select undef, undef, undef, 1000; warn q(has ended)' & $0 1500; kill $!"},
                      NamedScript{"InSleep", "perl -e 'sleep 1000; warn q(has ended)' & $0 1500; kill $!"},
                      NamedScript{"WithTheEnvironmentOfTheProgramsChildren",
                                  "(unset REPRISE_AGENT_LINK; exec sh -c 'sleep 1000; echo has ended >&2') & "
                                  "$0 1500; kill $!"}),
    [](const auto& information) { return information.param.name; });

TEST_F(WrapperScript, DoesNotActOnAHelperThatASchedulerHasEnded) {
  // The direct system call removes the filter, which a static executable lacks too.
  const std::string script = R"($0 1500 & perl -e '$action = chr(0) x 32; syscall 13, 15, $action, 0, 8; sleep 1000'
                                echo has ended >&2; exit 3)";
  BackgroundCommand run = start_script(script);
  for (const pid_t pid : list_processes()) kill(pid, SIGTERM);
  kill(run.get_pid(), SIGTERM);
  const CommandResult stopped = run.wait();
  EXPECT_EQ(stopped.exit_status, 143) << stopped;
  EXPECT_THAT(stopped.standard_error, HasSubstr("stopped at the checkpoint"));
  EXPECT_THAT(stopped.standard_error, Not(HasSubstr("has ended")));
}

class EndedReader : public WrapperScript, public ::testing::WithParamInterface<NamedScript> {};

TEST_P(EndedReader, StopsTheRunAtACheckpointAndLosesNoLine) {
  const std::string script = R"("$0" run --nodes=2 --workers=1 --run-directory=run -- "$1" 1500 | sh -c "$2" > log
                                exit ${PIPESTATUS[0]})";
  const CommandResult stopped =
      run_command({"bash", "-c", script, get_program_path("reprise"), step_program, GetParam().text}, default_timeout,
                  directory.get_path());
  EXPECT_EQ(stopped.exit_status, 1) << stopped;
  EXPECT_THAT(stopped.standard_error, HasSubstr("stopped at the checkpoint"));
  EXPECT_THAT(stopped.standard_error, HasSubstr("the reader of standard output has ended"));
  EXPECT_EQ(read_file(directory / "log") + start_script("exec $0 1500", {"--resume"}).wait().standard_output,
            get_plain_output("$0 1500"));
  EXPECT_FALSE(exists(directory / "run/unread-output"));
}

INSTANTIATE_TEST_SUITE_P(
    WrapperScript, EndedReader,
    ::testing::Values(NamedScript{"WithLinesInThePipe", R"(read -r line; echo "$line"; sleep 0.1)"},
                      NamedScript{"WithAConsumedLine", R"(read -r line; echo "$line"; read -r line)"}),
    [](const auto& information) { return information.param.name; });

TEST_F(WrapperScript, DoesNotContinueAfterARefusedCheckpoint) {
  ASSERT_EQ(start_script("$0 100; true").wait().exit_status, 0);
  const CommandResult result = start_script("$0 100 changed; echo has continued >&2", {"--resume"}).wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("the program or its input has changed"));
  EXPECT_THAT(result.standard_error, Not(HasSubstr("has continued")));
}

TEST_F(WrapperScript, ContinuesBehindAFilterFromTheCheckpointOfAFinishedRun) {
  ASSERT_EQ(start_script("$0 1500 | grep step").wait().exit_status, 0);
  const std::string output = start_script("$0 1510 | grep step", {"--resume"}).wait().standard_output;
  EXPECT_THAT(output, HasSubstr("step 1500 "));
  EXPECT_THAT(output, Not(HasSubstr("step 0 ")));
  EXPECT_TRUE(get_plain_output("$0 1510 | grep step").ends_with(output));
}

TEST_F(WrapperScript, FinishesItsErrorBranchAfterTheProgramsOwnExit) {
  const CommandResult result =
      start_script(R"($0 10 throw || { echo "status $?" > cleaned; sleep 3; echo late >> cleaned; exit 9; })",
                   {"--failure-timeout=2"})
          .wait();
  EXPECT_EQ(result.exit_status, 9) << result;
  EXPECT_EQ(read_file(directory / "cleaned"), "status 1\nlate\n");
}

TEST_F(WrapperScript, CannotStartASecondProgram) {
  const CommandResult result = start_script("$0 5; $0 5; touch finished").wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("a second Reprise program, step_program"));
  EXPECT_FALSE(exists(directory / "finished"));
}

TEST_F(WrapperScript, SignalsItsHelpersAndUsesAnyDescriptor) {
  const std::string script = R"(
    sleep 1000 & first=$!
    while sleep 0.01; do :; done & second=$!
    (trap 'echo trapped; exit 3' TERM; touch ready; while sleep 0.01; do :; done) & third=$!
    $0 5 200> lock 201> /dev/null
    until [ -e ready ]; do sleep 0.01; done
    for pid in $first $second $third; do kill $pid; wait $pid; echo $?; done
    sleep 1000 & /bin/kill $!; wait $!; echo $?
    sleep 1000 & kill -KILL $!; wait $!; echo $?
    timeout --signal=KILL 0.1 sleep 1000; echo $?
    tail --pid=$(sleep 0.2 > /dev/null & echo $!) -f /dev/null
    timeout 0.1 sleep 1000; echo $?)";
  EXPECT_EQ(start_script(script).wait().standard_output, get_plain_output(script));
}

TEST_F(WrapperScript, IsOutlivedOnlyByItsWriters) {
  const CommandResult result =
      start_script("exec 7> lock; $0 5; tail -f lock & setsid sh -c 'sleep 1; echo complete' > archive &").wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(directory / "archive"), "complete\n");
}

TEST_F(WrapperScript, LetsAFilterFinishWhosePipeAnIdleProcessHolds) {
  const CommandResult result = start_script("exec > >(sort > sorted); sleep 1000 & $0 500").wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(directory / "sorted"), get_plain_output("$0 500 | sort"));
}

TEST_F(WrapperScript, EndsAFollowerAndLetsItsFilterFinish) {
  const CommandResult result = start_script(": > log; tail -n +1 -f log | sort > sorted & $0 500 >> log").wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(directory / "sorted"), get_plain_output("$0 500 | sort"));
}

TEST_F(WrapperScript, FailsAndNamesTheProcessesThatDoNotEnd) {
  const CommandResult result = start_script(R"($0 5; perl -e 'sleep; print' > archive &
                                               while sleep 1000; do echo line >> log; done &)")
                                   .wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, ::testing::ContainsRegex("perl .* writes .*archive"));
  EXPECT_THAT(result.standard_error, HasSubstr("bash (pid"));
  EXPECT_EQ(read_file(directory / "archive"), "");
  EXPECT_FALSE(std::filesystem::exists(directory / "log"));
}

}  // namespace
}  // namespace reprise::testing
