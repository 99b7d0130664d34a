// Fault and launch tests compare the checksum of step_program, so it must depend on every step and on every tile.
#include <gtest/gtest.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

std::string compute_checksum(const std::string& step_count, const std::string& mode) {
  const CommandResult result = run_command({REPRISE_BINARY_DIRECTORY "/test-bin/step_program", step_count, mode});
  return parse_last_line(result.standard_output).at("checksum");
}

// The length of the mode is an argument of the tasks, and is equal for these two.
TEST(StepProgram, ChecksumDetectsOneMoreStepAndOneWrongBit) {
  const std::string checksum = compute_checksum("600", "loop-state");
  EXPECT_NE(compute_checksum("601", "loop-state"), checksum);
  EXPECT_NE(compute_checksum("600", "wrong-tile"), checksum);
}

}  // namespace
}  // namespace reprise::testing
