#include <gtest/gtest.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

TEST(PredicatedLaunchBindings, LoopStopsAtConvergenceInCAndFortran) {
  for (const std::string extension : {"c", "f90"}) {
    for (const Arguments& options : {Arguments{"--sequential"}, Arguments{"--nodes", "3", "--workers", "1"}}) {
      const RunResult result =
          run_reprise(options, {REPRISE_BINARY_DIRECTORY "/test-bin/predicate_program_" + extension});
      EXPECT_EQ(result.standard_output, "-1 1 2 4 8\n") << extension << result;
    }
  }
}

}  // namespace
}  // namespace reprise::testing
