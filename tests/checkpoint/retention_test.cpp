#include "checkpoint/retention.hpp"

#include <gmock/gmock.h>

#include <algorithm>

namespace reprise::storage {
namespace {

using ::testing::ElementsAre;
using enum CheckpointKind;

class RetentionTest : public ::testing::Test {
 protected:
  static StorageClientOptions create_options() {
    StorageClientOptions options;
    options.has_final_checkpoint = true;
    return options;
  }

  /// Commits a checkpoint with one pack, and returns the task counts of those that it retains.
  std::vector<std::uint64_t> commit_checkpoint(std::uint64_t task_count, CheckpointKind kind) {
    CommitRecord record{1, CheckpointId{++position, task_count, kind}, "[[],[]]"};
    Manifest manifest;
    manifest.packs.emplace_back().id.sequence = position;
    record.retained = retention.add_retained_checkpoints(record.id, manifest);
    retention.add_checkpoint(record, manifest);
    EXPECT_EQ(manifest.packs.size(), 1 + record.retained.size());
    std::vector<std::uint64_t> task_counts(record.retained.size());
    std::ranges::transform(record.retained, task_counts.begin(), &CheckpointId::task_count);
    return task_counts;
  }

  Retention retention{create_options()};
  std::uint64_t position = 0;
};

TEST_F(RetentionTest, CheckpointsAmongTheLastReadsAndOutputsKeepOneFromTheLoop) {
  for (const std::uint64_t task_count : {1000, 2000}) commit_checkpoint(task_count, automatic);
  EXPECT_THAT(commit_checkpoint(3000, automatic), ElementsAre(2000));
  for (int count = 0; count < 3; ++count) EXPECT_THAT(commit_checkpoint(4000, automatic), ElementsAre(3000));
  EXPECT_THAT(commit_checkpoint(4010, final), ElementsAre(4000, 3000));
}

TEST_F(RetentionTest, RequestedCheckpointStaysUntilTheRunIsWellPastIt) {
  commit_checkpoint(3000, automatic);
  EXPECT_THAT(commit_checkpoint(4000, requested), ElementsAre());
  for (const std::uint64_t task_count : {4001, 4002}) commit_checkpoint(task_count, automatic);
  EXPECT_THAT(commit_checkpoint(4003, automatic), ElementsAre(4002, 4000));
  EXPECT_THAT(commit_checkpoint(104000, automatic), ElementsAre(4003, 4000));
  EXPECT_THAT(commit_checkpoint(104001, automatic), ElementsAre(104000));
}

}  // namespace
}  // namespace reprise::storage
