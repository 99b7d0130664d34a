// The peak memory of a node follows the program's live data, and not the bytes that pass through the runtime.
#include <gtest/gtest.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

struct Scenario {
  const char* name;
  const char* count;
  std::uint64_t max_mebibytes;  ///< A node with its share of the field takes about 32.
};

using PeakMemory = ::testing::TestWithParam<Scenario>;

TEST_P(PeakMemory, IsBoundedOnFourNodes) {
  const Arguments program{REPRISE_BINARY_DIRECTORY "/test-bin/memory_program", GetParam().name, GetParam().count};
  const RunResult result = run_reprise({"--nodes", "4", "--workers", "1", "--checkpoint-interval", "0"}, program);
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output,
            run_reprise({"--sequential", "--checkpoint-interval", "0"}, program).standard_output);
  EXPECT_LE(result.report.at("peak_rss_bytes").get<std::uint64_t>() >> 20, GetParam().max_mebibytes);
}

INSTANTIATE_TEST_SUITE_P(, PeakMemory,
                         ::testing::Values(Scenario{"read", "1", 140}, Scenario{"write", "8", 200},
                                           Scenario{"write_one_tile", "4", 180}, Scenario{"argument", "150", 200},
                                           Scenario{"future", "150", 200}, Scenario{"unused_future", "150", 200},
                                           Scenario{"reduction", "150", 250}, Scenario{"index_reduction", "1", 450},
                                           Scenario{"gather", "8", 400}, Scenario{"awaited_gather", "1", 230},
                                           Scenario{"wait_log", "100", 150}, Scenario{"temporary", "400", 300}),
                         [](const auto& information) { return information.param.name; });

}  // namespace
}  // namespace reprise::testing
