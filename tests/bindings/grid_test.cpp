#include <gmock/gmock.h>

#include "support/command.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {
namespace {

const std::string common_output = "shifted 6 4 5 3 1 2\nsums 10 18\n";

class GridBindings : public ::testing::TestWithParam<const char*> {
 protected:
  auto run_program(const std::string& name, const std::vector<std::string>& arguments = {}) {
    const std::string binary_directory = REPRISE_BINARY_DIRECTORY;
    std::vector<std::string> command{
        binary_directory + "/bin/reprise",     "run", GetParam(), "--run-directory", directory_ / name, "--",
        binary_directory + "/test-bin/" + name};
    command.insert(command.end(), arguments.begin(), arguments.end());
    return run_command(command);
  }

 private:
  TemporaryDirectory directory_;
};

INSTANTIATE_TEST_SUITE_P(, GridBindings, ::testing::Values("--sequential", "--nodes=3"));

TEST_P(GridBindings, CTasksSeeGhostCells) { EXPECT_EQ(run_program("grid_program_c").standard_output, common_output); }

TEST_P(GridBindings, FortranTasksSeeGhostCellsWithTheBoundsOfTheGrid) {
  EXPECT_EQ(run_program("grid_program_f90").standard_output, common_output +
                                                                 "bounds 1 1 1 2 2 6 3 5 column 2 3 4 1\n"
                                                                 "large 1 3000000001 3000000000 6000000000 F\n");
}

TEST_P(GridBindings, SplittableTasksPassAWorkArrayWithItsMargin) {
  for (const char* name : {"strip_program_c", "strip_program_f90"})
    EXPECT_EQ(run_program(name).standard_output, "3 117 123 237\n") << name;
}

TEST_P(GridBindings, AFlatViewOfAnInteriorIsRefused) {
  const auto result = run_program("grid_program_f90", {"flat_interior"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error,
              ::testing::HasSubstr("the 1st access is an interior, which needs reprise_get_grid_view"));
}

}  // namespace
}  // namespace reprise::testing
