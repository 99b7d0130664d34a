// Compares runs on several node processes with sequential execution.
#include <map>

#include "cluster/run_observer.hpp"
#include "coastal/fixtures.hpp"
#include "support/reprise_run.hpp"

namespace coastal {
namespace {

using namespace reprise::testing;

struct Outcome {
  nlohmann::json checksum;
  nlohmann::json report;
  std::map<std::string, std::size_t> file_hashes;
};

Outcome run_model(Arguments options, Arguments arguments) {
  // Other tests share the cores, and a spinning node would delay the one that it waits for.
  options.insert(options.end(), {"--option", "may_spin=false"});
  const TemporaryDirectory directory;
  arguments.insert(arguments.begin(), {get_program_path("coastal"), "--output-directory", directory.get_path()});
  const RunResult result = run_reprise(options, arguments, std::chrono::seconds(400));
  Outcome outcome{result.parse_summary().at("checksum"), result.report, {}};
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    if (entry.is_directory()) continue;
    outcome.file_hashes[entry.path().lexically_relative(directory.get_path())] =
        std::hash<std::string>()(read_file(entry.path()));
  }
  return outcome;
}

/// Returns the replayed fraction.
double expect_sequential_outcome(const Arguments& options, const Arguments& arguments) {
  const Outcome expected = run_model({"--sequential"}, arguments);
  const Outcome actual = run_model(options, arguments);
  EXPECT_EQ(actual.checksum, expected.checksum);
  EXPECT_EQ(actual.file_hashes, expected.file_hashes);
  EXPECT_FALSE(actual.file_hashes.empty());
  return actual.report.at("tasks_replayed").get<double>() / actual.report.at("tasks_issued").get<double>();
}

class Inlet : public ::testing::TestWithParam<std::tuple<std::string, std::string, std::string>> {};

INSTANTIATE_TEST_SUITE_P(Coastal, Inlet,
                         ::testing::Combine(::testing::Values("explicit", "implicit"),
                                            ::testing::Values("1", "3", "16"), ::testing::Values("on", "off")),
                         [](const auto& info) {
                           return std::get<0>(info.param) + "_" + std::get<1>(info.param) + "_nodes_tracing_" +
                                  std::get<2>(info.param);
                         });

TEST_P(Inlet, EqualsSequentialExecution) {
  const TemporaryDirectory directory;
  write_file(directory / "inlet.14", format_inlet_mesh());
  const char* mesh_path = std::getenv("COASTAL_TEST_MESH");
  const auto& [solver, node_count, tracing] = GetParam();
  const double replayed_fraction = expect_sequential_outcome(
      {"--nodes", node_count, "--workers", "1", "--tracing", tracing},
      {"--mesh", mesh_path != nullptr ? mesh_path : directory / "inlet.14", "--solver", solver, "--steps", "1100"});
  if (tracing == "on") {
    EXPECT_GE(replayed_fraction, 0.95);
  } else {
    EXPECT_EQ(replayed_fraction, 0);
  }
}

TEST(Lagoon, WettingAndDryingOnSeveralWorkersEqualSequentialExecution) {
  EXPECT_GE(expect_sequential_outcome({"--nodes", "2", "--workers", "3"}, {"--tiles", "50", "--tide-amplitude", "2"}),
            0.95);
}

TEST(Lagoon, ConcurrentStripeWritersEqualSequentialExecution) {
  expect_sequential_outcome({"--nodes", "1", "--workers", "4"}, {"--refine", "3", "--steps", "4", "--snapshot-interval",
                                                                 "2", "--snapshot-format", "netcdf"});
}

TEST(Lagoon, ZarrSnapshotsEqualSequentialExecution) {
  expect_sequential_outcome({"--nodes", "3", "--workers", "1"},
                            {"--refine", "3", "--steps", "4", "--snapshot-interval", "2"});
}

TEST(Basins, RiverAndWeirsEqualSequentialExecution) {
  const TemporaryDirectory directory;
  write_file(directory / "basins.14", format_weir_mesh(0));
  expect_sequential_outcome({"--nodes", "3", "--workers", "1"}, {"--mesh", directory / "basins.14", "--refine", "2",
                                                                 "--discharge", "400", "--steps", "500"});
}

const std::string square_mesh = "title\n1 4\n1 0 0 5\n2 900 0 5\n3 900 900 5\n4 0 900 5\n1 4 1 2 3 4\n";

TEST(MeshFile, MalformedFileOnSeveralNodesGivesLineAndCause) {
  const TemporaryDirectory directory;
  write_file(directory / "bad.14", "title\n1 3\n1 0 0 x\n");
  const RunResult result = run_reprise({"--nodes", "3"}, {get_program_path("coastal"), "--mesh", directory / "bad.14"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, ::testing::HasSubstr("bad.14: line 3: depth \"x\" is not a finite number"));
}

TEST(MeshFile, ResumeAcceptsAMovedFileAndRefusesAChangedOne) {
  const TemporaryDirectory directory;
  const auto run_square = [&](const Arguments& options, const std::string& name, const std::string& text,
                              const Arguments& arguments) {
    write_file(directory / name, text);
    return run_reprise(concatenate({"--run-directory", directory / "run", "--option", "may_spin=false"}, options),
                       concatenate({get_program_path("coastal"), "--mesh", directory / name}, arguments));
  };
  const Arguments arguments{"--refine", "3", "--steps", "3000"};
  const RunResult first =
      run_square({"--nodes", "3", "--checkpoint-interval", "0.01"}, "square.14", square_mesh, arguments);
  ASSERT_EQ(first.exit_status, 0) << first;

  const Arguments options{"--nodes", "2", "--resume"};
  std::string deeper_mesh = square_mesh;
  deeper_mesh[deeper_mesh.find('5')] = '6';
  for (const RunResult& result :
       {run_square(options, "square.14", deeper_mesh, arguments),
        run_square(options, "square.14", square_mesh, {"--refine", "2", "--steps", "3000"}),
        run_square(options, "square.14", square_mesh, concatenate(arguments, {"--station", "1,2"}))}) {
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_error,
                ::testing::ContainsRegex("the program or its input has changed|square.14 has changed"))
        << result;
  }
  EXPECT_EQ(run_square(options, "moved.14", square_mesh, arguments).parse_summary().at("checksum"),
            first.parse_summary().at("checksum"));
}

TEST(ForcingFile, FinishedRunContinuesWithAppendedRowsAndRefusesChangedOnes) {
  const TemporaryDirectory directory;
  const auto run_lagoon = [&](const Arguments& options, const std::string& rows, const std::string& step_count) {
    write_file(directory / "tide.csv", "time,elevation\n0,0\n" + rows);
    return run_reprise(options,
                       {get_program_path("coastal"), "--forcing", directory / "tide.csv", "--steps", step_count});
  };
  const Arguments options{"--nodes", "2", "--workers", "1", "--run-directory", directory / "run"};
  ASSERT_EQ(run_lagoon(options, "5000,0.2\n", "100").exit_status, 0);
  const RunResult changed = run_lagoon(concatenate(options, {"--resume"}), "5000,0.3\n40000,0\n", "400");
  EXPECT_NE(changed.exit_status, 0);
  EXPECT_THAT(changed.standard_error, ::testing::HasSubstr("has changed")) << changed;
  const RunResult resumed = run_lagoon(concatenate(options, {"--resume"}), "5000,0.2\n40000,0\n", "400");
  ASSERT_EQ(resumed.exit_status, 0) << resumed;
  EXPECT_GT(resumed.report.at("recoveries").back().at("resumed_position"), 100 * 16);
  EXPECT_EQ(resumed.parse_summary().at("checksum"),
            run_lagoon({"--sequential"}, "5000,0.2\n40000,0\n", "400").parse_summary().at("checksum"));
}

}  // namespace
}  // namespace coastal
