#include <gmock/gmock.h>

#include <iterator>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

Arguments split_words(const std::string& text) {
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

Arguments create_command(const std::string& workload) {
  Arguments command = split_words(workload);
  command.insert(command.begin(), get_program_path("reprise-bench"));
  return command;
}

nlohmann::json run_workload(const std::string& launcher_options, const std::string& workload) {
  return run_reprise(split_words(launcher_options), create_command(workload)).parse_summary();
}

struct Workload {
  std::string name;
  std::string arguments;
  double minimum_replayed_fraction = 0.5;
  bool has_index_form = true;
};
void PrintTo(const Workload& workload, std::ostream* stream) { *stream << workload.name; }

class WorkloadTest : public ::testing::TestWithParam<Workload> {};

TEST_P(WorkloadTest, EqualsSequentialExecution) {
  const Workload& workload = GetParam();
  const nlohmann::json expected = run_workload("--sequential", workload.arguments)["checksum"];
  EXPECT_NE(run_workload("--sequential", workload.arguments + " --seed 2")["checksum"], expected);

  const nlohmann::json summary = run_workload("--nodes 3 --workers 1", workload.arguments);
  EXPECT_EQ(summary["checksum"], expected);
  EXPECT_GE(summary["replayed_fraction"], workload.minimum_replayed_fraction);
  EXPECT_GT(summary["steps_per_second"], 0);
  EXPECT_LE(summary["step_ms"]["p50"], summary["step_ms"]["max"]);

  const std::string form = workload.has_index_form ? " --launch index" : "";
  EXPECT_EQ(run_workload("--nodes 2 --workers 2", workload.arguments + form + " --loop-state")["checksum"], expected);
}

INSTANTIATE_TEST_SUITE_P(
    Benchmarks, WorkloadTest,
    ::testing::Values(
        Workload{"stencil", "stencil --tiles 40 --phases 5 --steps 30"},
        Workload{"stencil_one_tile", "stencil --tiles 1 --steps 30"},
        Workload{"intervals", "intervals --tiles 40 --phases 4 --steps 160"},
        Workload{"rotation", "rotation --tiles 40 --phases 4 --steps 60"},
        Workload{"wetting", "wetting --tiles 200 --phases 8 --steps 40"},
        Workload{"changed_call", "changed-call --tiles 40 --phases 6 --steps 50 --change-every 9"},
        Workload{"hot_tiles", "hot-tiles --tiles 60 --phases 4 --steps 30"},
        Workload{"period", "period --tiles 40 --period 700 --steps 20", 0.5, false},
        Workload{"period_one", "period --tiles 40 --period 1 --steps 20", 0.5, false},
        Workload{"random", "random --tiles 40 --steps 10", 0, false},
        Workload{"temporaries", "temporaries --tiles 40 --phases 6 --steps 30"},
        Workload{"convergence", "convergence --tiles 40 --steps 20"},
        Workload{"shape",
                 "shape --tiles 4 --blocks 60 --interleaved --shared-input --temporary --transients 2 --future-lag 2"},
        Workload{"shape_loops", "shape --tiles 4 --reduce --variants 3 --max-repeats 20"},
        Workload{"pattern", "pattern --dependences random --tiles 24 --phases 5 --steps 60"},
        Workload{"halo", "halo --tiles 3 --cells 20000 --phases 7 --steps 60"},
        Workload{"allreduce", "allreduce --tiles 5 --phases 3 --steps 30"},
        Workload{"scatter", "scatter --tiles 40 --phases 4 --steps 30"},
        Workload{"dunmere", "dunmere --tiles 19 --cells 40 --steps 60 --dump-every 25 --task-us 0:0"},
        Workload{"dunmere_storm", "dunmere --tiles 60 --cells 40 --steps 200 --storm --task-us 0:0"},
        Workload{"dunmere_implicit", "dunmere --tiles 19 --steps 40 --solver implicit --task-us 0:0"}),
    ::testing::PrintToStringParamName());

class BaselineTest : public ::testing::TestWithParam<const char*> {};

TEST_P(BaselineTest, EqualsSequentialExecution) {
  const std::string solver = GetParam();
  // The cases cover the writer tasks, a tree of several levels, nodes without tiles, and runs shorter than the lags.
  for (const auto& [nodes, arguments] : {std::pair{"--nodes 3", "--tiles 23 --cells 40 --steps 1003"},
                                         std::pair{"--nodes 8", "--tiles 30 --steps 25 --dump-every 3"},
                                         std::pair{"--nodes 4", "--tiles 3 --cells 1 --steps 2 --dump-every 1"}}) {
    const std::string workload = "dunmere --task-us 0:0 --solver " + solver + " " + arguments;
    const nlohmann::json expected = run_workload("--sequential", workload)["checksum"];
    for (const char* baseline : {" --fanout 2 --baseline per-library", " --fanout 2 --baseline hand-tuned"}) {
      EXPECT_EQ(run_workload(nodes, workload + baseline)["checksum"], expected) << nodes << arguments << baseline;
    }
  }
}

TEST_P(BaselineTest, EqualsSequentialExecutionInAStormUnderEveryPlacement) {
  const std::string workload =
      "dunmere --storm --storm-subcycles 3 --tiles 110 --cells 40 --steps 30 --dump-every 7 --task-us 0.1:0.3 "
      "--solver " +
      std::string(GetParam());
  const nlohmann::json expected = run_workload("--sequential", workload)["checksum"];
  for (const char* baseline : {" --baseline per-library", " --baseline hand-tuned"}) {
    for (const char* placement : {"blocks", "cyclic", "weighted"}) {
      EXPECT_EQ(run_workload("--nodes 5", workload + baseline + " --static-placement " + placement)["checksum"],
                expected)
          << baseline << ' ' << placement;
    }
    Arguments command =
        split_words("mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader -n 3");
    command.push_back(get_program_path("reprise-bench-mpi"));
    std::ranges::copy(split_words(workload + baseline + " --static-placement weighted"), std::back_inserter(command));
    const CommandResult result = run_command(command);
    ASSERT_EQ(result.exit_status, 0) << result.standard_error;
    EXPECT_EQ(nlohmann::json::parse(result.standard_output)["checksum"], expected) << baseline << " on MPI";
  }
}

INSTANTIATE_TEST_SUITE_P(Benchmarks, BaselineTest, ::testing::Values("explicit", "implicit"));

TEST(Dunmere, Issues37TasksPerTileAndReportsItsBounds) {
  const nlohmann::json summary =
      run_workload("--nodes 2 --workers 1", "dunmere --tiles 4 --steps 20 --task-us 10:10 --latency-us 1000");
  EXPECT_EQ(summary["tasks_per_step"], 4 * 37);
  EXPECT_NEAR(summary["ideal_steps_per_second"], 2e6 / (4 * 37 * 10), 1e-6);
  EXPECT_NEAR(summary["busiest_node_ms"], 2 * 37 * 0.01, 1e-9);
  // 4 halo rounds; the 3 mesh tasks, which overlap the first flux; and the other 11 solver tasks.
  EXPECT_NEAR(summary["critical_path_ms"], 4 + 14 * 0.01, 1e-6);
}

TEST(Dunmere, AStormSkipsDryTilesAndRepeatsTheSolverOnHotOnes) {
  // 40 of 100 tiles are wet in the first step and 70 in the second. 2 are hot in each.
  const double expected_task_count = 100 * 4 + 55 * 33 + 2 * 7 * 12;
  const nlohmann::json summary =
      run_workload("--sequential", "dunmere --storm --storm-subcycles 8 --tiles 100 --steps 2 --task-us 1:1");
  EXPECT_EQ(summary["tasks_per_step"], expected_task_count + 0.5);  // The first step loads the forcing.
  EXPECT_NEAR(summary["ideal_steps_per_second"], 1e6 / expected_task_count, 1e-6);
}

TEST(Dunmere, ResumesWithAndWithoutLoopState) {
  const std::string workload = "dunmere --tiles 6 --cells 32 --task-us 0:0 --solver implicit --checkpoint-every 25 ";
  const nlohmann::json expected = run_workload("--sequential", workload + "--steps 45")["checksum"];
  for (const char* option : {"", " --loop-state"}) {
    const TemporaryDirectory directory;
    Arguments options{"--nodes", "2", "--run-directory", directory / "run"};
    ASSERT_EQ(run_reprise(options, create_command(workload + "--steps 30" + option)).exit_status, 0);
    options.emplace_back("--resume");
    const RunResult result = run_reprise(options, create_command(workload + "--steps 45" + option));
    EXPECT_EQ(result.parse_summary()["checksum"], expected) << option;
    EXPECT_GE(result.report["recoveries"][0]["resumed_position"], 25 * 6 * 34) << option;
  }
}

TEST(CommandLine, RefusesInvalidValues) {
  for (const auto& [workload, message] :
       {std::pair{"stencil --task-us 5:1", "MIN <= MAX"}, std::pair{"stencil --task-us 5", "got '5'"},
        std::pair{"stencil --tiles 0", "--tiles"}, std::pair{"stencil --steps -1", "--steps"},
        std::pair{"dunmere --solver direct", "--solver"}, std::pair{"random --launch index", "--launch"}}) {
    const CommandResult result = run_command(create_command(workload));
    EXPECT_NE(result.exit_status, 0) << workload;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

class MpiMessageTest : public ::testing::TestWithParam<std::string> {};

TEST_P(MpiMessageTest, EqualsSequentialExecution) {
  const std::string workload = GetParam() + " --phases 5 --steps 3";
  const CommandResult result =
      run_command(split_words("mpirun --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 "
                              "--mca pml ob1 --mca btl self,vader -n 3 " +
                              get_program_path("reprise-bench-mpi") + ' ' + workload));
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(parse_last_line(result.standard_output)["checksum"], run_workload("--sequential", workload)["checksum"]);
}

INSTANTIATE_TEST_SUITE_P(Benchmarks, MpiMessageTest,
                         ::testing::Values("halo --tiles 3", "allreduce --tiles 3",
                                           "pattern --tiles 3 --dependences ring",
                                           "pattern --tiles 18 --dependences nearest --exchange separate",
                                           "pattern --tiles 18 --dependences spread",
                                           "pattern --tiles 18 --dependences butterfly",
                                           "pattern --tiles 18 --dependences random --exchange separate",
                                           "pattern --tiles 18 --dependences all-to-all --exchange allgather"));

}  // namespace
}  // namespace reprise::testing
