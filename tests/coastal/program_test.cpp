// Runs the program without the launcher.
#include <algorithm>
#include <cmath>

#include "cluster/run_observer.hpp"
#include "coastal/fixtures.hpp"
#include "coastal/netcdf_reader.hpp"
#include "support/reprise_run.hpp"

namespace coastal {
namespace {

using namespace reprise::testing;
using ::testing::HasSubstr;

CommandResult run_coastal(Arguments arguments) {
  arguments.insert(arguments.begin(), get_program_path("coastal"));
  return run_command(arguments);
}

double sum_face_areas(const std::filesystem::path& path) {
  const std::vector<double> x = read_variable(path, "node_x", "node");
  const std::vector<double> y = read_variable(path, "node_y", "node");
  const std::vector<double> corners = read_variable(path, "face_nodes", "face", 3);
  double area = 0;
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const auto start = static_cast<std::size_t>(corners[index]);
    const auto end = static_cast<std::size_t>(corners[index - index % 3 + (index + 1) % 3]);
    area += (x.at(start) * y.at(end) - x.at(end) * y.at(start)) / 2;
  }
  return area;
}

TEST(CoastalProgram, CheckMeshPrintsOneJsonLine) {
  const CommandResult result = run_coastal({"--check-mesh", "--refine", "1"});
  EXPECT_EQ(nlohmann::json::parse(result.standard_output),
            nlohmann::json({{"node_count", 129 * 129}, {"triangle_count", 4 * 8192}, {"maximum_depth", 20}}));
}

TEST(CoastalProgram, BadInputFailsWithItsCause) {
  const TemporaryDirectory directory;
  write_file(directory / "bad.14", "title\n1 3\n1 0 0 x\n");
  const std::vector<std::pair<Arguments, std::string>> cases{
      {{"--mesh", directory / "bad.14"}, "bad.14: line 3: depth \"x\""},
      {{"--mesh", ""}, "cannot read"},
      {{"--forcing", directory / "absent.txt"}, "absent.txt: No such file"},
      {{"--refine", "12"}, "exceed the limit"},
      {{"--steps", "-1"}, "--steps: -1 is not a number from 0"},
      {{"--tiles", "0"}, "--tiles: 0 is not a number from 1"},
      {{"--tide-amplitude", "nan"}, "--tide-amplitude: nan is not a number"},
      {{"--solver", "spectral"}, "spectral"},
      {{"--output-directory", directory / "bad.14"}, "bad.14"}};
  for (const auto& [arguments, message] : cases) {
    const CommandResult result = run_coastal(arguments);
    EXPECT_NE(result.exit_status, 0) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

TEST(CoastalProgram, InputWithWhichNothingCanHappenIsReported) {
  const TemporaryDirectory directory;
  write_file(directory / "land.14", "title\n1 3\n1 0 0 -5\n2 900 0 -5\n3 0 900 -5\n1 3 1 2 3\n1\n2\n2\n1\n2\n");
  write_file(directory / "closed.14", "title\n1 3\n1 0 0 5\n2 900 0 5\n3 0 900 5\n1 3 1 2 3\n");
  const std::vector<std::tuple<Arguments, int, std::string>> cases{
      {{"--mesh", directory / "land.14"}, 1, "land.14: the mesh has no water"},
      {{"--mesh", directory / "land.14", "--tide-amplitude", "6"}, 0, ""},
      {{"--mesh", directory / "closed.14", "--wind", "0,0"}, 1, "no open boundary, and there is no other forcing"},
      {{"--mesh", directory / "closed.14"}, 0, "the tide has no effect"},
      {{"--tide-amplitude", "0", "--wind", "0,0"}, 0, "the water stays at rest"}};
  for (const auto& [arguments, exit_status, message] : cases) {
    const CommandResult result = run_coastal(concatenate(arguments, {"--steps", "2"}));
    EXPECT_EQ(result.exit_status, exit_status) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

TEST(CoastalProgram, SnapshotTimeCountsFromTheFirstDateOfTheForcing) {
  const TemporaryDirectory directory;
  write_file(directory / "gauge.csv", "Date Time, Water Level (m)\n2024-03-01 06:00,0.1\n2024-03-01 06:06,0.2\n");
  ASSERT_EQ(run_coastal({"--forcing", directory / "gauge.csv", "--steps", "2", "--output-directory", directory / "out"})
                .exit_status,
            0);
  EXPECT_THAT(run_command({"ncdump", "-h", directory / "out/snapshot_0000002.nc"}).standard_output,
              HasSubstr("seconds since 2024-03-01 06:00:00"));
}

TEST(CoastalProgram, RefusesAColumnThatMayHoldFeetOrKnots) {
  const TemporaryDirectory directory;
  struct Case {
    std::string titles, first_row, second_row, override_option;  ///< The option is empty if the file is accepted.
  };
  const std::string level_titles = "Water Level, Sigma, O or I (for verified), F, R, L, Quality ";
  const std::string wind_titles = "Speed, Direction, Direction, Gust, X, R ";
  for (const Case& file : std::vector<Case>{
           {"Water Level", "0.1", "0.2", "Water Level=Water Level (ft)"},
           {"Prediction", "0.1", "0.2", "Prediction=Prediction (ft)"},
           {"Speed, Direction", "7.3,64", "8.1,71", "Speed=Speed (knots)"},
           {level_titles, "3.281,0.023,0,0,0,0,p", "3.402,0.020,0,0,0,0,p", "Water Level=Water Level (ft)"},
           {wind_titles, "10.89,64,ENE,12.05,0,0", "14.19,71,ENE,15.75,0,0", "Speed=Speed (knots)"},
           {level_titles, "1.000,0.007,0,0,0,0,p", "1.038,0.006,0,0,0,0,p", ""},
           {wind_titles, "5.6,64,ENE,6.2,0,0", "7.3,71,ENE,8.1,0,0", ""},
           {"Water Level (ft)", "0.1", "0.2", ""},
           {"elevation", "0.1", "0.2", ""}}) {
    write_file(directory / "gauge.csv", "Date Time, " + file.titles + "\n2024-03-01 06:00," + file.first_row +
                                            "\n2024-03-01 06:06," + file.second_row + "\n");
    Arguments arguments{"--forcing", directory / "gauge.csv", "--steps", "2"};
    if (!file.override_option.empty()) {
      const CommandResult refusal = run_coastal(arguments);
      EXPECT_EQ(refusal.exit_status, 1) << file.titles;
      EXPECT_THAT(refusal.standard_error, HasSubstr(file.override_option));
      arguments.insert(arguments.end(), {"--forcing-column", file.override_option});
    }
    const CommandResult result = run_coastal(arguments);
    EXPECT_EQ(result.exit_status, 0) << file.titles << result;
  }
}

TEST(CoastalProgram, RiverNeedsADischargeUnlessItIsClosed) {
  const TemporaryDirectory directory;
  write_file(directory / "river.14", "title\n1 3\n1 0 0 5\n2 900 0 5\n3 0 900 5\n1 3 1 2 3\n0\n0\n1\n2\n2 22\n1\n2\n");
  Arguments arguments{"--mesh", directory / "river.14", "--steps", "2"};
  const CommandResult result = run_coastal(arguments);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("river.14: the mesh has 1 rivers, but 0 discharges"));
  EXPECT_EQ(run_coastal(concatenate(arguments, {"--discharge", "20"})).exit_status, 0);
  arguments.emplace_back("--close-flux-boundaries");
  EXPECT_EQ(run_coastal(arguments).exit_status, 0);
}

std::string compute_checksum(const Arguments& arguments) {
  const CommandResult result = run_coastal(concatenate(arguments, {"--steps", "20"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  return parse_last_line(result.standard_output).at("checksum");
}

const std::string square_mesh = "title\n1 4\n1 0 0 5\n2 900 0 5\n3 900 900 5\n4 0 900 5\n1 4 1 2 3 4\n";

TEST(CoastalProgram, CheckMeshHasTheStatusAndTheMessagesOfARun) {
  const TemporaryDirectory directory;
  const std::vector<std::tuple<std::string, Arguments, int, std::string>> cases{
      {square_mesh + "0\n0\n1\n2\n2 22\n1\n3\n", {}, 1, "their edge is interior"},
      {square_mesh + "0\n0\n1\n2\n2 22\n1\n2\n", {"--discharge", "1,2"}, 1, "2 discharges"},
      {square_mesh + "0\n0\n1\n4\n2 94\n1 2\n4 3\n", {}, 1, "type 94 is a periodic boundary"},
      {square_mesh + "0\n0\n1\n4\n2 94\n1 2\n4 3\n", {"--close-flux-boundaries"}, 0, "no open boundary"},
      {square_mesh + "0\n0\n1\n2\n2 10\n1\n2\n", {}, 0, "type 10 has no slip"},
      {square_mesh + "0\n0\n1\n2\n2 0\n1\n3\n", {}, 0, "stays open"},
      {square_mesh + "0\n0\n2\n6\n2 24\n1 2 1 1 1\n4 3 1 1 1\n2 22\n1\n4\n",
       {"--discharge", "9"},
       0,
       "has no overflow"},
      {square_mesh + "2\n4\n2\n1\n2\n2\n3\n4\n", {}, 1, "any of the 2 open boundaries may be a river"},
      {square_mesh + "2\n4\n2\n1\n2\n2\n3\n4\n", {"--open-boundaries", "tide,tide"}, 0, ""},
      {square_mesh + "2\n4\n2\n1\n2\n2\n3\n4\n1\n2\n2 20\n2\n3\n", {}, 0, "all 2 open boundaries get the tide"},
      {square_mesh, {"--open-boundaries", "tide"}, 1, "has 0 open boundaries"},
      {square_mesh, {"--station", "2000,0"}, 1, "outside the mesh"},
      {square_mesh, {"--tiles", "3"}, 1, "exceeds the triangle count"},
      {"title\n1 3\n1 0 0 1\n2 80 0 1\n3 0 80 1\n1 3 1 2 3\n", {}, 1, "may be degrees or metres"},
      {"title\n1 3\n1 0 0 -5\n2 900 0 -5\n3 0 900 -5\n1 3 1 2 3\n", {}, 1, "has no water"}};
  for (const auto& [text, options, exit_status, message] : cases) {
    write_file(directory / "mesh.14", text);
    const Arguments arguments = concatenate(options, {"--mesh", directory / "mesh.14", "--steps", "1"});
    const CommandResult result = run_coastal(arguments);
    EXPECT_EQ(result.exit_status, exit_status) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    const CommandResult check_result = run_coastal(concatenate(arguments, {"--check-mesh"}));
    EXPECT_EQ(check_result.exit_status, exit_status);
    EXPECT_EQ(check_result.standard_error, result.standard_error);
  }
}

TEST(CoastalProgram, OpenBoundaryThatIsNamedARiverEqualsOneOfType22) {
  const TemporaryDirectory directory;
  write_file(directory / "hgrid.gr3", square_mesh + "2\n4\n2\n3\n4\n2\n1\n2\n");
  write_file(directory / "fort.14", square_mesh + "1\n2\n2\n1\n2\n1\n2\n2 22\n3\n4\n");
  EXPECT_EQ(compute_checksum({"--mesh", directory / "hgrid.gr3", "--open-boundaries=river,tide", "--discharge=50"}),
            compute_checksum({"--mesh", directory / "fort.14", "--discharge=50"}));
}

TEST(CoastalProgram, ForcingFilesAreCombinedByDate) {
  const TemporaryDirectory directory;
  write_file(directory / "tide.csv", "time,level\n2024-03-01 05:00,2\n2024-03-01 06:00,0\n2024-03-01 07:00,0.5\n");
  write_file(directory / "wind.csv", "time (UTC+1),u,v\n2024-03-01 07:00,1,2\n2024-03-01 08:00,9,8\n");
  write_file(directory / "all.csv", "time,level,u,v\n0,0,1,2\n3600,0.5,9,8\n");
  EXPECT_EQ(compute_checksum({"--forcing", directory / "tide.csv", "--forcing", directory / "wind.csv"}),
            compute_checksum({"--forcing", directory / "all.csv", "--start-date", "2024-03-01T06:00"}));
  EXPECT_THAT(run_coastal({"--forcing", directory / "wind.csv", "--forcing", directory / "all.csv"}).standard_error,
              HasSubstr("all.csv have the wind"));
}

TEST(CoastalProgram, OptionsNameTheColumnsOfEachForcingFile) {
  const TemporaryDirectory directory;
  const std::string tide_path = directory / "tide.csv";
  write_file(tide_path, "Zeit;value\n0;0\n3.600;50\n");
  write_file(directory / "wind.csv", "Zeit,value,v\n0,1,2\n3600,9,8\n");
  write_file(directory / "all.csv", "time,level,u,v\n0,0,1,2\n3600,0.5,9,8\n");
  const Arguments arguments{"--forcing",
                            tide_path,
                            "--forcing",
                            directory / "wind.csv",
                            "--decimal-separator=comma",
                            "--forcing-column",
                            "Zeit=time",
                            "--forcing-column",
                            "value=wind_x (m/s)",
                            "--forcing-column",
                            tide_path + ":value=elevation (cm)"};
  EXPECT_EQ(compute_checksum(arguments), compute_checksum({"--forcing", directory / "all.csv"}));
  EXPECT_THAT(run_coastal(concatenate(arguments, {"--forcing-column", "Pegel=ignore"})).standard_error,
              HasSubstr("\"Pegel=ignore\" matches no title"));
}

TEST(CoastalProgram, SeamIsRefusedByARunAndByCheckMesh) {
  const TemporaryDirectory directory;
  write_file(directory / "fort.14",
             "seam\n2 6\n1 0 0 5\n2 900 0 5\n3 900 900 5\n4 0 0 5\n5 900 900 5\n6 0 900 5\n1 3 1 2 3\n2 3 4 5 6\n");
  for (const char* mode : {"--check-mesh", "--steps=1"}) {
    const CommandResult result = run_coastal({"--mesh", directory / "fort.14", mode});
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr("line 10: the element touches the element on line 9"));
  }
}

TEST(CoastalProgram, OnlyAUnitConversionNeedsADatabase) {
  const TemporaryDirectory directory;
  const Arguments command{"env",       "UDUNITS2_XML_PATH=absent", "TZDIR=absent",       get_program_path("coastal"),
                          "--steps=2", "--start-date=2024-03-01",  "--output-directory", directory / "out"};
  EXPECT_EQ(run_command(command).exit_status, 0);
  write_file(directory / "tide.csv", "time,level (ft)\n0,0\n3600,1\n");
  EXPECT_THAT(run_command(concatenate(command, {"--forcing", directory / "tide.csv"})).standard_error,
              HasSubstr("needs the database of UDUNITS"));
}

TEST(CoastalProgram, LagoonHasTheChecksumsOfVersion03) {
  EXPECT_EQ(compute_checksum({}), "b24c94fd5d640472");
  EXPECT_EQ(compute_checksum({"--solver=implicit"}), "f7eb48bb9f64a2c1");
}

TEST(CoastalProgram, StationHasMissingValuesWhileItIsDry) {
  const TemporaryDirectory directory;
  ASSERT_EQ(
      run_coastal({"--storm-surge", "--steps=300", "--station=4000,2500", "--output-directory", directory.get_path()})
          .exit_status,
      0);
  const std::string series = read_file(directory / "series_0000000.csv");
  EXPECT_THAT(series, HasSubstr(",nan,nan,nan\n10,"));
  EXPECT_THAT(series.substr(series.find("\n300,")), ::testing::Not(HasSubstr("nan")));
}

TEST(CoastalProgram, ReadsAMeshFromAPipe) {
  const CommandResult result = run_command(
      {"sh", "-c",
       R"(printf 'title\n1 3\n1 0 0 5\n2 900 0 5\n3 0 900 5\n1 3 1 2 3\n' | "$0" --mesh /dev/stdin --steps 2)",
       get_program_path("coastal")});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("1 triangles in 1 tiles"));
}

TEST(CoastalProgram, WritesUgridSnapshotSeriesAndDump) {
  const TemporaryDirectory directory;
  const CommandResult result = run_coastal({"--steps", "530", "--output-directory", directory.get_path()});
  ASSERT_EQ(result.exit_status, 0) << result;
  const nlohmann::json summary = parse_last_line(result.standard_output);
  EXPECT_GT(summary["steps_per_second"], 0);
  EXPECT_GE(summary["step_ms"]["max"], summary["step_ms"]["p50"]);

  const std::filesystem::path snapshot = directory / "snapshot_0000530.nc";
  EXPECT_THAT(run_command({"ncdump", "-h", snapshot}).standard_output,
              ::testing::AllOf(HasSubstr("UGRID-1.0"), HasSubstr("seconds since 1970-01-01 00:00:00"),
                               HasSubstr("node = 4225"), HasSubstr("face = 8192")));
  EXPECT_NEAR(sum_face_areas(snapshot), 32e3 * 32e3, 1e-3);
  const double tide = 0.5 * std::sin(io::m2_angular_frequency * read_variable(snapshot, "time", "time").at(0));
  const std::vector<double> depths = read_variable(snapshot, "depth", "face");
  const std::vector<double> elevations = read_variable(snapshot, "elevation", "face");
  for (std::size_t face = 0; face < depths.size(); ++face) {
    if (depths[face] < -1) {
      ASSERT_EQ(elevations[face], -9999) << "dry land must be masked";
    } else if (depths[face] > 15) {
      ASSERT_NEAR(elevations[face], tide, 0.03) << "the shelf must follow the tide";
    }
  }
  const std::string series = read_file(directory / "series_0000000.csv");
  EXPECT_EQ(std::ranges::count(series, '\n'), 1 + 54);
  EXPECT_THAT(series, HasSubstr("\n530,"));
  EXPECT_EQ(std::ranges::count(read_file(directory / "dump_0000500.csv"), '\n'), 1 + 32);
}

TEST(CoastalProgram, StripesOfALargeMeshCoverIt) {
  const TemporaryDirectory directory;
  ASSERT_EQ(
      run_coastal({"--refine=3", "--steps=0", "--snapshot-format=netcdf", "--output-directory", directory.get_path()})
          .exit_status,
      0);
  EXPECT_NEAR(
      sum_face_areas(directory / "snapshot_0000000_0000.nc") + sum_face_areas(directory / "snapshot_0000000_0001.nc"),
      32e3 * 32e3, 1);
}

TEST(CoastalProgram, ZarrSnapshotHasTheValuesOfTheNetcdfOne) {
  const TemporaryDirectory directory;
  for (const char* format : {"--snapshot-format=netcdf", "--snapshot-format=zarr"}) {
    ASSERT_EQ(run_coastal({"--refine=2", "--steps=20", format, "--output-directory", directory.get_path()}).exit_status,
              0);
  }
  const CommandResult result = run_command({"/usr/bin/python3", "-c", R"(
import numpy, xarray
expected, actual = (xarray.open_dataset('snapshot_0000020.' + suffix) for suffix in ('nc', 'zarr'))
topology = ['mesh', 'node_x', 'node_y', 'face_nodes']
assert {variable.attrs.pop('reprise_writer', None) for variable in actual.variables.values()} == {'save_fields', None}
xarray.testing.assert_identical(actual.drop_vars(topology), expected.drop_vars(topology))
assert actual.elevation.isnull().any() and all(actual[name].attrs == expected[name].attrs for name in topology)
for name in ('node_x', 'node_y'):
    assert (actual[name].values[actual.face_nodes] == expected[name].values[expected.face_nodes]).all()
assert len(numpy.unique(actual.node_x + 1j * actual.node_y)) == expected.sizes['node'] == actual.sizes['node']
)"},
                                           default_timeout, directory.get_path());
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST(CoastalProgram, LongSeriesContinuesInANewFile) {
  const TemporaryDirectory directory;
  write_file(directory / "square.14", "title\n1 4\n1 0 0 5\n2 900 0 5\n3 900 900 5\n4 0 900 5\n1 4 1 2 3 4\n");
  const Arguments arguments{"--mesh", directory / "square.14", "--steps",
                            "10025",  "--output-directory",    directory / "out"};
  ASSERT_EQ(run_coastal(arguments).exit_status, 0);
  EXPECT_EQ(std::ranges::count(read_file(directory / "out/series_0000000.csv"), '\n'), 1 + 1001);
  EXPECT_THAT(read_file(directory / "out/series_0010010.csv"),
              ::testing::MatchesRegex("step[^\n]*\n10010,[^\n]*\n10020,[^\n]*\n"));
}

}  // namespace
}  // namespace coastal
