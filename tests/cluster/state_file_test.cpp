#include "cluster/state_file.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace reprise::cluster {
namespace {

void save_epoch(const AgentConfig& config, std::uint64_t epoch) {
  NodeState state;
  state.promised_epoch = state.last_epoch = epoch;
  state.rank = 0;
  state.checkpoint = Checkpoint{encode_commit_record({epoch, {epoch, epoch}, "manifest"}), {}};
  StateFile(get_system_platform(), config, [] {}).save_state(state);
}

TEST(StateFile, SurvivesTheCorruptionOfOneCopy) {
  const testing::TemporaryDirectory directory;
  AgentConfig config;
  config.directory = directory / "node";
  save_epoch(config, 3);
  const Path path = directory / "node/agent-state.0";
  const std::string original = testing::read_file(path);
  for (std::size_t index = 0; index < 200; ++index) {
    std::string flipped = original;
    flipped[index] ^= 4;
    for (const std::string& damaged : {flipped, original.substr(0, index)}) {
      testing::write_file(path, damaged);
      const NodeState state = load_state(get_system_disk(), config);
      ASSERT_EQ(state.promised_epoch, 3) << "index " << index;
      ASSERT_EQ(state.checkpoint.value().get_record().epoch, 3);
    }
  }
  testing::write_file(directory / "node/agent-state.1", "garbage");
  EXPECT_EQ(load_state(get_system_disk(), config).last_epoch, 0);
}

TEST(StateFile, RemembersThatAnEarlierVersionHasHadRankZero) {
  const testing::TemporaryDirectory directory;
  AgentConfig config;
  config.directory = directory / "node";
  save_epoch(config, 3);
  NodeState state = load_state(get_system_disk(), config);
  state.rank.reset();
  state.output_epoch = 3;
  StateFile(get_system_platform(), config, [] {}).save_state(state);
  EXPECT_TRUE(load_state(get_system_disk(), config).has_untracked_outputs);
  state.rank = 0;
  state.has_untracked_outputs = false;
  StateFile(get_system_platform(), config, [] {}).save_state(state);
  EXPECT_FALSE(load_state(get_system_disk(), config).has_untracked_outputs);
}

TEST(StateFile, ADeposedCoordinatorCannotRollBackTheSharedDirectory) {
  const testing::TemporaryDirectory directory;
  AgentConfig config;
  config.shared_directory = directory / "shared";
  for (const std::uint64_t epoch : {1, 5, 2}) {
    config.directory = directory / std::to_string(epoch);
    save_epoch(config, epoch);
  }
  config.directory = directory / "empty";
  EXPECT_EQ(load_state(get_system_disk(), config).checkpoint.value().get_record().epoch, 5);
}

}  // namespace
}  // namespace reprise::cluster
