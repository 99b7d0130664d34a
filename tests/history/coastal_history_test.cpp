// `coastal --history --wind-field` under `reprise node`, with a working directory and a run directory for each machine.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cli/port_reservation.hpp"
#include "cluster/run_observer.hpp"
#include "output/read_tree.hpp"

namespace reprise::testing {
namespace {

constexpr const char* wind_description = R"(netcdf wind {
dimensions: time = 4; y = 2; x = 3;
variables:
  double time(time); time:units = "hours since 2024-03-01";
  double y(y); y:units = "km";
  double x(x); x:units = "km";
  float u10(time, y, x); u10:units = "m s-1";
  float v10(time, y, x); v10:units = "m s-1";
data:
  time = 0, 100000, 200000, 300000; y = -1, 33; x = -1, 12, 33;
  u10 = 4, 9, 2, -3, 5, 8,  900, 0, 0, 0, 900, 0,  0, 0, 0, 0, 0, 0,  0, 0, 0, 0, 0, 0;
  v10 = 3, -6, 1, 7, 0, 2,  0, 0, 900, 900, 0, 0,  0, 0, 0, 0, 0, 0,  0, 0, 0, 0, 0, 0;
})";

/// Each step has at least this many tasks: six on each tile.
constexpr std::uint64_t min_tasks_per_step = 24;
constexpr std::uint64_t record_interval = 50;

class CoastalHistoryTest : public ::testing::Test {
 protected:
  void SetUp() override {
    write_file(directory / "wind.cdl", wind_description);
    const char* script =
        "for d in 0 1 2 3 sequential; do mkdir $d; ncgen -o $d/wind.nc wind.cdl; done; umask 077; echo a secret for "
        "one "
        "test > secret";
    const CommandResult result = run_command({"sh", "-ec", script}, default_timeout, directory.get_path());
    ASSERT_EQ(result.exit_status, 0) << result;
  }

  static Arguments create_model_command(std::uint64_t step_count) {
    return {get_program_path("coastal"),
            "--tiles=4",
            "--wind-field=wind.nc",
            "--history=history.zarr",
            fmt::format("--snapshot-interval={}", record_interval),
            fmt::format("--steps={}", step_count)};
  }

  void start_machines(const std::vector<int>& numbers, const Arguments& options, std::uint64_t step_count) {
    std::string hosts;
    for (const int number : numbers)
      hosts += fmt::format("{}{}{}", hosts.empty() ? "" : ",", get_private_loopback_prefix(), number + 1);
    for (std::size_t index = 0; index < numbers.size(); ++index) {
      const Arguments launcher{get_program_path("reprise"),
                               "node",
                               "--workers=1",
                               "--option=may_spin=false",
                               "--output-location=coordinator",
                               "--secret-file=../secret",
                               "--run-directory=run",
                               "--hosts=" + hosts,
                               fmt::format("--port={}", port),
                               fmt::format("--index={}", index)};
      machines[numbers[index]] = std::make_unique<BackgroundCommand>(
          concatenate(concatenate(launcher, options), concatenate({"--"}, create_model_command(step_count))),
          directory / std::to_string(numbers[index]));
    }
  }

  /// Waits for a checkpoint of `min_epoch` or later with at least two more records. Returns its position.
  std::uint64_t wait_for_checkpoint(int min_epoch, std::uint64_t previous_position) {
    const auto is_reached = [&](const nlohmann::json& status) {
      return has_checkpoint(status) && status.at("epoch") >= min_epoch &&
             status.at("last_acknowledged_position") > previous_position + 4 * record_interval * min_tasks_per_step;
    };
    return wait_for_status(directory / "3/run", is_reached).at("last_acknowledged_position");
  }

  TemporaryDirectory directory;
  std::vector<Descriptor> reservations;
  std::uint16_t port = cli::reserve_ports(reservations);
  std::map<int, std::unique_ptr<BackgroundCommand>> machines;
};

TEST_F(CoastalHistoryTest, EqualsTheSequentialOneAfterALostCoordinatorAndAResumeOnFewerMachines) {
  start_machines({0, 1, 2, 3}, {"--checkpoint-interval=0.2"}, 100'000'000);
  const std::uint64_t first_position = wait_for_checkpoint(1, 0);
  machines.erase(0);
  wait_for_checkpoint(2, first_position);
  machines.clear();

  // A checkpoint that only the other machines know is later by much less than this margin.
  const std::uint64_t position = read_status(directory / "3/run").at("last_acknowledged_position");
  const std::uint64_t step_count = position / min_tasks_per_step + 2 * record_interval;
  start_machines({2, 3}, {"--resume"}, step_count);
  std::string output;
  for (const auto& [number, machine] : machines) {
    const CommandResult result = machine->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    output += result.standard_output;
  }
  EXPECT_THAT(output, ::testing::Not(::testing::HasSubstr("built-in lagoon"))) << "the run has started again";

  const CommandResult expected =
      run_command(create_model_command(step_count), default_timeout, directory / "sequential");
  ASSERT_EQ(expected.exit_status, 0) << expected;
  const std::string& summary = expected.standard_output;
  EXPECT_THAT(output, ::testing::HasSubstr(summary.substr(summary.find("{\"checksum\""), 30)));
  const auto expected_files = read_tree(directory / "sequential/history.zarr");
  const auto is_complete = [&](const char* path) {
    return exists(directory / path) && read_tree(directory / path) == expected_files;
  };
  EXPECT_TRUE(is_complete("2/history.zarr") || is_complete("3/history.zarr"));
}

}  // namespace
}  // namespace reprise::testing
