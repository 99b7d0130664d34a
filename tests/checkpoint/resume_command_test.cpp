// `reprise run --resume` with the real programs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <map>

#include "cluster/state_file.hpp"
#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

Arguments concatenate(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::map<std::string, std::string> read_files(const fs::path& directory) {
  std::map<std::string, std::string> files;
  for (const auto& entry : fs::directory_iterator(directory)) files[entry.path().filename()] = read_file(entry.path());
  return files;
}

void expect_success(const Arguments& options, const Arguments& program) {
  const RunResult result = run_reprise(options, program);
  EXPECT_EQ(result.exit_status, 0) << result;
}

class ResumeCommandTest : public ::testing::Test {
 protected:
  Arguments get_options(int node_count, const Arguments& extra_options = {}) {
    return concatenate({"--nodes", std::to_string(node_count), "--workers", "1", "--run-directory", directory / "run"},
                       extra_options);
  }

  /// Requests a checkpoint every 20 steps.
  static Arguments get_dunmere(int step_count, const Arguments& extra_arguments = {}) {
    return concatenate({get_program_path("reprise-bench"), "dunmere", "--tiles", "12", "--task-us", "0:0", "--steps",
                        std::to_string(step_count), "--checkpoint-every", "20"},
                       extra_arguments);
  }

  Arguments get_coastal(int step_count, const std::string& output_name, const Arguments& extra_arguments = {}) {
    return concatenate({get_program_path("coastal"), "--steps", std::to_string(step_count), "--snapshot-interval", "50",
                        "--output-directory", directory / output_name},
                       extra_arguments);
  }

  std::uint64_t get_acknowledged_position() {
    const auto status =
        run_command({get_program_path("reprise"), "status", "--run-directory", directory / "run", "--json"});
    return nlohmann::json::parse(status.standard_output).at("last_acknowledged_position");
  }

  void expect_identical_resume(const Arguments& options, const Arguments& program, const Arguments& reference_program,
                               std::uint64_t position, std::uint64_t fallback_position = 0) {
    ASSERT_GT(position, 0);
    const RunResult result = run_reprise(concatenate(options, {"--resume"}), program);
    EXPECT_EQ(result.parse_summary().at("checksum"),
              run_reprise({"--sequential"}, reference_program).parse_summary().at("checksum"));
    EXPECT_THAT(result.report.at("recoveries").at(0).at("resumed_position").get<std::uint64_t>(),
                ::testing::AnyOf(position, fallback_position != 0 ? fallback_position : position));
  }

  /// A longer run does not match the final checkpoint, so it continues from the one before that. An automatic one
  /// after the last task may lie among the final reads, and then does not match either.
  void expect_identical_resume(const Arguments& options, const Arguments& program) {
    cluster::AgentConfig config;
    config.directory = directory / "run/node-0";
    const CommitRecord record = cluster::load_state(get_system_disk(), config).checkpoint.value().get_record();
    EXPECT_EQ(record.id.kind, CheckpointKind::final);
    const CheckpointId& previous = record.retained.at(0);
    const bool may_follow_reads = record.retained.size() > 1 && previous.kind == CheckpointKind::automatic &&
                                  previous.task_count == record.id.task_count;
    expect_identical_resume(options, program, program, previous.task_count,
                            may_follow_reads ? record.retained.at(1).task_count : 0);
  }

  void expect_refused_resume(const Arguments& program) {
    const RunResult result = run_reprise(get_options(3, {"--resume"}), program);
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_error, HasSubstr("the program or its input has changed")) << result;
  }

  /// Stops coastal after its second snapshot, and returns a step count beyond its checkpoint.
  int start_and_stop_coastal() {
    BackgroundRun run(get_options(4), get_coastal(1'000'000, "output"));
    EXPECT_TRUE(wait_until([&] { return fs::exists(directory / "output/snapshot_0000100.nc"); }));
    kill(run.get_command().get_pid(), SIGTERM);
    EXPECT_FALSE(run.wait().is_timed_out);
    return 50 * static_cast<int>(read_files(directory / "output").size() + 2);
  }

  fs::path get_store(int node) { return directory / "run" / ("node-" + std::to_string(node)) / "checkpoints"; }

  TemporaryDirectory directory;
};

TEST_F(ResumeCommandTest, LongerRunsResumeOnOtherNodeCounts) {
  expect_success(get_options(6), get_dunmere(50));
  expect_identical_resume(get_options(2), get_dunmere(90));
  expect_identical_resume(get_options(5), get_dunmere(130));
  expect_identical_resume(get_options(1), get_dunmere(150));
}

// The fixture was written by `reprise run --nodes 1 -- compatibility_program 4`. If this test fails, existing
// checkpoints have become unreadable: never regenerate it. docs/checkpoint-format.md lists what must stay the same.
TEST_F(ResumeCommandTest, RunDirectoryOfVersion1Resumes) {
  fs::copy(REPRISE_SOURCE_DIRECTORY "/tests/checkpoint/run-version-1", directory / "run", fs::copy_options::recursive);
  const Arguments program{REPRISE_BINARY_DIRECTORY "/test-bin/compatibility_program", "7"};
  const RunResult result = run_reprise(get_options(3, {"--resume"}), program);
  EXPECT_EQ(result.parse_summary(), run_reprise({"--sequential"}, program).parse_summary());
  EXPECT_EQ(result.report.at("recoveries").at(0).at("resumed_position"), 67);
}

TEST_F(ResumeCommandTest, LargeCheckpointsAddLittleMemory) {
  constexpr std::uint64_t max_added_bytes = 16'000'000;
  // Under an uneven load, a migration would move up to 64 MB to one node, in the reference run too.
  const Arguments placement{"--placement", "static"};
  // Each node has 64 MB of fields, in 20 large tiles or in 8,000 small ones.
  for (const auto& [tile_count, cell_count] : {std::pair("2", "400000"), std::pair("800", "1000")}) {
    SCOPED_TRACE(tile_count);
    fs::remove_all(directory / "run");
    const Arguments program{get_program_path("reprise-bench"),
                            "dunmere",
                            "--task-us",
                            "0:0",
                            "--steps",
                            "6",
                            "--tiles",
                            tile_count,
                            "--cells",
                            cell_count};
    const RunResult reference = run_reprise(concatenate({"--nodes", "2", "--workers", "1"}, placement), program);
    const std::uint64_t reference_bytes = reference.report.at("peak_rss_bytes");
    std::uint64_t moved_bytes = 0;
    for (const Arguments& options : {get_options(2), get_options(2, {"--resume"})}) {
      const RunResult result =
          run_reprise(concatenate(options, placement), concatenate(program, {"--checkpoint-every", "4"}));
      EXPECT_EQ(result.parse_summary().at("checksum"), reference.parse_summary().at("checksum"));
      EXPECT_GT(get_acknowledged_position(), 0);
      EXPECT_LT(result.report.at("peak_rss_bytes"), reference_bytes + max_added_bytes);
    }
    // With the default placement, a node may also need the bytes that have moved to it, and their frames.
    fs::remove_all(directory / "run");
    for (const Arguments& options : {get_options(2), get_options(2, {"--resume"})}) {
      const RunResult result = run_reprise(options, concatenate(program, {"--checkpoint-every", "4"}));
      EXPECT_EQ(result.parse_summary().at("checksum"), reference.parse_summary().at("checksum"));
      moved_bytes += result.report.at("migrations").at("bytes").get<std::uint64_t>();
      EXPECT_LT(result.report.at("peak_rss_bytes"), reference_bytes + max_added_bytes + 2 * moved_bytes);
    }
  }
}

TEST_F(ResumeCommandTest, LoopStateAndBlockingWaitsResume) {
  const Arguments arguments{"--loop-state", "--solver", "implicit"};
  expect_success(get_options(3), get_dunmere(50, arguments));
  expect_identical_resume(get_options(4), get_dunmere(90, arguments));
}

TEST_F(ResumeCommandTest, ChangedOrShorterProgramIsRefusedAndTheCheckpointSurvives) {
  expect_success(get_options(3), get_dunmere(50));
  expect_refused_resume(get_dunmere(90, {"--seed", "2"}));
  expect_refused_resume(get_dunmere(90, {"--solver", "implicit"}));
  expect_refused_resume(get_dunmere(30));
  expect_identical_resume(get_options(3), get_dunmere(90));
}

TEST_F(ResumeCommandTest, ResumesWithPermutedAndDamagedStorage) {
  expect_success(get_options(5), get_dunmere(50));
  fs::remove_all(get_store(1));
  for (const auto& entry : fs::directory_iterator(get_store(2))) fs::resize_file(entry, entry.file_size() / 2);
  fs::rename(get_store(0), get_store(1));
  fs::rename(get_store(4), get_store(0));
  expect_identical_resume(get_options(5), get_dunmere(90));
}

TEST_F(ResumeCommandTest, ResumesFromASharedDirectory) {
  const Arguments shared_options{"--checkpoint-directory", directory / "shared"};
  expect_success(get_options(4, shared_options), get_dunmere(50));
  EXPECT_FALSE(fs::exists(get_store(0)));
  expect_identical_resume(get_options(2, shared_options), get_dunmere(90));
}

TEST_F(ResumeCommandTest, CoastalRecreatesNoArchivedOutputFileAfterLosingTwoNodes) {
  const int step_count = start_and_stop_coastal();
  fs::rename(directory / "output", directory / "archive");
  for (const int node : {0, 1}) fs::remove_all(get_store(node).parent_path());
  expect_identical_resume(get_options(4), get_coastal(step_count, "output"), get_coastal(step_count, "expected"),
                          get_acknowledged_position());
  auto files = read_files(directory / "output");
  EXPECT_FALSE(fs::exists(directory / "output/snapshot_0000100.nc"));
  files.merge(read_files(directory / "archive"));
  EXPECT_TRUE(files == read_files(directory / "expected"));
}

TEST_F(ResumeCommandTest, CoastalWithChangedInputIsRefusedAndKeepsItsOutputFiles) {
  const int step_count = start_and_stop_coastal();
  const auto files = read_files(directory / "output");
  expect_refused_resume(get_coastal(step_count, "output", {"--tide-amplitude", "0.6"}));
  expect_refused_resume(get_coastal(step_count, "output", {"--friction", "0.003"}));
  EXPECT_TRUE(read_files(directory / "output") == files);
}

}  // namespace
}  // namespace reprise::testing
