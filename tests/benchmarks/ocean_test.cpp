// The checksum of the ocean benchmark on MPI and on Reprise.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

const Arguments grid{"grid_x=64", "grid_y=48", "tile_x=32", "tile_y=24", "warmup_steps=2", "timed_steps=10"};
const std::string expected_checksum = "cb648678bd174183";

TEST(Ocean, HasTheChecksumOnMpi) {
  const std::string script =
      "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 "
      "--mca btl self,vader -n 4 \"$@\"";
  const Arguments command{"sh", "-c", script, "sh", get_program_path("ocean-mpi")};
  EXPECT_EQ(parse_last_line(run_command(concatenate(command, grid)).standard_output).at("checksum"), expected_checksum);
}

TEST(Ocean, HasTheChecksumWithAndWithoutDeclarations) {
  const std::vector<std::pair<Arguments, Arguments>> runs{{{"--sequential"}, {"contiguous_rows=1"}},
                                                          {{"--nodes=2", "--workers=1"}, {"declarations=0"}},
                                                          {{"--nodes=1", "--workers=2"}, {"contiguous_rows=1"}},
                                                          {{"--nodes=3", "--workers=1"}, {"contiguous_rows=1"}}};
  for (const auto& [options, arguments] : runs) {
    const RunResult result =
        run_reprise(options, concatenate({get_program_path("ocean")}, concatenate(grid, arguments)));
    EXPECT_EQ(result.parse_summary().at("checksum"), expected_checksum) << options[0];
  }
}

}  // namespace
}  // namespace reprise::testing
