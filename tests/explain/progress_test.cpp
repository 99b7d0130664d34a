#include <gmock/gmock.h>

#include "cli/progress_format.hpp"
#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;

TEST(StepMeter, CountsAStepOnceItsTasksHaveFinished) {
  StepMeter meter;
  meter.skip_to_step(1000, 2000);
  EXPECT_EQ(meter.measure_progress(0, 0s).step_time, 0s);
  for (std::int64_t step = 1; step <= 500; ++step) meter.add_step(1000 + step, 2000, 10 * step);
  EXPECT_EQ(meter.measure_progress(105, 1s).step, 1010);
  EXPECT_EQ(cli::describe_progress(cli::encode_progress(meter.measure_progress(500, 11s))),
            "step 1050 of 2000, 4 steps/s, 3 min 58 s remaining");
  EXPECT_EQ(meter.measure_progress(500, 42s).step_time, 1s) << "the step is overdue";
  for (std::int64_t second = 50; second <= 200; ++second) meter.measure_progress(20 * second, second * 1s);
  EXPECT_EQ(meter.measure_progress(4020, 201s).step_time, 500ms) << "the earlier rates have left the window";
}

TEST(ProgressCommand, ShowsTheStepsOfCAndFortranPrograms) {
  const std::string directory = REPRISE_BINARY_DIRECTORY "/test-bin/";
  for (const auto& [program, step, step_count] :
       {std::tuple(Arguments{directory + "progress_in_c"}, 3, nlohmann::json(8)),
        std::tuple(Arguments{directory + "progress_in_fortran", "report"}, 50, nlohmann::json(80)),
        std::tuple(Arguments{directory + "progress_in_fortran"}, 5, nlohmann::json())}) {
    const TemporaryDirectory run_directory;
    const RunResult result = run_reprise({"--nodes", "2", "--run-directory", run_directory / "run"}, program);
    ASSERT_EQ(result.exit_status, 0) << result;
    const nlohmann::json progress = read_status(run_directory / "run").at("progress");
    EXPECT_EQ(progress.at("step"), step);
    EXPECT_EQ(progress.at("step_count"), step_count);
  }
}

TEST(ProgressCommand, WatchShowsTheRateTheLoadsTheCheckpointAndAFailure) {
  const TemporaryDirectory directory;
  const std::string run_directory = directory / "run";
  BackgroundRun run({"--nodes", "2", "--workers", "1", "--run-directory", run_directory},
                    {get_program_path("coastal"), "--steps", "100000000"});
  const nlohmann::json status = wait_for_status(run_directory, [](const nlohmann::json& current) {
    return has_checkpoint(current) && !current["progress"].is_null() &&
           !current["progress"]["remaining_seconds"].is_null() && !current["nodes"][1]["load_percent"].is_null();
  });
  const nlohmann::json& progress = status["progress"];
  EXPECT_EQ(progress["step_count"], 100000000);
  EXPECT_DOUBLE_EQ(progress["remaining_seconds"],
                   (1e8 - progress["step"].get<double>()) / progress["steps_per_second"].get<double>());
  BackgroundCommand watch({get_program_path("reprise"), "status", "--watch", "--run-directory", run_directory});
  EXPECT_TRUE(wait_until([&] { return !watch.read_standard_output().empty(); }));
  EXPECT_TRUE(wait_until([&] { return run.get_command().read_standard_error().find("steps/s") != std::string::npos; }));
  kill(status["nodes"][1]["pid"], SIGKILL);
  wait_for_status(run_directory, [&](const nlohmann::json& current) {
    return is_running(current) && current["epoch"] > status["epoch"];
  });
  kill(run.get_command().get_pid(), SIGTERM);
  EXPECT_THAT(run.wait().standard_error, ContainsRegex("reprise: step [0-9]+ of 100000000, .* steps/s, .* remaining;"));
  const CommandResult watched = watch.wait();
  EXPECT_EQ(watched.exit_status, 0) << watched;
  EXPECT_THAT(watched.standard_output, ContainsRegex("last checkpoint at task [0-9]+, [0-9a-z ]+ ago\nstep [0-9]+ of"));
  EXPECT_THAT(watched.standard_output, ContainsRegex(" running +[0-9]+ +[0-9]+%"));
  EXPECT_THAT(watched.standard_output, HasSubstr("; cause: "));
}

}  // namespace
}  // namespace reprise::testing
