// Hot starts.
#include <csignal>
#include <map>
#include <set>
#include <sstream>

#include "cluster/run_observer.hpp"
#include "coastal/fixtures.hpp"
#include "coastal/netcdf_reader.hpp"
#include "support/reprise_run.hpp"

namespace coastal {
namespace {

using namespace reprise::testing;
using ::testing::HasSubstr;

/// The rows of all files of the time series, in order.
std::vector<std::string> read_series(const std::filesystem::path& output_directory) {
  std::vector<std::string> rows;
  for (const auto& path : std::set<std::filesystem::path>(std::filesystem::directory_iterator(output_directory), {})) {
    if (!path.filename().string().starts_with("series_")) continue;
    std::istringstream lines(read_file(path));
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with("step")) rows.push_back(line);
    }
  }
  return rows;
}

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
    return hash_store(name);
  }

  std::map<std::string, std::size_t> hash_store(const std::string& name) {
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

TEST_F(HotStart, StateWithoutADateIsAtTheFirstDateOfTheForcing) {
  write_file(directory / "surge.csv", "time,elevation\n2024-03-01 06:00,0\n2024-03-01 06:10,0.2\n");
  save_state("first.zarr", sequential, {"--steps", "100"});
  const RunResult result = run_coastal(
      sequential, {"--initial-state", directory / "first.zarr", "--forcing", directory / "surge.csv", "--steps=10"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("date of the initial state: 2024-03-01 06:00:00 UTC"));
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

TEST_F(HotStart, RunDirectoryContinuesBitForBitFromAnyCheckpoint) {
  for (const std::string name : {"finished", "stopped", "stopped-again"}) {
    const Arguments options = concatenate(three_nodes, {"--run-directory", directory / name});
    const std::filesystem::path output_directory = directory / (name + "-output");
    if (name == "finished") {
      ASSERT_EQ(run_coastal(options, {"--steps", "47"}).exit_status, 0);
    } else {
      BackgroundRun run(options, {get_program_path("coastal"), "--steps", "9999999", "--output-directory",
                                  output_directory, "--snapshot-interval", "50"});
      ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(output_directory / "snapshot_0000050.nc"); }));
      kill(run.get_command().get_pid(), SIGTERM);
      ASSERT_FALSE(run.wait().is_timed_out);
    }
    const auto state = save_state(
        "second.zarr", three_nodes,
        {"--steps", "25", "--tiles", "5", "--initial-state", directory / name, "--output-directory", output_directory});
    const int step = nlohmann::json::parse(read_file(directory / "second.zarr/.zattrs")).at("step");
    EXPECT_GE(step, 47 + 25);
    // Totals depend on the tile count.
    std::vector<std::string> rows = read_series(output_directory);
    ASSERT_EQ(rows.size(), step / 10 + 1);
    rows.resize((step - 26) / 10 + 1);
    run_coastal(sequential,
                {"--steps", std::to_string(step - 26), "--output-directory", output_directory / "expected"});
    EXPECT_EQ(rows, read_series(output_directory / "expected")) << name;
    EXPECT_EQ(state, save_state("expected.zarr", sequential, {"--steps", std::to_string(step)})) << name;
  }
}

/// The time in hours and the face values of a snapshot, in an order that depends only on the mesh.
std::vector<double> read_sorted_values(const std::filesystem::path& path) {
  const std::vector<double> x = read_variable(path, "node_x", "node");
  const std::vector<double> y = read_variable(path, "node_y", "node");
  const std::vector<double> corners = read_variable(path, "face_nodes", "face", 3);
  std::vector<std::pair<double, std::size_t>> faces(corners.size() / 3);
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const auto node = static_cast<std::size_t>(corners[index]);
    faces[index / 3] = {faces[index / 3].first + x.at(node) + 0.7548776 * y.at(node), index / 3};
  }
  std::ranges::sort(faces);
  std::vector<double> sorted{read_variable(path, "time", "time").at(0) / 3600};
  for (const char* name : {"elevation", "velocity_x", "velocity_y", "salinity", "temperature", "dye"}) {
    const std::vector<double> values = read_variable(path, name, "face");
    for (const auto& [key, face] : faces) sorted.push_back(values.at(face));
  }
  return sorted;
}

// Version 0.2.0 wrote the archive, and it must never be regenerated. Each directory has a run that SIGTERM stopped, and
// that version's snapshots of the step in its name and of 20 steps later. The checkpoints of the steps 2420 and 60 lie
// between the solver and the tracers.
TEST_F(HotStart, RunDirectoriesOfVersion02ContinueFromTheirState) {
  ASSERT_EQ(run_command({"tar", "xzf", REPRISE_SOURCE_DIRECTORY + std::string("/tests/coastal/runs-of-0.2.0.tar.gz"),
                         "--no-same-owner", "-C", directory.get_path()})
                .exit_status,
            0);
  const std::vector<std::pair<std::string, int>> runs{{"explicit", 1354}, {"explicit", 2420}, {"explicit", 3461},
                                                      {"explicit", 7713}, {"implicit", 54},   {"implicit", 60}};
  for (const auto& [solver, step] : runs) {
    const std::filesystem::path root = directory / fmt::format("{}-{}", solver, step);
    for (const int step_count : {0, 20}) {
      const RunResult result =
          run_coastal({"--nodes", "2", "--workers", "1"},
                      {"--mesh", directory / "beach.14", "--refine", "2", "--tiles", "3", "--tide-amplitude", "2",
                       "--solver", solver, "--cfl-interval", "1", "--initial-state", root / "run", "--steps",
                       std::to_string(step_count), "--output-directory", root / "output"});
      ASSERT_EQ(result.exit_status, 0) << result;
      const std::vector<std::string> rows = read_series(root / "output");
      ASSERT_EQ(rows.size(), (step + step_count) / 10 + 1);
      for (std::size_t row = 0; row < rows.size(); ++row) ASSERT_EQ(std::stoul(rows[row]), 10 * row);
      const std::string name = fmt::format("snapshot_{:07}.nc", step + step_count);
      // The first step has a fresh CFL estimate, so its duration differs a little.
      const double tolerance = step_count == 0 ? 1e-12 : 2e-3;
      EXPECT_THAT(read_sorted_values(root / "output" / name),
                  ::testing::Pointwise(::testing::DoubleNear(tolerance), read_sorted_values(root / "expected" / name)))
          << name;
    }
  }
}

// tests/compatibility/create-fixtures.sh wrote the archive with version 0.3.0.
TEST_F(HotStart, StatesOfVersion03ContinueWithItsValues) {
  const std::string fixtures = REPRISE_SOURCE_DIRECTORY "/tests/compatibility/";
  ASSERT_EQ(run_command({"tar", "xf", fixtures + "0.3.0/coastal.tar.xz", "--no-same-owner", "-C", directory.get_path()})
                .exit_status,
            0);
  const auto remove_metadata = [](std::map<std::string, std::size_t> hashes) {
    std::erase_if(hashes, [](const auto& entry) { return entry.first.find(".z") != std::string::npos; });
    return hashes;
  };
  for (const std::string solver : {"explicit", "implicit"}) {
    const std::filesystem::path root = directory / solver;
    const int last_step = nlohmann::json::parse(read_file(root / "expected.zarr/.zattrs")).at("step");
    const Arguments model{"--mesh", fixtures + "beach.14", "--refine=2", "--tiles=3", "--tide-amplitude=2", "--solver",
                          solver};
    for (const Arguments& start :
         {Arguments{"--steps", std::to_string(last_step)}, Arguments{"--steps", "300", "--initial-state", root / "run"},
          Arguments{"--steps", std::to_string(last_step - 203), "--initial-state", root / "spun-up.zarr"}}) {
      EXPECT_EQ(remove_metadata(save_state("state.zarr", sequential, concatenate(model, start))),
                remove_metadata(hash_store(solver + "/expected.zarr")))
          << solver << ' ' << start.back();
    }
    run_coastal(sequential, concatenate(model, {"--steps=300", "--initial-state", root / "run", "--output-directory",
                                                root / "output"}));
    run_coastal(sequential,
                concatenate(model, {"--steps", std::to_string(last_step), "--output-directory", root / "expected"}));
    std::vector<std::string> rows = read_series(root / "output");
    rows.resize(last_step / 10 + 1);  // The stopped run went on while its checkpoint was being written.
    EXPECT_EQ(rows, read_series(root / "expected")) << solver;

    const std::string position =
        nlohmann::json::parse(read_file(root / "run/status.json")).at("last_acknowledged_position").dump();
    const Arguments resume{get_program_path("reprise"),
                           "run",
                           "--run-directory=run",
                           "--resume",
                           "--accept-changed-program",
                           "--nodes=2",
                           "--workers=1",
                           "--",
                           get_program_path("coastal"),
                           "--output-directory=output",
                           "--save-state=resumed.zarr",
                           "--steps=" + std::to_string(last_step)};
    const CommandResult result = run_command(concatenate(resume, model), default_timeout, root);
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_error, ::testing::HasSubstr("from the checkpoint at task " + position));
    EXPECT_THAT(result.standard_error, ::testing::Not(::testing::HasSubstr("cannot resume")));
    EXPECT_EQ(remove_metadata(hash_store(solver + "/resumed.zarr")),
              remove_metadata(hash_store(solver + "/expected.zarr")));
  }
}

}  // namespace
}  // namespace coastal
