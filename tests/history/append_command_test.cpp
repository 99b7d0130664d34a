// A history under `reprise run` has the bytes of the one that the program writes alone.
#include <gmock/gmock.h>

#include "cli/port_reservation.hpp"
#include "cluster/run_observer.hpp"
#include "output/read_tree.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

const std::string program = REPRISE_BINARY_DIRECTORY "/test-bin/appending_program";

class AppendTest : public ::testing::TestWithParam<std::string> {
 protected:
  Arguments create_command(const Arguments& options, const Arguments& arguments) const {
    const Arguments command{get_program_path("reprise"),
                            "run",
                            "--workers=1",
                            "--checkpoint-interval=1000",
                            "--run-directory=" + (scratch / "run").string(),
                            "--output-location=" + GetParam()};
    return concatenate(concatenate(command, options), concatenate({"--", program}, arguments));
  }

  CommandResult run_program(const Arguments& options, const Arguments& arguments) {
    return run_command(create_command(options, arguments), default_timeout, directory.get_path());
  }

  std::string get_output(const Arguments& options, const Arguments& arguments) {
    const CommandResult result = run_program(options, arguments);
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.standard_output;
  }

  static void expect_sequential_history(const std::filesystem::path& output_directory, const Arguments& arguments) {
    const TemporaryDirectory expected;
    ASSERT_EQ(run_command(concatenate({program}, arguments), default_timeout, expected.get_path()).exit_status, 0);
    EXPECT_EQ(read_tree(output_directory), read_tree(expected / "out"));
  }

  void expect_refusal(const Arguments& options, const Arguments& arguments, const std::string& message) {
    const auto expected = read_tree(history);
    const CommandResult result = run_program(options, arguments);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    EXPECT_THAT(result.standard_error, HasSubstr("Move it aside"));
    EXPECT_EQ(read_tree(history), expected);
  }

  static bool wait_for_records(const std::filesystem::path& store, int record_count) {
    return wait_until([&] {
      return exists(store / ".zmetadata") &&
             nlohmann::json::parse(read_file(store / ".zmetadata"))["metadata"]["time/.zarray"]["shape"][0] ==
                 record_count;
    });
  }

  TemporaryDirectory directory;
  TemporaryDirectory scratch;
  std::filesystem::path history = directory / "out/history.zarr";
  std::string crash = "crash=" + (scratch / "crashed").string();
  std::string gate = "gate=" + (scratch / "gate").string();
};

TEST_P(AppendTest, RecoveryAndExtensionNeitherRepeatNorLoseARecord) {
  get_output({"--nodes=3"}, {"21", crash, "jump=1", "clear=1"});
  EXPECT_TRUE(exists(scratch / "crashed"));
  expect_sequential_history(directory / "out", {"21"});
  // The record of step 21 follows the checkpoint that the longer run continues from.
  get_output({"--nodes=2", "--resume"}, {"28", crash, "jump=1", "clear=1"});
  expect_sequential_history(directory / "out", {"28"});
}

TEST_P(AppendTest, TheProgramSeesNoRecordOfAFailedEpoch) {
  EXPECT_EQ(get_output({"--nodes=2"}, {"20", crash, "count=1"}), "1\n2\n3\n4\n5\n");
  EXPECT_EQ(get_output({"--resume"}, {"21", crash, "count=1"}), "5\n6\n");
  // The record of step 21 is in the store when the program counts that of step 20.
  EXPECT_EQ(get_output({"--resume"}, {"22", crash, "count=1"}), "5\n6\n");
  expect_sequential_history(directory / "out", {"22"});
}

TEST_P(AppendTest, AShorterOrChangedResumeLeavesTheRecordsOfAFinishedRun) {
  get_output({"--nodes=2"}, {"20", "count=1"});
  expect_refusal({"--resume"}, {"19", "count=1"}, "other records from time 200 on");
  expect_refusal({"--resume"}, {"20", "count=1", "rate=2"}, "other records from time 80 on");
  get_output({"--resume"}, {"8", "count=1"});
  expect_sequential_history(directory / "out", {"20"});
}

TEST_P(AppendTest, AKilledRunIsResumedWithFewerSteps) {
  auto command = std::make_unique<BackgroundCommand>(create_command({"--nodes=2"}, {"30", gate}), directory.get_path());
  ASSERT_TRUE(wait_for_records(history, 4));
  command.reset();
  get_output({"--nodes=3", "--resume"}, {"12"});
  expect_sequential_history(directory / "out", {"12"});
}

TEST_P(AppendTest, ABranchAndANewRunLeaveTheRecordsOfAnotherAlone) {
  get_output({"--nodes=2"}, {"12"});
  expect_refusal({"--resume-from=early"}, {"12", "rate=2"}, "records of another branch up to time 120");
  get_output({"--resume-from=final"}, {"12"});
  expect_sequential_history(directory / "out", {"12"});

  std::filesystem::rename(history, directory / "first.zarr");
  get_output({"--resume-from=early"}, {"12", "rate=2"});
  EXPECT_TRUE(exists(history / "depth/1"));
  EXPECT_TRUE(wait_for_records(history, 2));
  expect_refusal({"--overwrite"}, {"12"}, "which another run or branch has written");
}

TEST_P(AppendTest, AnOlderCopyOfTheHistoryIsRefused) {
  get_output({"--nodes=2"}, {"4"});
  std::filesystem::rename(history, directory / "older.zarr");
  get_output({"--nodes=2", "--overwrite"}, {"11"});
  std::filesystem::remove_all(history);
  std::filesystem::rename(directory / "older.zarr", history);
  expect_refusal({"--resume"}, {"16"}, "lacks the checkpoint's record");
}

INSTANTIATE_TEST_SUITE_P(Locations, AppendTest, ::testing::Values("shared", "coordinator"),
                         [](const auto& info) { return info.param; });

class AppendOnSeparateDisksTest : public AppendTest {
 protected:
  AppendOnSeparateDisksTest() {
    run_command({"sh", "-c", "mkdir 0 1 2; umask 077; echo a secret for one test > secret"}, default_timeout,
                directory.get_path());
  }

  void start_machines(const Arguments& command, const Arguments& arguments) {
    // The gate steers the run, and is none of its inputs.
    const Arguments launcher{"env", "REPRISE_DIRECT_PATHS=" + (scratch / "gate").string(), get_program_path("reprise")};
    const std::string prefix = get_private_loopback_prefix();
    const std::string hosts_option = "--hosts=" + prefix + "1," + prefix + "2," + prefix + "3";
    for (int index = 0; index < 3; ++index) {
      const Arguments options{hosts_option, "--port=" + std::to_string(port), "--index=" + std::to_string(index),
                              "--secret-file=../secret", "--run-directory=run"};
      machines[index] = std::make_unique<BackgroundCommand>(
          concatenate(concatenate(concatenate(launcher, command), options), arguments),
          directory / std::to_string(index));
    }
  }

  void run_to_gate() {
    start_machines({"node", "--workers=1", "--checkpoint-interval=1000", "--output-location=" + GetParam()},
                   {"--", program, "24", gate, "jump=1"});
    ASSERT_TRUE(wait_for_records(directory / "0/out/history.zarr", 4));
  }

  void expect_success() {
    for (const auto& [index, command] : std::exchange(machines, {})) {
      const CommandResult result = command->wait();
      EXPECT_EQ(result.exit_status, 0) << result;
    }
  }

  std::vector<Descriptor> reservations;
  std::uint16_t port = cli::reserve_ports(reservations);
  std::map<int, std::unique_ptr<BackgroundCommand>> machines;
};

TEST_P(AppendOnSeparateDisksTest, ANewCoordinatorRestoresTheHistoryFromItsCopies) {
  run_to_gate();
  machines.erase(0);
  write_file(scratch / "gate", "");
  expect_success();
  expect_sequential_history(directory / (exists(directory / "1/out/history.zarr") ? "1/out" : "2/out"), {"24"});
}

TEST_P(AppendOnSeparateDisksTest, CollectRestoresTheRecordsBeforeTheCheckpoint) {
  run_to_gate();
  machines.clear();
  start_machines({"collect", "--destination=1"}, {});
  expect_success();
  expect_sequential_history(directory / "1/out", {"8"});
}

INSTANTIATE_TEST_SUITE_P(Locations, AppendOnSeparateDisksTest, ::testing::Values("coordinator", "local"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace reprise::testing
