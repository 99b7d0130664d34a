// Published files survive set-up code that clears the output directory and runs again.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"
#include "output/read_tree.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

const std::string clearing_program = REPRISE_BINARY_DIRECTORY "/test-bin/clearing_program";

/// The parameter is the MODE of clearing_program.
class RepeatedSetupTest : public ::testing::TestWithParam<std::string> {
 protected:
  Arguments get_options(const Arguments& extra_options = {}) {
    return concatenate({"--nodes=2", "--workers=1", "--checkpoint-interval=1000", "--run-directory", run_directory},
                       extra_options);
  }

  /// `command` finds the output directory in $output. Each execution of it adds one byte to `count_path`.
  Arguments get_program(int step_count, const std::string& command = "rm -rf $output") {
    return {clearing_program,
            output_directory,
            std::to_string(step_count),
            gate_path,
            GetParam(),
            fmt::format("output={}; {}; echo >> {}", output_directory.string(), command, count_path.string())};
  }

  /// Returns a command that runs `command` only in a repetition, and once step 5 has an unpublished file.
  std::string delay_until_gate(const std::string& command) {
    return fmt::format("if [ -e $output/step-0 ]; then until [ -e {}.waiting ]; do sleep 0.01; done; {}; fi",
                       gate_path.string(), command);
  }

  void open_gate_after_setups(std::size_t setup_count) {
    EXPECT_TRUE(wait_until([&] { return exists(count_path) && file_size(count_path) >= setup_count; }));
    write_file(gate_path, "");
  }

  auto compute_expected_tree(int step_count) {
    const Arguments program{
        clearing_program, directory / "expected", std::to_string(step_count), gate_path, "", "true"};
    EXPECT_EQ(run_reprise({"--sequential"}, program).exit_status, 0);
    return read_tree(directory / "expected");
  }

  void check_resume() {
    write_file(gate_path, "");
    ASSERT_EQ(run_reprise(get_options(), get_program(4)).exit_status, 0);
    fs::remove(output_directory / "step-1");
    fs::rename(output_directory / "step-2", output_directory.parent_path() / "archived");
    const RunResult result = run_reprise(get_options({"--resume"}), get_program(8));
    ASSERT_EQ(result.exit_status, 0) << result;
    auto expected_tree = compute_expected_tree(8);
    for (const char* name : {"step-1", "step-2"}) expected_tree.erase(name);
    EXPECT_EQ(read_tree(output_directory), expected_tree);
    EXPECT_EQ(hard_link_count(output_directory / "step-0"), 1U);
  }

  TemporaryDirectory directory;
  fs::path run_directory = directory / "run";
  fs::path output_directory = directory / "output";
  fs::path gate_path = directory / "gate";
  fs::path count_path = directory / "setup-count";
};

TEST_P(RepeatedSetupTest, AFollowerLosesNeitherPublishedNorStagedFiles) {
  BackgroundRun run(get_options({"--spares=1"}), get_program(8, delay_until_gate("rm -rf $output")));
  open_gate_after_setups(3);
  const RunResult result = run.wait();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_tree(output_directory), compute_expected_tree(8));
  EXPECT_EQ(hard_link_count(output_directory / "step-0"), 1U);
}

TEST_P(RepeatedSetupTest, TheAgentRestoresFilesIfTheRunEndsDuringTheSetup) {
  const std::string command =
      fmt::format("if mkdir $output.lock; then rm $output/step-0; echo >> {}; sleep 600; fi", count_path.string());
  BackgroundRun run(get_options({"--spares=1"}), get_program(8, delay_until_gate(command)));
  open_gate_after_setups(3);
  const RunResult result = run.wait();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_tree(output_directory), compute_expected_tree(8));
  EXPECT_EQ(hard_link_count(output_directory / "step-7"), 1U);
}

TEST_P(RepeatedSetupTest, ARestartRestoresAllFilesExceptThoseThatTheUserRemoved) {
  for (const std::string location : {"auto", "coordinator"}) {
    for (const char* name : {"gate", "gate.waiting", "setup-count"}) fs::remove(directory / name);
    // One of the two restarted processes is slower.
    BackgroundRun run(get_options({"--standby=off", "--overwrite", "--output-location", location}),
                      get_program(8, "if mkdir $output.lock; then sleep 0.3; rmdir $output.lock; fi; rm -rf $output"));
    ASSERT_TRUE(wait_until([&] { return exists(directory / "gate.waiting"); }));
    const auto status = wait_for_status(run_directory, has_checkpoint);
    // With `coordinator`, the checkpoint may precede the delivery.
    if (location == "auto") fs::remove(output_directory / "step-1");
    kill(status["nodes"][1]["pid"], SIGKILL);
    open_gate_after_setups(4);
    const RunResult result = run.wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    // The slower process may remove a staged file of the other, but only once.
    EXPECT_LE(result.report["recoveries"].size(), 2U) << result;
    auto expected_tree = compute_expected_tree(8);
    if (location == "auto") expected_tree.erase("step-1");
    EXPECT_EQ(read_tree(output_directory), expected_tree);
  }
}

TEST_P(RepeatedSetupTest, ResumeRestoresAllFilesExceptThoseThatTheUserRemoved) { check_resume(); }

TEST_P(RepeatedSetupTest, TheOutputDirectoryMayBeOnAnotherFileSystem) {
  const fs::path parent = "/dev/shm" / directory.get_path().filename();
  output_directory = parent / "output";
  check_resume();
  EXPECT_EQ(std::distance(fs::directory_iterator(parent), {}), 2);  // "output" and "archived".
  remove_all(parent);
}

TEST_P(RepeatedSetupTest, ATruncatedFileEndsTheRunWithAnErrorThatNamesIt) {
  BackgroundRun run(get_options({"--spares=1"}), get_program(8, delay_until_gate(": > $output/step-2")));
  open_gate_after_setups(3);
  const RunResult result = run.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("cannot be restored: " + (output_directory / "step-2").string()));
}

INSTANTIATE_TEST_SUITE_P(Modes, RepeatedSetupTest, ::testing::Values("plain", "loop", "late"),
                         [](const auto& information) { return information.param; });

}  // namespace
}  // namespace reprise::testing
