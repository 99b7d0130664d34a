// Run directories that version 0.2.0 wrote on two nodes, until SIGTERM stopped it. create-fixtures.sh made them.
// tests/packaging/documentation_test.cpp runs the programs of that version's manual.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

/// The parameter is the extension of the program's source file.
class ReleasedRun : public ::testing::TestWithParam<std::string> {
 protected:
  ReleasedRun() { copy(fixtures / ("run-" + GetParam()), directory / "run", fs::copy_options::recursive); }

  CommandResult run_subcommand(const std::string& name, const Arguments& arguments = {}) {
    CommandResult result =
        run_command(concatenate({get_program_path("reprise"), name, "--run-directory", "run"}, arguments),
                    default_timeout, directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << result;
    return result;
  }

  const fs::path fixtures = REPRISE_SOURCE_DIRECTORY "/tests/compatibility/0.2.0";
  const std::string program = REPRISE_BINARY_DIRECTORY "/test-bin/ring_program_" + GetParam();
  const std::string expected_output = read_file(fixtures / ("expected-" + GetParam() + ".txt"));
  TemporaryDirectory directory;
};
INSTANTIATE_TEST_SUITE_P(, ReleasedRun, ::testing::Values("cpp", "c", "f90"),
                         [](const auto& info) { return info.param; });

TEST_P(ReleasedRun, ProgramPrintsTheSameValues) {
  EXPECT_EQ(run_subcommand("run", {"--overwrite", "--nodes", "3", "--workers", "2", "--", program}).standard_output,
            expected_output);
}

TEST_P(ReleasedRun, ResumePrintsExactlyTheRemainingLines) {
  std::string remaining_output = expected_output;
  for (int count = std::stoi(read_file(directory / "run/printed-lines")); count > 0; --count)
    remaining_output.erase(0, remaining_output.find('\n') + 1);
  Arguments arguments{"--resume", "--nodes", "3", "--workers", "1", "--", program};
  if (GetParam() == "c") arguments = concatenate({"--checkpoint-directory", "run"}, arguments);
  const std::string position = read_status(directory / "run").at("last_acknowledged_position").dump();
  const CommandResult result = run_subcommand("run", arguments);
  EXPECT_EQ(result.standard_output, remaining_output);
  EXPECT_THAT(result.standard_error, HasSubstr("from the checkpoint at task " + position));
}

TEST_P(ReleasedRun, OtherCommandsReadIt) {
  EXPECT_THAT(run_subcommand("status").standard_output, HasSubstr("stopped"));
  EXPECT_THAT(run_subcommand("explain").standard_output, HasSubstr("tasks"));
  EXPECT_THAT(run_subcommand("checkpoints").standard_output, HasSubstr("automatic"));
  EXPECT_THAT(run_subcommand("export", {"state.zarr"}).standard_error, HasSubstr("may lie inside a step"));
  EXPECT_EQ(file_size(directory / "state.zarr/field_0/0"), GetParam() == "f90" ? 240 : 120);
}

}  // namespace
}  // namespace reprise::testing
