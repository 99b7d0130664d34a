// The arrays, texts and statements of array_program.f90.
#include <gmock/gmock.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

constexpr int gfortran_version = REPRISE_GFORTRAN_VERSION;  ///< 0 for another compiler.

RunResult run_scenario(const std::string& scenario, const Arguments& options = {"--nodes", "2", "--workers", "1"}) {
  return run_reprise(options, {REPRISE_BINARY_DIRECTORY "/test-bin/array_program", scenario});
}

TEST(FortranArrays, ComponentsAndSectionsKeepTheirValuesAndTheirArray) {
  const RunResult result = run_scenario("components");
  EXPECT_EQ(result.standard_output,
            "11 12 13\n13 11 12\n1 2 3 12 11 13\n23 21 22\n0 0 0 23 21 22 -1 -1 -1\n1 2 3 12 8 4\n24 32 16 16 8 48\n")
      << result;
}

TEST(FortranArrays, TextsKeepTheirLength) {
  const RunResult result = run_scenario("text");
  EXPECT_EQ(result.standard_output, ".c1c2c3..... aa bb cc\n<abc>>>>!...\n") << result;
}

TEST(FortranArrays, ArgumentsAfterAnAbsentOneKeepTheirIndex) {
  const RunResult result = run_scenario("absent");
  EXPECT_EQ(result.standard_output, "0 0 2\n1 0 1\n") << result;
}

TEST(FortranArrays, LaunchTakesComponentsSectionsAndAssociateNames) {
  const RunResult result = run_scenario("launch_arrays");
  EXPECT_EQ(result.exit_status, gfortran_version == 13 ? 1 : 0) << result;
  const std::string plain_rows = "4 8 12\n12\n10 12 2 4\n10 12\n22 24 26\n";
  if (gfortran_version == 13) {
    EXPECT_EQ(result.standard_output, plain_rows) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("pass a copy"));
  } else {
    EXPECT_EQ(result.standard_output, plain_rows + "22 24 26\n24 26\n22 24 26\n14 16\n2 4\n1 2 3\n") << result;
  }
}

TEST(FortranArrays, TextsOfALaunchKeepTheirLength) {
  const RunResult result = run_scenario("launch_texts");
  EXPECT_EQ(result.standard_output,
            std::string("8 2 4\n3 0 1\n1 1 0\n0 8 6\n") + (gfortran_version == 13 ? "" : "1 4 6\n"))
      << result;
}

TEST(FortranArrays, LaunchNeverTakesAByteForAnEmptyText) {
  const RunResult result = run_scenario("launch_byte");
  if (gfortran_version == 12) {
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr("an array, such as [value]"));
  } else {
    EXPECT_EQ(result.standard_output, "1 2 0\n") << result;
  }
}

TEST(FortranArrays, LoopStateMayGrow) {
  const TemporaryDirectory directory;
  Arguments options{"--nodes", "1", "--run-directory", directory / "run"};
  ASSERT_EQ(run_scenario("growth", options).exit_status, 0);
  options.insert(options.end(), {"--resume-from", "late"});
  const RunResult result = run_scenario("growth", options);
  EXPECT_THAT(result.standard_error, HasSubstr("samples 3 4 5 6\n")) << result;
}

TEST(FortranStatements, TaskMayPrintWhileTheProgramWaitsInAStatement) {
  for (const char* worker_count : {"1", "3"}) {
    const RunResult result = run_scenario("print", {"--nodes", "1", "--workers", worker_count});
    EXPECT_EQ(result.standard_output, "warning\nresult 7\n") << result;
    EXPECT_THAT(result.standard_error, HasSubstr("warning\nresult 7\n"));
  }
  EXPECT_EQ(run_command({REPRISE_BINARY_DIRECTORY "/test-bin/array_program", "print"}).standard_output,
            "warning\nresult 7\n");
}

}  // namespace
}  // namespace reprise::testing
