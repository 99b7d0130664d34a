// Standard output with a reader that is behind, across failed runs, and from tasks on other nodes.
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "checkpoint/agent_state_file.hpp"
#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* counter_program = REPRISE_BINARY_DIRECTORY "/test-bin/counter_program";

/// The parameter is the subcommand: "run" has a launcher and three nodes, and "node" has one node.
class StandardOutput : public ::testing::TestWithParam<std::string> {
 protected:
  StandardOutput() {
    write_file(directory / "secret", "a secret for one test");
    permissions(directory / "secret", std::filesystem::perms(0600));
  }

  [[nodiscard]] Arguments create_command(const Arguments& options, const Arguments& arguments) const {
    Arguments command{"env", "FAILURE_FILE=" + (directory / "fail").string(), get_program_path("reprise"), GetParam()};
    const Arguments node_options{
        "--hosts", get_private_loopback_prefix() + "1", "--index", "0", "--secret-file", directory / "secret"};
    for (const Arguments& part : {GetParam() == "run" ? Arguments{"--nodes", "3"} : node_options,
                                  Arguments{"--workers", "1", "--run-directory", directory / "run"}, options,
                                  Arguments{"--", counter_program}, arguments}) {
      command = concatenate(command, part);
    }
    return command;
  }

  [[nodiscard]] int read_saved_line_count() const {
    const auto state = storage::read_node_state_file(get_system_disk(), directory / "run/node-0");
    return state ? nlohmann::json::from_msgpack(*state).at("printed_line_count").get<int>() : 0;
  }

  /// Interrupts a run after it has printed 300 lines. Its checkpoints follow the lines 0 and 200.
  void interrupt_after_checkpoints() {
    write_file(directory / "fail", "");
    BackgroundCommand run(
        create_command({"--keep-checkpoints", "5", "--checkpoint-interval", "0"}, {"400", "200", "pause"}));
    ASSERT_TRUE(wait_until([&] { return std::ranges::count(run.read_standard_output(), '\n') == 300; }));
    // `reprise node` saves the count at its next tick.
    ASSERT_TRUE(GetParam() == "run" || wait_until([&] { return read_saved_line_count() == 300; }));
    kill(run.get_pid(), SIGINT);
    ASSERT_EQ(run.wait().exit_status, 128 + SIGINT);
    remove(directory / "fail");
  }

  TemporaryDirectory directory;
};

TEST_P(StandardOutput, LosesNoLineWhenARunIsInterruptedWhileItsReaderIsBehind) {
  const auto pipe_path = directory / "pipe";
  ASSERT_EQ(mkfifo(pipe_path.c_str(), 0600), 0);
  const int reader = open(pipe_path.c_str(), O_RDONLY | O_NONBLOCK);
  const Arguments arguments{"300", "10"};
  BackgroundCommand run(concatenate({"sh", "-c", R"(exec "$@" > "$0")", pipe_path}, create_command({}, arguments)));
  int byte_count = 0;
  ASSERT_TRUE(wait_until([&] { return ioctl(reader, FIONREAD, &byte_count) == 0 && byte_count > 32 << 10; }));
  std::this_thread::sleep_for(std::chrono::seconds(1));  // The run must not commit past the unread lines meanwhile.
  kill(run.get_pid(), SIGINT);
  EXPECT_EQ(run.wait().exit_status, 128 + SIGINT);
  std::string first_output(std::size_t{1} << 20, '\0');
  first_output.resize(read(reader, first_output.data(), first_output.size()));
  close(reader);

  const std::string second_output = run_command(create_command({"--resume"}, arguments)).standard_output;
  const std::string expected_output = run_command(concatenate({counter_program}, arguments)).standard_output;
  EXPECT_TRUE(expected_output.starts_with(first_output));
  EXPECT_TRUE(expected_output.ends_with(second_output));
  EXPECT_GE(first_output.size() + second_output.size(), expected_output.size());
  // SIGINT ends `reprise node` between printing lines and recording them.
  if (GetParam() == "run") {
    EXPECT_EQ(first_output.size() + second_output.size(), expected_output.size());
  }
}

TEST_P(StandardOutput, HasEachLineOnceAfterAFailedRunIsResumed) {
  for (const std::string failure : {"throw", "main"}) {
    const Arguments arguments{"120", "50", failure};
    write_file(directory / "fail", "");
    const CommandResult failed = run_command(create_command({"--overwrite"}, arguments));
    ASSERT_NE(failed.exit_status, 0);
    remove(directory / "fail");
    std::string output = failed.standard_output;
    // The task's own line is part of standard output only if the task runs on rank 0.
    const std::string task_message = GetParam() == "node" ? "the depth is negative\n" : "";
    const std::string message = failure == "main" ? "unstable\n" : task_message;
    ASSERT_TRUE(output.ends_with(message));
    output.resize(output.size() - message.size());
    output += run_command(create_command({"--resume"}, arguments)).standard_output;
    EXPECT_TRUE(output == run_command(concatenate({counter_program}, arguments)).standard_output) << failure;
  }
}

TEST_P(StandardOutput, IsRewoundByAFallbackToAnEarlierCheckpoint) {
  ASSERT_NO_FATAL_FAILURE(interrupt_after_checkpoints());
  const CommandResult result = run_command(create_command({"--resume"}, {"150", "200", "pause"}));
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_EQ(std::ranges::count(result.standard_output, '\n'), 149);
}

TEST_P(StandardOutput, IsNotRewoundByARefusedCommand) {
  ASSERT_NO_FATAL_FAILURE(interrupt_after_checkpoints());
  EXPECT_EQ(run_command(create_command({"--resume-from", "task-1"}, {"400", "200", "other"})).exit_status, 1);
  EXPECT_EQ(run_command(create_command({"--resume"}, {"400", "200", "other"})).exit_status, 1);
  const CommandResult result = run_command(create_command({"--resume"}, {"400", "200", "pause"}));
  EXPECT_THAT(result.standard_output.substr(0, 4), "300 ") << result.standard_error;
}

TEST_P(StandardOutput, OfAFailingTaskIsShownAndLogged) {
  write_file(directory / "fail", "");
  for (const std::string failure : {"throw", "exit", "abort"}) {
    const CommandResult result = run_command(create_command({"--overwrite"}, {"120", "500", failure}));
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_output + result.standard_error, HasSubstr("the depth is negative")) << failure;
    EXPECT_THAT(read_file(directory / "run" / (GetParam() == "run" ? "node-2" : "node-0") / "program.log"),
                HasSubstr("the depth is negative"));
  }
}

INSTANTIATE_TEST_SUITE_P(Command, StandardOutput, ::testing::Values("run", "node"),
                         [](const auto& information) { return information.param; });

}  // namespace
}  // namespace reprise::testing
