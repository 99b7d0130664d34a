// Output files under the reprise command.
#include <gmock/gmock.h>

#include "output/read_tree.hpp"
#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;

const std::string output_program = REPRISE_BINARY_DIRECTORY "/test-bin/output_program";

std::vector<std::string> list_hidden_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with('.')) names.push_back(entry.path().filename());
  }
  return names;
}

class OutputCommandTest : public ::testing::Test {
 protected:
  Arguments get_program(int step_count, int gate_step = 1000) {
    return {output_program, output_directory, std::to_string(step_count), std::to_string(gate_step),
            directory / "gate"};
  }

  /// Returns the staging path of the task that waits for the gate.
  fs::path wait_for_gate() {
    EXPECT_TRUE(
        wait_until([&] { return exists(directory / "gate.waiting") && !is_empty(directory / "gate.waiting"); }));
    return read_file(directory / "gate.waiting");
  }

  auto compute_expected_tree(int step_count) {
    EXPECT_EQ(
        run_reprise({"--sequential"}, {output_program, directory / "expected", std::to_string(step_count)}).exit_status,
        0);
    return read_tree(directory / "expected");
  }

  TemporaryDirectory directory;
  fs::path output_directory = directory / "output";
};

class LocalRunOutputTest : public OutputCommandTest {
 protected:
  Arguments get_options(int node_count, const std::string& flag = "--quiet") {
    return {"--nodes", std::to_string(node_count), "--workers", "1", "--run-directory", directory / "run", flag};
  }
};

TEST_F(LocalRunOutputTest, FilesKeepTheModeOfTheirTaskOrOfTheFileThatTheyReplace) {
  fs::create_directory(output_directory);
  write_file(output_directory / "latest", "old");
  fs::permissions(output_directory / "latest", fs::perms{0640});
  for (const bool has_launcher : {true, false}) {
    const CommandResult result =
        has_launcher ? run_reprise(get_options(3), get_program(2)) : run_command(get_program(2));
    ASSERT_EQ(result.exit_status, 0) << result;
    const auto tree = read_tree(output_directory);
    EXPECT_EQ(tree.at("private").first, fs::perms{0600});
    EXPECT_EQ(tree.at("script").first, fs::perms{0750});
    EXPECT_EQ(tree.at("latest").first, fs::perms{0640});
    write_file(directory / "default", "");
    EXPECT_EQ(tree.at("step-1-6").first, fs::status(directory / "default").permissions());
    for (const char* name : {"private", "script"}) fs::remove(output_directory / name);
  }
}

TEST_F(LocalRunOutputTest, StagingIsPrivateAndDoesNotSurviveAnInterruptOrACrash) {
  for (const int signal_number : {SIGINT, SIGKILL}) {
    fs::remove(directory / "gate.waiting");
    BackgroundRun run(get_options(3, signal_number == SIGINT ? "--quiet" : "--resume"), get_program(8, 5));
    EXPECT_EQ(fs::status(wait_for_gate().parent_path()).permissions(), fs::perms::owner_all);
    kill(run.get_command().get_pid(), signal_number);
    run.wait();
    EXPECT_TRUE(wait_until([&] { return list_hidden_names(output_directory).empty(); }, std::chrono::seconds(30)));
  }
  const RunResult result = run_reprise(get_options(2, "--resume"), get_program(8));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(list_hidden_names(output_directory), IsEmpty());
  EXPECT_EQ(read_tree(output_directory), compute_expected_tree(8));
}

}  // namespace
}  // namespace reprise::testing
