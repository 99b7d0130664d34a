// Hot starts.
#include <map>

#include "cluster/run_observer.hpp"
#include "coastal/fixtures.hpp"
#include "support/reprise_run.hpp"

namespace coastal {
namespace {

using namespace reprise::testing;
using ::testing::HasSubstr;

class HotStart : public ::testing::Test {
 protected:
  static RunResult run_coastal(const Arguments& options, const Arguments& arguments) {
    return run_reprise(options, concatenate({get_program_path("coastal")}, arguments));
  }

  /// Returns a hash of each file of the store.
  std::map<std::string, std::size_t> save_state(const std::string& name, const Arguments& options,
                                                const Arguments& arguments) {
    const RunResult result = run_coastal(options, concatenate(arguments, {"--save-state", directory / name}));
    EXPECT_EQ(result.exit_status, 0) << result;
    std::map<std::string, std::size_t> hashes;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory / name)) {
      if (entry.is_regular_file())
        hashes[entry.path().lexically_relative(directory / name)] = std::hash<std::string>()(read_file(entry.path()));
    }
    EXPECT_TRUE(hashes.contains("elevation/0"));
    return hashes;
  }

  TemporaryDirectory directory;
  Arguments sequential{"--sequential"};
  Arguments three_nodes{"--nodes", "3", "--workers", "1"};
};

TEST_F(HotStart, StoreContinuesBitForBitWithAnotherTileCount) {
  write_file(directory / "basins.14", format_weir_mesh(0));
  for (const Arguments& model : {Arguments{"--storm-surge"}, Arguments{"--tide-amplitude", "1"},
                                 Arguments{"--mesh", directory / "basins.14", "--refine", "3", "--discharge", "900"}}) {
    save_state("first.zarr", three_nodes, concatenate(model, {"--steps", "203", "--tiles", "20"}));
    EXPECT_EQ(
        save_state("second.zarr", three_nodes,
                   concatenate(model, {"--steps", "97", "--tiles", "7", "--initial-state", directory / "first.zarr"})),
        save_state("expected.zarr", sequential, concatenate(model, {"--steps", "300", "--tiles", "2"})))
        << model[0];
  }
}

TEST_F(HotStart, AcceptsOtherParametersAndAlignsDates) {
  write_file(directory / "first.csv", "time,elevation\n2024-03-01 00:00,0\n2024-03-01 01:00,0.2\n");
  write_file(directory / "second.csv", "time,elevation\n2024-03-01 00:30,0.1\n2024-03-01 01:00,0.2\n");
  save_state("first.zarr", sequential, {"--steps", "105", "--forcing", directory / "first.csv"});
  const Arguments arguments{"--initial-state", directory / "first.zarr", "--solver", "implicit",
                            "--forcing",       directory / "second.csv"};
  const RunResult result =
      run_coastal(sequential, concatenate(arguments, {"--steps", "10", "--output-directory", directory / "out"}));
  EXPECT_THAT(result.standard_output, HasSubstr("step 115: ")) << result;
  EXPECT_THAT(read_file(directory / "out/series_0000110.csv"), ::testing::MatchesRegex("step[^\n]*\n110,[^\n]*\n"));
  EXPECT_THAT(run_coastal(sequential, arguments).standard_error, HasSubstr("the forcing ends at 3600 s"));
}

TEST_F(HotStart, StateOfAnotherMeshIsRefused) {
  save_state("first.zarr", {"--workers", "1", "--run-directory", directory / "run"}, {"--steps", "1"});
  for (const char* name : {"first.zarr", "run"}) {
    const Arguments arguments{"--initial-state", directory / name, "--steps", "1"};
    EXPECT_THAT(run_coastal(sequential, concatenate(arguments, {"--refine", "1"})).standard_error,
                HasSubstr("has 8192 triangles, but the mesh has 32768"));
    EXPECT_THAT(run_coastal(sequential, concatenate(arguments, {"--storm-surge"})).standard_error,
                HasSubstr("is of another mesh"));
  }
  EXPECT_THAT(run_coastal(sequential, {"--initial-state", directory / "absent"}).standard_error, HasSubstr("absent"));
}

}  // namespace
}  // namespace coastal
