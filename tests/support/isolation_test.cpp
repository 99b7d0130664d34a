// The program through which every test runs.
#include <gmock/gmock.h>

#include "support/command.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

CommandResult run_isolated(const std::string& script) {
  return run_command({REPRISE_BINARY_DIRECTORY "/test-bin/isolate_test", "sh", "-c", script});
}

TEST(Isolation, PassesOnTheStatusOfTheTest) {
  EXPECT_EQ(run_isolated("touch file; rm file").exit_status, 0);
  EXPECT_EQ(run_isolated("exit 77").exit_status, 77);
  EXPECT_EQ(run_isolated("kill -KILL $$").exit_status, 128 + SIGKILL);
}

TEST(Isolation, FailsATestThatLeavesAFileAndRemovesIt) {
  const CommandResult result = run_isolated(R"(echo "$TMPDIR"; touch "$TMPDIR/forgotten")");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("/forgotten"));
  EXPECT_FALSE(std::filesystem::exists(result.standard_output.substr(0, result.standard_output.find('\n'))));
}

TEST(Isolation, FailsATestThatLeavesAProcess) {
  const CommandResult result = run_isolated("setsid sleep 1000 &");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("has left the process sleep 1000"));
}

TEST(Isolation, WaitsForAProcessThatIsEnding) { EXPECT_EQ(run_isolated("sleep 0.1 &").exit_status, 0); }

}  // namespace
}  // namespace reprise::testing
