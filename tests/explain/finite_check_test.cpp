#include <gmock/gmock.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::ContainsRegex;

const std::string blow_up_program = REPRISE_BINARY_DIRECTORY "/test-bin/blow_up";

class FiniteCheckMode : public ::testing::TestWithParam<Arguments> {
 protected:
  static RunResult run_checked(const std::string& fault, Arguments options = {}) {
    options.insert(options.end(), GetParam().begin(), GetParam().end());
    options.emplace_back("--check-finite");
    return run_reprise(options, {blow_up_program, fault});
  }
};

TEST_P(FiniteCheckMode, NamesTheTaskTheCallSiteTheFieldAndTheCell) {
  for (const auto& [fault, task, change] :
       {std::tuple("scattered", "divide_last", "element 17 of field \"odd\" into infinity"),
        std::tuple("structure", "spoil_flow", "the 3rd component of element 31 of field \"flows\" into -infinity"),
        std::tuple("sum", "spoil_sum", "element 17 of field \"sums\" into NaN"),
        std::tuple("grid", "spread_land", "cell x=4, y=3 of field \"grid_a\" into NaN"),
        std::tuple("first_work", "assign_last", "element 29 of field \"first_work\" into NaN")}) {
    const RunResult result = run_checked(fault);
    EXPECT_NE(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_error,
                ContainsRegex(std::string(task) + " at .*blow_up.cpp:[0-9]+ failed: it turned " + change));
  }
}

TEST_P(FiniteCheckMode, IgnoresEarlierNansAndChangesNoResult) {
  const RunResult result = run_checked("none");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, run_command({blow_up_program, "none"}).standard_output);
}

TEST_P(FiniteCheckMode, SkipsAllowedTasksAndFields) {
  EXPECT_EQ(run_checked("structure", {"--allow-non-finite", "sums,flows"}).exit_status, 0);
  EXPECT_EQ(run_checked("scattered", {"--allow-non-finite", "divide_last"}).exit_status, 0);
  EXPECT_NE(run_checked("scattered", {"--allow-non-finite", "flows"}).exit_status, 0);
}

TEST_P(FiniteCheckMode, KeepsTheCheckpointBeforeTheFault) {
  const TemporaryDirectory directory;
  const std::string run_directory = directory / "run";
  const RunResult failure = run_checked("scattered", {"--run-directory", run_directory, "--checkpoint-interval", "0"});
  ASSERT_NE(failure.exit_status, 0) << failure;
  const RunResult result = run_checked("none", {"--run-directory", run_directory, "--resume"});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.report.at("recoveries").back().at("resumed_position"), 31 * 12);
  EXPECT_EQ(result.standard_output, run_command({blow_up_program, "none"}).standard_output);
}

INSTANTIATE_TEST_SUITE_P(Modes, FiniteCheckMode,
                         ::testing::Values(Arguments{"--sequential"}, Arguments{"--workers", "2"},
                                           Arguments{"--nodes", "3", "--workers", "1"}));

TEST(FiniteCheckCommand, AcceptsTheCoastalModel) {
  for (const char* solver : {"explicit", "implicit"}) {
    const RunResult result = run_reprise({"--nodes", "2", "--workers", "1", "--check-finite"},
                                         {get_program_path("coastal"), "--steps", "20", "--solver", solver});
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

}  // namespace
}  // namespace reprise::testing
