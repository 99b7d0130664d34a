// The arrays, texts and statements of array_program.f90.
#include <gmock/gmock.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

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

TEST(FortranArrays, LaunchRefusesAComponentThatTheCompilerPassesIncorrectly) {
  const RunResult result = run_scenario("launch_component");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("pass a copy"));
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
