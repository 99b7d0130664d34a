// The examples of the porting guide against their MPI versions.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

nlohmann::json run_on_mpi(const std::string& name, const Arguments& arguments) {
  const Arguments command{"mpirun",
                          "--allow-run-as-root",
                          "--oversubscribe",
                          "--bind-to",
                          "none",
                          "--mca",
                          "mpi_yield_when_idle",
                          "1",
                          "--mca",
                          "btl",
                          "self,vader",
                          "-n",
                          "2",
                          get_program_path(name + "-mpi")};
  return parse_last_line(run_command(concatenate(command, arguments)).standard_output);
}

TEST(Porting, AdvectionEqualsItsMpiVersion) {
  const auto expected = run_on_mpi("advection", {"30", "200"}).at("result");
  const RunResult result =
      run_reprise({"--nodes", "3", "--workers", "1"}, {get_program_path("advection"), "30", "200", "7"});
  EXPECT_EQ(result.parse_summary().at("result"), expected);
}

TEST(Porting, PoissonAgreesWithItsMpiVersionAndEqualsSequentialExecution) {
  const Arguments program{get_program_path("poisson"), "20", "1", "7"};
  const auto summary = run_reprise({"--nodes", "3", "--workers", "1"}, program).parse_summary();
  EXPECT_EQ(summary.at("result"), run_reprise({"--sequential"}, program).parse_summary().at("result"));
  // Each column of the matrix sums to 0.001, and the right-hand side to 1986.
  EXPECT_NEAR(summary.at("result"), 1986 / 0.001, 0.1);
  EXPECT_NEAR(run_on_mpi("poisson", {"20", "1"}).at("result"), 1986 / 0.001, 0.1);
}

}  // namespace
}  // namespace reprise::testing
