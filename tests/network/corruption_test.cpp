#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

TEST(CorruptFrame, RunRecoversAndGivesTheSequentialResult) {
  const TemporaryDirectory directory;
  const std::string library = REPRISE_BINARY_DIRECTORY "/lib/libbit_flip_preload.so";
  const RunResult result = run_reprise({"--nodes", "3", "--workers", "1", "--transport", "tcp"},
                                       {"env", "LD_PRELOAD=" + library, "FLIP_READ_INDEX=100",
                                        "FLIP_MARKER=" + (directory / "marker").string(), step_program, "400"});
  EXPECT_EQ(result.standard_output, run_reprise({"--sequential"}, {step_program, "400"}).standard_output);
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, ::testing::HasSubstr("checksum mismatch"));
}

}  // namespace
}  // namespace reprise::testing
