// Replaces a store while each write, close, fsync and rename fails in turn.
#include <gmock/gmock.h>

#include "output/read_tree.hpp"
#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::AnyOf;
using ::testing::HasSubstr;

const std::string store_program = REPRISE_BINARY_DIRECTORY "/test-bin/store_program";
const std::string preload_setting = "LD_PRELOAD=" REPRISE_BINARY_DIRECTORY "/test-bin/libfile_error_preload.so";

/// The parameter is the value of --output-location, or empty for a program that runs without `reprise`.
class FileErrorTest : public ::testing::TestWithParam<std::string> {
 protected:
  FileErrorTest() {
    EXPECT_EQ(run_command({store_program, directory / "old", "1"}).exit_status, 0);
    EXPECT_EQ(run_command({store_program, directory / "new", "2"}).exit_status, 0);
  }

  /// Replaces the old store once for each call that can fail, and passes each result to `check_result`.
  void inject_at_every_call(int error_number, const std::function<void(const CommandResult&)>& check_result) {
    std::size_t index = 0;
    for (; !HasFailure(); ++index) {
      fs::remove(directory / "counter");
      fs::remove_all(store_path.parent_path());
      create_directory(store_path.parent_path());
      copy(directory / "old", store_path, fs::copy_options::recursive);
      Arguments command{"env",
                        preload_setting,
                        "FAULT_DIRECTORY=" + store_path.parent_path().string(),
                        "FAULT_COUNTER=" + (directory / "counter").string(),
                        "FAULT_INDEX=" + std::to_string(index),
                        "FAULT_ERROR=" + std::to_string(error_number)};
      if (!GetParam().empty()) {
        command.insert(command.end(), {get_program_path("reprise"), "run", "--nodes=1", "--workers=1", "--overwrite",
                                       "--run-directory", directory / "run", "--output-location", GetParam(), "--"});
      }
      command.insert(command.end(), {store_program, store_path, "2"});
      const CommandResult result = run_command(command);
      SCOPED_TRACE(::testing::Message() << "call " << index << ": " << result);
      if (result.exit_status == 0) {
        EXPECT_EQ(read_tree(store_path), read_tree(directory / "new"));
      }
      if (file_size(directory / "counter") <= index) break;
      check_result(result);
      ASSERT_TRUE(exists(store_path));
      EXPECT_THAT(read_tree(store_path), AnyOf(read_tree(directory / "old"), read_tree(directory / "new")));
    }
    EXPECT_GT(index, 20U);
  }

  TemporaryDirectory directory;
  fs::path store_path = directory / "output/state.zarr";
};

INSTANTIATE_TEST_SUITE_P(Locations, FileErrorTest, ::testing::Values("", "shared", "coordinator"),
                         [](const auto& info) { return info.param.empty() ? "without_launcher" : info.param; });

TEST_P(FileErrorTest, AnErrorIsReportedAndLeavesACompleteStore) {
  inject_at_every_call(EIO, [](const CommandResult& result) {
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_error, HasSubstr("Input/output error"));
  });
}

TEST_P(FileErrorTest, ACrashLeavesACompleteStore) {
  inject_at_every_call(0, [this](const CommandResult& result) {
    const Arguments next_program{store_program, store_path.parent_path() / "other.zarr", "3"};
    EXPECT_EQ((GetParam().empty() ? run_command(next_program) : result).exit_status, 0);
  });
}

TEST(QuotaTest, SavingAStoreWaitsAsOnAFullDisk) {
  const TemporaryDirectory directory;
  ASSERT_EQ(run_command({store_program, directory / "expected", "2"}).exit_status, 0);
  for (const std::string index : {"0", "1"}) {  // A write and a close.
    const RunResult result =
        run_reprise({"--nodes=1", "--workers=1"},
                    {"env", preload_setting, "FAULT_DIRECTORY=" + (directory / "output").string(),
                     "FAULT_COUNTER=" + (directory / index).string(), "FAULT_INDEX=" + index,
                     "FAULT_ERROR=" + std::to_string(EDQUOT), store_program, directory / "output" / index, "2"});
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(read_tree(directory / "output" / index), read_tree(directory / "expected"));
  }
}

/// Runs `command` once for each call on the file `path`, of which that one fails, and expects a message about it.
void expect_reported_errors(const fs::path& path, const Arguments& command, bool should_fail) {
  for (std::size_t index = 0;; ++index) {
    const TemporaryDirectory directory;
    Arguments faulty_command{"env",
                             preload_setting,
                             "FAULT_DIRECTORY=" + path.string(),
                             "FAULT_COUNTER=" + (directory / "counter").string(),
                             "FAULT_INDEX=" + std::to_string(index),
                             "FAULT_ERROR=" + std::to_string(EIO)};
    faulty_command.insert(faulty_command.end(), command.begin(), command.end());
    const CommandResult result = run_command(faulty_command);
    if (file_size(directory / "counter") <= index) {
      EXPECT_GE(index, 2U) << path;  // A write and a close.
      EXPECT_EQ(result.exit_status, 0) << result;
      return;
    }
    ASSERT_EQ(result.exit_status != 0, should_fail) << "call " << index << ": " << result;
    ASSERT_THAT(result.standard_error, HasSubstr(path.string() + ": Input/output error")) << "call " << index;
  }
}

TEST(RunDirectoryErrorTest, ALogOrTheLineCountIsReportedAndTheRunContinues) {
  for (const char* name : {"printed-lines", "reprise.log", "node-1/program.log"}) {
    const TemporaryDirectory directory;
    ASSERT_EQ(run_reprise({"--nodes=2", "--workers=1", "--run-directory", directory / "run"},
                          {get_program_path("reprise-bench"), "shape"})
                  .exit_status,
              0);
    expect_reported_errors(
        directory / "run" / name,
        {get_program_path("reprise"), "run", "--nodes=2", "--workers=1", "--resume", "--accept-changed-program",
         "--run-directory", directory / "run", "--", get_program_path("reprise-bench"), "shape"},
        false);
  }
}

TEST(RequestedFileErrorTest, TheReportFailsTheRun) {
  const TemporaryDirectory directory;
  expect_reported_errors(
      directory / "report.json",
      {get_program_path("reprise"), "run", "--sequential", "--overwrite", "--run-directory", directory / "run",
       "--report", directory / "report.json", "--", get_program_path("reprise-bench"), "shape"},
      true);
}

TEST(RequestedFileErrorTest, AFullStandardOutputFailsTheCommand) {
  const CommandResult result = run_command({"sh", "-c", R"("$0" --version >/dev/full)", get_program_path("reprise")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("cannot write to standard output: No space left"));
}

TEST(CollectTest, UsesTheRecordedStateOnAFileSystemWithoutLocks) {
  const TemporaryDirectory directory;
  const RunResult run = run_reprise({"--nodes=2", "--output-location=local", "--run-directory", directory / "run"},
                                    {store_program, directory / "state.zarr", "2"});
  ASSERT_EQ(run.exit_status, 0) << run;
  const auto expected_tree = read_tree(directory / "state.zarr");
  remove_all(directory / "state.zarr");
  const Arguments collect{"env",     preload_setting,   get_program_path("reprise"),
                          "collect", "--run-directory", directory / "run"};

  const std::string final_status = read_file(directory / "run/status.json");
  write_file(directory / "run/status.json", R"({"state": "running"})");
  EXPECT_THAT(run_command(collect).standard_error, HasSubstr("still active"));

  write_file(directory / "run/status.json", final_status);
  const CommandResult result = run_command(collect);
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_tree(directory / "state.zarr"), expected_tree);
}

}  // namespace
}  // namespace reprise::testing
