#include <gtest/gtest.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

TEST(PlacementOption, OnlyAutoMovesTilesAndTheReportCountsThem) {
  const auto run_storm = [](const std::string& placement, const std::string& task_us) {
    return run_reprise({"--nodes", "4", "--workers", "1", "--placement", placement},
                       {get_program_path("reprise-bench"), "dunmere", "--storm", "--tiles", "32", "--steps", "60",
                        "--task-mode", "sleep", "--task-us", task_us});
  };
  const RunResult unmoved = run_storm("static", "200:200");
  const RunResult moved = run_storm("auto", "400:400");
  EXPECT_EQ(moved.parse_summary()["checksum"], unmoved.parse_summary()["checksum"]);
  for (const char* member : {"count", "tile_count", "bytes", "seconds"}) {
    EXPECT_EQ(unmoved.report.at("migrations").at(member), 0) << member;
    EXPECT_GT(moved.report.at("migrations").at(member), 0) << member;
  }
}

// Debian has builds of Scotch with both integer sizes under one SONAME.
TEST(PlacementOption, AutoMovesTilesWithAScotchOfAnotherIntegerSize) {
  const RunResult result = run_reprise(
      {"--nodes", "4", "--workers", "1"},
      {"env", std::string("LD_LIBRARY_PATH=") + SCOTCH_INT64_DIRECTORY, get_program_path("reprise-bench"), "dunmere",
       "--storm", "--tiles", "32", "--steps", "60", "--task-mode", "sleep", "--task-us", "400:400"});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(result.report.at("recoveries").empty());
  EXPECT_GT(result.report.at("migrations").at("count"), 0);
}

}  // namespace
}  // namespace reprise::testing
