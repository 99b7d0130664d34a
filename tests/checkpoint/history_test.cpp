// Final, named and kept checkpoints, and the choice among them.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"
#include "reprise/detail/values.hpp"
#include "reprise/saved_checkpoint.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr const char* history_program = REPRISE_BINARY_DIRECTORY "/test-bin/history_program";

/// The parameter selects the sequential mode or a node count. The tests list all checkpoints, so none is automatic.
class HistoryTest : public ::testing::TestWithParam<Arguments> {
 protected:
  CommandResult run_program(const Arguments& options, const Arguments& arguments) {
    const Arguments launcher{
        get_program_path("reprise"), "run", "--workers", "1", "--run-directory", "run", "--checkpoint-interval",
        checkpoint_interval};
    return run_command(concatenate(concatenate(concatenate(launcher, GetParam()), options),
                                   concatenate({"--", history_program}, arguments)),
                       default_timeout, directory.get_path());
  }

  /// Expects the lines of an uninterrupted run, from the one of `first_step` on.
  CommandResult expect_output_from(int first_step, const Arguments& options, const Arguments& arguments) {
    std::string expected = run_command(concatenate({history_program}, arguments)).standard_output;
    for (int step = 1; step < first_step; ++step) expected.erase(0, expected.find('\n') + 1);
    CommandResult result = run_program(options, arguments);
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.standard_output, expected) << result;
    return result;
  }

  std::vector<std::string> list_names() {
    const auto result =
        run_command({get_program_path("reprise"), "checkpoints", "--json", "--run-directory", directory / "run"});
    std::vector<std::string> names;
    for (const auto& entry : nlohmann::json::parse(result.standard_output)) names.push_back(entry.at("name"));
    return names;
  }

  std::vector<double> read_depth(const std::string& name) {
    const SavedCheckpoint checkpoint(directory / "run", name);
    return detail::decode_result<std::vector<double>>(checkpoint.read_tile(checkpoint.get_fields().at(0), 3));
  }

  std::uintmax_t get_stored_bytes() {
    std::uintmax_t size = 0;
    for (const auto& entry : fs::directory_iterator(directory / "run/node-0/checkpoints")) size += entry.file_size();
    return size;
  }

  TemporaryDirectory directory;
  std::string checkpoint_interval = "3600";  ///< 0 also turns off the final checkpoint.
};
INSTANTIATE_TEST_SUITE_P(, HistoryTest, ::testing::Values(Arguments{"--sequential"}, Arguments{"--nodes", "3"}),
                         [](const auto& info) { return info.index == 0 ? "Sequential" : "ThreeNodes"; });

TEST_P(HistoryTest, LongerRunContinuesFromTheFinalCheckpointIfItMatches) {
  expect_output_from(1, {}, {"5"});
  EXPECT_THAT(list_names(), ElementsAre("final"));
  expect_output_from(5, {"--resume"}, {"9"});
  expect_output_from(9, {"--resume"}, {"12"});
  EXPECT_THAT(read_depth("final"), ElementsAre(12, 12));
}

TEST_P(HistoryTest, LongerRunReadsFuturesThatTheShorterOneDestroyedBeforeItsRequest) {
  expect_output_from(1, {}, {"5", "futures", "request-end", "summary"});
  expect_output_from(6, {"--resume"}, {"9", "futures", "request-end", "summary"});
}

TEST_P(HistoryTest, LongerRunReadsFuturesThatTheShorterOneDestroyedBeforeItsEnd) {
  expect_output_from(1, {}, {"5", "futures"});
  expect_output_from(6, {"--resume"}, {"9", "futures"});
}

TEST_P(HistoryTest, LongerRunTakesThePrecedingCheckpointAndSaysSo) {
  expect_output_from(1, {}, {"15", "request", "summary"});
  EXPECT_THAT(list_names(), ElementsAre("final", "task-44"));
  expect_output_from(16, {"--resume"}, {"15", "request", "summary"});
  EXPECT_THAT(list_names(), ElementsAre("final", "task-44"));
  const CommandResult result = expect_output_from(11, {"--resume"}, {"18", "request", "summary"});
  EXPECT_THAT(result.standard_error, HasSubstr("from the checkpoint at task 44; cause: --resume takes the newest"));
  EXPECT_THAT(list_names(), ElementsAre("final", "task-44"));
}

TEST_P(HistoryTest, RequestAfterTheLastStepLetsALongerRunRepeatNothing) {
  for (const char* option : {"", "loop-state"}) {
    expect_output_from(1, {"--overwrite"}, {"5", "request-end", "summary", option});
    expect_output_from(5, {"--resume"}, {"9", "request-end", "summary", option});
    expect_output_from(9, {"--resume"}, {"10", "request-end", "summary", option});
    EXPECT_THAT(list_names(), ElementsAre("final", "task-44"));
  }
}

TEST_P(HistoryTest, LongerRunContinuesAfterTheDestructionsThatEndTheLastStep) {
  for (const char* option : {"", "request-end"}) {
    expect_output_from(1, {"--overwrite"}, {"5", "temporaries", option});
    expect_output_from(6, {"--resume"}, {"9", "temporaries", option});
    EXPECT_THAT(read_depth("final"), ElementsAre(9, 9));
  }
}

TEST_P(HistoryTest, RunThatEndsWithARequestHasAFinalCheckpointToo) {
  expect_output_from(1, {}, {"20", "request"});
  EXPECT_THAT(list_names(), ElementsAre("final", "spin-up"));
  expect_output_from(21, {"--resume"}, {"20", "request"});
  EXPECT_THAT(list_names(), ElementsAre("final", "spin-up"));
  expect_output_from(21, {"--resume-from", "final"}, {"30", "request"});
  EXPECT_THAT(read_depth("final"), ElementsAre(30, 30));
  EXPECT_THAT(read_depth("spin-up"), ElementsAre(20, 20));
  expect_output_from(21, {"--resume-from", "spin-up"}, {"20", "request"});
  EXPECT_THAT(read_depth("final"), ElementsAre(20, 20));
}

TEST_P(HistoryTest, RunThatMatchesNoCheckpointIsRefusedAndKeepsThem) {
  expect_output_from(1, {}, {"15", "request", "summary"});
  const CommandResult result = run_program({"--resume"}, {"7", "request", "summary"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("history_program.cpp:"));
  EXPECT_THAT(run_program({"--resume-from", "spinup"}, {"15"}).standard_error, HasSubstr("final, task-44"));
  EXPECT_THAT(read_depth("final"), ElementsAre(15, 15));
  EXPECT_THAT(read_depth("task-44"), ElementsAre(10, 10));
}

TEST_P(HistoryTest, ResumeOfAFailedRunRepeatsNoLine) {
  write_file(directory / "fail", "");
  EXPECT_EQ(run_program({}, {"18", "request", "fail"}).exit_status, 1);
  remove(directory / "fail");
  expect_output_from(16, {"--resume"}, {"18", "request", "fail"});
}

TEST_P(HistoryTest, KeepsNamedAndRecentCheckpointsAcrossResumes) {
  expect_output_from(1, {"--keep-checkpoints", "2"}, {"55", "request", "summary"});
  EXPECT_THAT(list_names(), ElementsAre("final", "task-204", "task-164", "spin-up"));
  expect_output_from(51, {"--resume"}, {"65", "request", "summary"});
  EXPECT_THAT(list_names(), ElementsAre("final", "task-244", "task-204", "spin-up"));
  EXPECT_THAT(read_depth("spin-up"), ElementsAre(20, 20));

  // A short branch does not delete the later checkpoints, and a long one replaces them.
  expect_output_from(21, {"--resume-from", "spin-up"}, {"25", "request", "summary"});
  EXPECT_THAT(read_depth("final"), ElementsAre(25, 25));
  EXPECT_THAT(read_depth("task-244"), ElementsAre(60, 60));
  expect_output_from(51, {"--resume-from", "task-204"}, {"85", "request", "summary"});
  EXPECT_THAT(list_names(), ElementsAre("final", "task-324", "task-284", "spin-up"));
}

TEST_P(HistoryTest, ResumeRebuildsTheLostCopiesOfANamedCheckpoint) {
  expect_output_from(1, {}, {"35", "request"});
  for (const char* node : {"run/node-1", "run/node-2"}) fs::remove_all(directory / node / "checkpoints");
  expect_output_from(35, {"--resume"}, {"45", "request"});
  if (exists(directory / "run/node-1")) fs::remove_all(directory / "run/node-0");
  EXPECT_THAT(read_depth("spin-up"), ElementsAre(20, 20));
}

TEST_P(HistoryTest, WaitLogKeepsOnlyTheIterationsThatAResumeReads) {
  checkpoint_interval = "0";
  expect_output_from(1, {}, {"40", "large", "loop-state", "request-end"});
  // The reads before the loop and in two iterations have 3 MiB, and the fields less than that.
  EXPECT_LT(get_stored_bytes(), 7 << 20);
  expect_output_from(40, {"--resume"}, {"41", "large", "loop-state", "request-end"});
  expect_output_from(41, {"--resume"}, {"80", "large", "loop-state", "request-end"});
  EXPECT_THAT(read_depth(""), Each(80));
  // Of 81 MiB, the first pack and those of the last checkpoints remain.
  EXPECT_LT(get_stored_bytes(), 16 << 20);
}

TEST_P(HistoryTest, WaitLogWithoutACheckpointLeavesNoFile) {
  checkpoint_interval = "0";
  expect_output_from(1, {}, {"10", "large"});
  EXPECT_TRUE(!exists(directory / "run/node-0/checkpoints") || get_stored_bytes() < 4096);
}

TEST_P(HistoryTest, ExportOpensInXarrayWithNamesAndTypes) {
  expect_output_from(1, {}, {"25", "request"});
  const CommandResult result = run_command({get_program_path("reprise"), "export", "--run-directory", directory / "run",
                                            "--checkpoint", "spin-up", directory / "state.zarr"});
  EXPECT_EQ(result.standard_error, "");
  const char* script = R"(
import sys, xarray
for name, array in xarray.open_zarr(sys.argv[1], chunks=None).items():
    print(name, array.dtype, array.values[-2:].tolist())
)";
  EXPECT_EQ(run_command({"/usr/bin/python3", "-c", script, directory / "state.zarr"}).standard_output,
            "depth float64 [20.0, 20.0]\ndepth_2 float32 [0.0, 0.0]\ngrid int32 [[20, 21, 22], [30, 31, "
            "32]]\ntile_index int32 [[3, 0], [3, 1]]\n");
}

}  // namespace
}  // namespace reprise::testing
