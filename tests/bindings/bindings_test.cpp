// Runs C, Fortran and mixed programs as users do, and compares their output with values worked out from the source.
#include <gmock/gmock.h>

#include <reprise/shared_runtime.hpp>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string fortran_program = REPRISE_BINARY_DIRECTORY "/test-bin/fortran_program";
const std::string c_program = REPRISE_BINARY_DIRECTORY "/test-bin/c_program";

double get_replayed_fraction(const RunResult& result) {
  return result.report.at("tasks_replayed").get<double>() / result.report.at("tasks_issued").get<double>();
}

class Bindings : public ::testing::TestWithParam<Arguments> {
 protected:
  static RunResult run_program(const Arguments& program, int expected_status = 0) {
    RunResult result = run_reprise(GetParam(), program);
    EXPECT_EQ(result.exit_status, expected_status) << result;
    return result;
  }
  static bool is_sequential() { return GetParam()[0] == "--sequential"; }

  TemporaryDirectory directory;
};

INSTANTIATE_TEST_SUITE_P(, Bindings,
                         ::testing::Values(Arguments{"--sequential"}, Arguments{"--nodes", "1", "--workers", "3"},
                                           Arguments{"--nodes", "4", "--workers", "1"}));

TEST_P(Bindings, FortranReadsWritesAndReducesFields) {
  EXPECT_EQ(run_program({fortran_program, "data"}).standard_output,
            "first 1 3 3 6 last 2 2 5 6\n"
            "columns 411 412 111 112 321 322\n"
            "sums 1 1 3 0 0 2 maxima 1 1 2 0 0 2\n"
            "strided 0 5 0 4 0 3 0 0 0 0 0 0\n");
}

TEST_P(Bindings, FortranMinimumAndMaximumPropagateNan) {
  EXPECT_EQ(run_program({fortran_program, "extremes"}).standard_output,
            "  1.0 -0.0  NaN  2.0  0.0  NaN\n"
            "  1.0 -0.0  NaN  2.0  0.0  NaN\n");
}

TEST_P(Bindings, FortranCombinesFutures) {
  EXPECT_EQ(run_program({fortran_program, "futures"}).standard_output,
            "gathered 3 0 12 6 strided 9\n"
            "added 18 checkpoint 4 marks 1\n"
            "points 1 2 2 3 3 3 private 500500\n");
}

TEST_P(Bindings, FortranReplayTakesCurrentArgumentsAndChecksHandles) {
  const RunResult result = run_program({fortran_program, "replay"});
  EXPECT_EQ(result.standard_output, "612501 612502 812503 812504 812505 912506\n");
  if (!is_sequential()) {
    EXPECT_GT(get_replayed_fraction(result), 0.8);
  }
  EXPECT_THAT(run_program({fortran_program, "replay_destroyed"}, 1).standard_error,
              HasSubstr("a subset that was destroyed"));
}

TEST(FortranDivergence, ArgumentThatDiffersBetweenNodesIsAnError) {
  const RunResult result = run_reprise({"--nodes", "4", "--workers", "1"}, {fortran_program, "replay_diverged"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("diverge"));
}

TEST_P(Bindings, FortranStopFinishesTasksAndKeepsItsStatus) {
  for (const auto& [scenario, status] : {std::pair{"stop", 0}, std::pair{"stop_3", 3}}) {
    run_program({fortran_program, scenario, directory / scenario}, status);
    EXPECT_EQ(read_file(directory / scenario), "title 1 3 5 21 T 7\n");
  }
}

TEST_P(Bindings, CProgramReplaysAndFinishesAtExit) {
  const RunResult result = run_program({c_program, "run", directory / "point-{}.txt"});
  // The steps sum to 125250, and the tiles of the source field to 3, 7, 11 and 15.
  EXPECT_EQ(result.standard_output, "sums 4509000 375750 0 876750\nissued 2000\n");
  EXPECT_EQ(read_file(directory / "point-1.txt"), "point 1 8 4\n");
  if (!is_sequential()) {
    EXPECT_GT(get_replayed_fraction(result), 0.5);
  }
}

TEST(CLaunch, ReplayedLaunchOfAnotherNodeAdvancesThePosition) {
  const RunResult result =
      run_reprise({"--nodes", "2", "--workers", "1"}, {REPRISE_BINARY_DIRECTORY "/test-bin/position_program"});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_GT(get_replayed_fraction(result), 0.5);
}

TEST_P(Bindings, MixedLibrariesShareOneTrace) {
  const RunResult result = run_program({get_program_path("mixed")});
  EXPECT_THAT(result.standard_output, ContainsRegex("^biomass 0\\.[1-9]"));
  EXPECT_EQ(result.standard_output, run_reprise({"--sequential"}, {get_program_path("mixed")}).standard_output);
  if (!is_sequential()) {
    EXPECT_GT(get_replayed_fraction(result), 0.98);
  }
}

TEST_P(Bindings, CErrorNamesTheTaskAndItsLine) {
  EXPECT_THAT(run_program({c_program, "overlap", ""}, 1).standard_error,
              ContainsRegex("add_sum at .*c_program.c:[1-9][0-9]*: .*overlaps"));
}

/// The first line after `case ('scenario')` in the Fortran program that contains `text`.
std::string find_fortran_site(const std::string& scenario, const std::string& text) {
  const std::string source = read_file(REPRISE_SOURCE_DIRECTORY "/tests/bindings/fortran_program.f90");
  const std::string prefix = source.substr(0, source.find(text, source.find("'" + scenario + "')")));
  return "fortran_program.f90:" + std::to_string(1 + std::ranges::count(prefix, '\n'));
}

TEST_P(Bindings, FortranErrorsNameTheCauseAndTheLine) {
  const std::vector<std::array<std::string, 3>> cases{
      {"no_runtime", "reprise_create_partition", "there is no runtime"},
      {"argument_type", "reprise_launch", "the argument has type float32, but the call has type float64"},
      {"missing_argument", "reprise_launch", "there is no 1st argument: the launch has 0"},
      {"missing_access", "reprise_launch", "there is no 1st access"},
      {"privilege", "reprise_launch", "the privilege read in the launch, but read_write in the task"},
      {"view_type", "reprise_launch", "the field of the 1st access has type int32, but the call has type float64"},
      {"derived_type", "reprise_launch", "a derived type is not allowed"},
      {"undefined_task", "reprise_launch", "task_type is not set"},
      {"index_zero", "reprise_create_subset", "indices(2) is 0, but must be at least 1"},
      {"index_too_large", "reprise_launch", "out of range for field \"depth\" of 6 elements (counting from 0)"},
      {"destroyed_field", "reprise_launch", "a field that was destroyed"},
      {"read_length", "reprise_read_field", "has length 6, but the variable has length 2"},
      {"write_type", "reprise_write_field", "the field has type float64, but the call has type float32"},
      {"stale_future", "reprise_wait", "use reprise_copy_future"},
      {"unreduced_futures", "add_task", "reduce or gather it first"},
      {"missing_result", "reprise_launch", "without calling reprise_set_result"},
      {"failed_task", "reprise_launch", "negative depth"},
      {"stop_in_task", "reprise_launch", "task execute_stop"},
      {"call_in_task", "reprise_launch", "a task must not call the runtime"}};
  for (const auto& [scenario, call, cause] : cases) {
    SCOPED_TRACE(scenario);
    const RunResult result = run_program({fortran_program, scenario}, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
    EXPECT_THAT(result.standard_error, HasSubstr(find_fortran_site(scenario, call)));
  }
}

TEST(FortranLoopState, ResumeEntersTheLoopAtTheCheckpoint) {
  const TemporaryDirectory directory;
  const std::string run_directory = directory / "run";
  const RunResult first =
      run_reprise({"--nodes", "3", "--run-directory", run_directory}, {fortran_program, "loop", "stop"});
  ASSERT_EQ(first.exit_status, 0) << first;
  const RunResult resumed =
      run_reprise({"--nodes", "2", "--run-directory", run_directory, "--resume"}, {fortran_program, "loop"});
  ASSERT_EQ(resumed.exit_status, 0) << resumed;
  EXPECT_THAT(resumed.standard_output, HasSubstr("levels"));
  EXPECT_EQ(resumed.standard_output, run_reprise({"--sequential"}, {fortran_program, "loop"}).standard_output);
  EXPECT_THAT(resumed.standard_error, HasSubstr("iterations 11\n"));
}

TEST(FortranRecovery, StandardOutputAppearsOnce) {
  const TemporaryDirectory directory;
  setenv("REPRISE_DIRECT_PATHS", directory.get_path().c_str(), 1);
  const RunResult result = run_reprise({"--nodes", "3", "--workers", "1", "--checkpoint-interval", "0"},
                                       {fortran_program, "crash", directory / "crashed"});
  EXPECT_EQ(result.standard_output, "depth 7\ndepth 8\ndepth 9\ndepth 10\ndepth 11\ndepth 12\n") << result;
  EXPECT_EQ(result.report.at("recoveries").at(0).at("resumed_position"), 3);
}

double return_two() { return 2; }

TEST(SharedRuntime, ImportsCheckTypes) {
  SharedRuntime runtime;
  const Partition tiles = runtime.create_partition(4, 2);
  EXPECT_EQ(export_partition(tiles), export_partition(import_partition(export_partition(tiles))));
  const reprise_field field = reprise_create_field("velocity", export_partition(tiles), REPRISE_DOUBLE, 2);
  using Velocity = std::array<double, 2>;
  EXPECT_EQ(runtime.read(import_field<Velocity>(field)[tiles[0]]), std::vector<Velocity>(2));
  EXPECT_THAT([&] { import_field<double>(field); }, ThrowsMessage<Error>(HasSubstr("is 2 float64")));

  reprise_future future{};
  export_future(runtime.launch<return_two>(), &future);
  EXPECT_EQ(runtime.wait(import_future<double>(future)), 2);
  EXPECT_THAT([&] { import_future<std::int64_t>(future); }, ThrowsMessage<Error>(HasSubstr("holds 1 float64")));
}

}  // namespace
}  // namespace reprise::testing
