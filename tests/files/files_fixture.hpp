#pragma once

#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {

using ::testing::HasSubstr;
using ::testing::Not;

/// Runs action_program.cpp in `directory`.
class FilesTest : public ::testing::Test {
 protected:
  Arguments create_command(const Arguments& options, const Arguments& actions) {
    const Arguments command{get_program_path("reprise"),
                            "run",
                            "--nodes=" + std::to_string(node_count),
                            "--workers=" + std::to_string(worker_count),
                            "--checkpoint-interval=1000",
                            "--run-directory",
                            run_directory};
    return concatenate(concatenate(concatenate(concatenate(command, options), {"--"}), wrapper),
                       concatenate({REPRISE_BINARY_DIRECTORY "/test-bin/action_program"}, actions));
  }

  CommandResult run_program(const Arguments& actions, const Arguments& options = {}) {
    return run_command(create_command(options, actions), default_timeout, directory.get_path());
  }

  /// The run must succeed.
  std::string get_output(const Arguments& actions, const Arguments& options = {}) {
    const CommandResult result = run_program(actions, options);
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.standard_output;
  }

  void expect_refusal(const Arguments& actions, const Arguments& options, const std::string& message) {
    const CommandResult result = run_program(actions, options);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

  std::string run_shell(const std::string& script) {
    return run_command({"sh", "-c", script}, default_timeout, directory.get_path()).standard_output;
  }

  /// Starts the run, and returns once a process has reached the action `gate`.
  std::unique_ptr<BackgroundCommand> run_to_gate(const Arguments& actions, const Arguments& options = {}) {
    auto command = std::make_unique<BackgroundCommand>(create_command(options, actions), directory.get_path());
    wait_for_gate();
    return command;
  }
  void wait_for_gate() {
    ASSERT_TRUE(wait_until([&] { return exists(other_directory / "gate-reached"); }));
  }
  void open_gate() { write_file(other_directory / "gate", ""); }

  TemporaryDirectory directory;
  TemporaryDirectory other_directory;
  std::filesystem::path run_directory = other_directory / "run";
  std::string crash = "crash:" + (other_directory / "crashed").string();
  std::string gate = "gate:" + (other_directory / "gate").string();
  Arguments wrapper;
  int node_count = 2;
  int worker_count = 1;
};

}  // namespace reprise::testing
