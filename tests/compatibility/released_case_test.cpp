// Whole case directories that released versions left: the run directory, the output files and the files that the
// program wrote outside tasks. create-case-fixtures.sh made them.
#include <gmock/gmock.h>

#include <map>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::Combine;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Values;

/// The content of the program's files, by their paths within `case_directory`.
std::map<std::string, std::string> read_program_files(const fs::path& case_directory) {
  std::map<std::string, std::string> contents;
  for (const auto& entry : fs::recursive_directory_iterator(case_directory)) {
    const fs::path path = entry.path().lexically_relative(case_directory);
    if (entry.is_regular_file() && *path.begin() != "run" && *path.begin() != "saved" && path != "stdout.txt")
      contents[path] = read_file(entry.path());
  }
  return contents;
}

void extract_archive(const std::string& name, const TemporaryDirectory& directory) {
  const std::string archive = REPRISE_SOURCE_DIRECTORY "/tests/compatibility/" + name;
  ASSERT_EQ(run_command({"tar", "xf", archive, "-C", directory.get_path()}).exit_status, 0);
}

/// The parameters are the version and the name of the case.
class ReleasedCase : public ::testing::TestWithParam<std::tuple<const char*, const char*>> {
 protected:
  void SetUp() override {
    extract_archive(std::get<0>(GetParam()) + std::string("/cases.tar.xz"), directory);
    expected_output = read_file(directory / "expected/stdout.txt");
  }

  [[nodiscard]] CommandResult run_subcommand(const Arguments& arguments) const {
    CommandResult result =
        run_command(concatenate({get_program_path("reprise")}, arguments), default_timeout, case_directory);
    EXPECT_EQ(result.exit_status, 0) << result;
    return result;
  }

  [[nodiscard]] CommandResult resume_run(Arguments options, const std::string& step_count = "160") const {
    if (case_name == "shared") options = concatenate(options, {"--checkpoint-directory", "saved"});
    return run_subcommand(
        concatenate(concatenate({"run", "--run-directory=run", "--accept-changed-program", "--workers=1"}, options),
                    {"--", REPRISE_BINARY_DIRECTORY "/test-bin/case_program_cpp", step_count}));
  }

  void expect_complete_files() const {
    EXPECT_EQ(read_program_files(case_directory), read_program_files(directory / "expected"));
  }

  TemporaryDirectory directory;
  const std::string case_name = std::get<1>(GetParam());
  const fs::path case_directory = directory / case_name;
  const std::string checkpoint_directory = case_name == "shared" ? "saved" : "run";
  std::string expected_output;
};

std::string get_case_name(const ::testing::TestParamInfo<ReleasedCase::ParamType>& info) {
  return std::get<1>(info.param);
}

/// The cases that all tests use. The others are only resumed.
class VariedCase : public ReleasedCase {};

const auto version_04_cases =
    Combine(Values("0.4.0"), Values("stopped", "interrupted", "shared", "finished", "shrunk", "nodes"));
INSTANTIATE_TEST_SUITE_P(Version04, ReleasedCase, version_04_cases, get_case_name);
INSTANTIATE_TEST_SUITE_P(Version04, VariedCase, version_04_cases, get_case_name);
INSTANTIATE_TEST_SUITE_P(Version05, ReleasedCase,
                         Combine(Values("0.5.0"), Values("stopped", "interrupted", "shared", "finished", "shrunk",
                                                         "nodes", "finished_branch", "stopped_branch")),
                         get_case_name);
INSTANTIATE_TEST_SUITE_P(Version05, VariedCase, Combine(Values("0.5.0"), Values("nodes", "stopped_branch")),
                         get_case_name);
// The first format with a versioned membership, between 0.6.0 and 0.7.0.
INSTANTIATE_TEST_SUITE_P(Commit308571a8, ReleasedCase,
                         Combine(Values("308571a8"), Values("stopped", "interrupted", "shared", "finished", "shrunk",
                                                            "nodes", "finished_branch", "stopped_branch", "drained")),
                         get_case_name);
INSTANTIATE_TEST_SUITE_P(Commit308571a8, VariedCase, Combine(Values("308571a8"), Values("drained")), get_case_name);
INSTANTIATE_TEST_SUITE_P(Version07, ReleasedCase,
                         Combine(Values("0.7.0"), Values("stopped", "interrupted", "shared", "finished", "shrunk",
                                                         "nodes", "finished_branch", "stopped_branch", "drained")),
                         get_case_name);
INSTANTIATE_TEST_SUITE_P(Version07, VariedCase, Combine(Values("0.7.0"), Values("drained")), get_case_name);

TEST_P(ReleasedCase, ResumeCompletesTheOutputAndTheFiles) {
  const CommandResult result = resume_run({"--resume", "--nodes=3"});
  EXPECT_EQ(read_file(case_directory / "stdout.txt") + result.standard_output, expected_output);
  expect_complete_files();
}

TEST_P(VariedCase, ResumesTwiceOnOtherNodeCounts) {
  EXPECT_THAT(resume_run({"--resume", "--nodes=2"}, "100").standard_output, HasSubstr("\n100 "));
  const CommandResult result = resume_run({"--resume", "--nodes=4"});
  EXPECT_EQ(result.standard_output, expected_output.substr(expected_output.find("\n101 ") + 1));
  expect_complete_files();
}

TEST_P(VariedCase, ResumesFromAKeptCheckpoint) {
  const CommandResult result = resume_run({"--resume-from=step-20", "--nodes=2"});
  EXPECT_THAT(result.standard_output, HasSubstr("\n22 "));
  EXPECT_THAT(expected_output, EndsWith(result.standard_output));
  expect_complete_files();
}

TEST_P(VariedCase, OverwriteInACopyLeavesTheJournalInTheOriginalWorkingDirectory) {
  // The journal is there if the run directory is on another file system.
  const fs::path home = *fs::directory_iterator(case_directory / checkpoint_directory / "file-versions");
  const fs::path journal = directory / "original" / (".reprise-files-" + home.filename().string());
  create_directories(journal);
  write_file(home / "location", (std::ostringstream() << journal.parent_path()).str());
  write_file(case_directory / "incoming.txt", "7");
  EXPECT_THAT(resume_run({"--overwrite"}, "2").standard_output, HasSubstr("\n2 "));
  EXPECT_TRUE(exists(journal));
}

TEST_P(VariedCase, KeptCheckpointsAreEqualAfterAResume) {
  const auto export_checkpoints = [&](const std::string& name) {
    for (const std::string checkpoint : {"step-20", "step-40", "step-60"}) {
      EXPECT_THAT(run_subcommand({"export", "--run-directory", checkpoint_directory, "--checkpoint", checkpoint,
                                  directory / name / checkpoint})
                      .standard_output,
                  HasSubstr("wrote 1 fields"));
    }
    return read_program_files(directory / name);
  };
  const auto stores = export_checkpoints("before");
  EXPECT_THAT(resume_run({"--resume", "--nodes=3"}).standard_output, HasSubstr("\n160 "));
  EXPECT_EQ(export_checkpoints("after"), stores);
}

TEST(ReleasedLoad, ExtensionRepeatsTheLaunchesOfTheLoads) {
  const TemporaryDirectory directory;
  extract_archive("0.5.0/cases.tar.xz", directory);
  const CommandResult result =
      run_command({get_program_path("reprise"), "run", "--run-directory=run", "--nodes=3", "--workers=1", "--resume",
                   "--accept-changed-program", "--", (REPRISE_BINARY_DIRECTORY "/test-bin/input_program_cpp"), "5"},
                  default_timeout, directory / "loaded");
  EXPECT_THAT(result.standard_output, EndsWith("4 120\n5 180\n")) << result;
}

/// create-loop-fixture.sh made these cases.
class ReleasedLoop : public ::testing::Test {
 protected:
  void SetUp() override { extract_archive("0.4.0/loop.tar.xz", directory); }

  [[nodiscard]] CommandResult resume_run(const std::string& name, const std::string& step_count) const {
    return run_command(
        {get_program_path("reprise"), "run", "--run-directory=run", "--nodes=2", "--workers=1", "--resume",
         "--accept-changed-program", "--", (REPRISE_BINARY_DIRECTORY "/test-bin/forcing_program_cpp"), step_count},
        default_timeout, directory / name);
  }

  void expect_total(const std::string& name, const std::string& step_count, const std::string& total) const {
    const CommandResult result = resume_run(name, step_count);
    EXPECT_EQ(result.standard_output, total + '\n') << result;
  }

  TemporaryDirectory directory;
};

TEST_F(ReleasedLoop, ResumeReadsTheNextRecordOfAnOpenFile) {
  expect_total("open", "60", "1830");
  expect_total("open", "80", "3240");
}

TEST_F(ReleasedLoop, ResumeJumpsIfAConsumedInputIsGone) {
  fs::remove(directory / "consumed/wind-0.txt");
  expect_total("consumed", "60", "123");
}

TEST_F(ReleasedLoop, RefusesAJumpPastAnOpenFileAndExportsTheFields) {
  const std::string archive = REPRISE_SOURCE_DIRECTORY "/tests/compatibility/0.4.0/long-loop.tar.xz";
  ASSERT_EQ(run_command({"tar", "xf", archive, "-C", directory.get_path()}).exit_status, 0);
  const CommandResult result = resume_run("long", "30020");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(result.standard_output, "");
  EXPECT_THAT(result.standard_error, HasSubstr("wind.txt is open at the start of the loop"));
  EXPECT_THAT(result.standard_error, HasSubstr("`reprise export`"));
  const CommandResult refused = run_command({get_program_path("reprise"), "export", "--run-directory=run", "state.nc"},
                                            default_timeout, directory / "long");
  EXPECT_THAT(refused.standard_error, HasSubstr("use the extension .zarr"));
  EXPECT_FALSE(exists(directory / "long/state.nc"));
  const CommandResult exported =
      run_command({get_program_path("reprise"), "export", "--run-directory=run", "state.zarr"}, default_timeout,
                  directory / "long");
  EXPECT_EQ(exported.exit_status, 0) << exported;
  EXPECT_TRUE(exists(directory / "long/state.zarr/momentum/0"));
}

}  // namespace
}  // namespace reprise::testing
