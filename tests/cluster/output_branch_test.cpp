// Which count of printed lines a new epoch or a new command continues.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "cli/print_record.hpp"
#include "cli/run_recorder.hpp"
#include "cluster/epoch_plan.hpp"
#include "platform/descriptor.hpp"
#include "supervision/line_stream.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::cluster {
namespace {

/// Three nodes after epoch 4 of a command that began with epoch 3, and has printed 120 lines.
class OutputBranch : public ::testing::Test {
 protected:
  OutputBranch() {
    config.nodes.resize(3);
    config.target_active_count = 3;
    for (NodeId id = 0; id < 3; ++id) {
      NodeState& state = promises[id].state;
      state.last_epoch = 4;
      state.rank = id;
      state.history.run_id = "run";
      state.history.first_epoch = 3;
      state.checkpoint = {encode_commit_record({4, {100, 100}, "manifest"}), {}};
      state.printed_line_count = 120;
      promises[id].is_resume = true;
    }
  }

  [[nodiscard]] EpochStart plan_start() const {
    return std::get<EpochStart>(plan_epoch(config, {5, "token", "run", {}, {}, {}}, promises));
  }

  AgentConfig config;
  ProbeResponses promises;
};

TEST_F(OutputBranch, IgnoresTheCountOfANodeThatHasMissedARewind) {
  NodeState& absent = promises[2].state;
  absent.last_epoch = 2;
  absent.history.first_epoch = 1;
  absent.printed_line_count = 600;
  EXPECT_EQ(plan_start().printed_line_count, 120);
}

TEST_F(OutputBranch, IgnoresTheCountOfANodeThatHasMissedTheCompletion) {
  for (const NodeId id : {0, 1}) {
    promises[id].state.history.end_epoch = 4;
    promises[id].state.printed_line_count = 0;
  }
  EXPECT_EQ(plan_start().printed_line_count, 0);
}

TEST_F(OutputBranch, PassesTheLastLinesOfAFailedRunToAnyCoordinator) {
  promises[2].state.failed_run_lines = {118, {7, 8}};
  EXPECT_EQ(plan_start().last_lines.get_end_index(), 120);
}

TEST(PrintedLines, OfAStoppedRunAreComparedOnlyIfTheCommandHasChanged) {
  PrintedLines stopped(0, {}, 1);
  stopped.add_line(0, "step 0 took 1 s\n");
  EXPECT_TRUE(PrintedLines(1, stopped.get_last_lines(false), 1).is_repeat(0, "step 0 took 2 s\n"));
  const PrintedLines changed(1, stopped.get_last_lines(false), 2);
  EXPECT_TRUE(changed.is_repeat(0, "step 0 took 1 s\n"));
  EXPECT_FALSE(changed.is_repeat(0, "result\n"));
}

TEST(PrintRecord, CountsAnInterruptedWriteOnlyIfTheFileHasItsLines) {
  const testing::TemporaryDirectory directory;
  const std::string path = directory / "job \"1\".out";
  testing::write_file(path, "first\n");
  const Descriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  const cli::PrintRecord record{1, 9, {}, cli::describe_write(file.get(), path, "second\n", 2)};
  testing::write_file(directory / "printed-lines", cli::format_print_record(record));
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").line_count, 1);
  write_all(file.get(), "second\nanother process\n");
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").line_count, 2);
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").branch, 9);
  std::filesystem::resize_file(path, 2);
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").line_count, 0);
}

TEST(PrintRecord, FindsAnInterruptedWriteInARotatedLog) {
  const testing::TemporaryDirectory directory;
  const std::string path = directory / "job.out";
  testing::write_file(path, "first\n");
  const Descriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  const cli::PrintRecord record{1, 0, {}, cli::describe_write(file.get(), path, "second\n", 2)};
  testing::write_file(directory / "printed-lines", cli::format_print_record(record));
  std::filesystem::rename(path, path + ".1");
  testing::write_file(path, "");
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").line_count, 1);
  write_all(file.get(), "second\n");
  EXPECT_EQ(cli::read_print_record(directory / "printed-lines").line_count, 2);
}

TEST(RunRecorder, IgnoresTheOutcomeOfADeposedCoordinator) {
  const testing::TemporaryDirectory directory;
  cli::RunRecorder recorder({}, {}, directory.get_path(), true);
  RunStatus status;
  status.epoch = 3;
  recorder.record(status);
  recorder.record(Outcome{2, 1, false, "deposed", {}, {}});
  recorder.record(Outcome{3, 0, false, "", {}, {}});
  EXPECT_EQ(recorder.get_outcome().value().exit_status, 0);
}

}  // namespace
}  // namespace reprise::cluster
