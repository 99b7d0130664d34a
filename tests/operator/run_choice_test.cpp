#include "cluster/run_choice.hpp"

#include <gmock/gmock.h>

#include "cluster/epoch_plan.hpp"

namespace reprise::cluster {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// The state after a checkpoint in `epoch`, which the last of `commands` has run.
NodeState create_state(const std::string& run_id, std::uint32_t node_count, std::uint64_t epoch, RunCommands commands) {
  NodeState state;
  state.promised_epoch = state.last_epoch = epoch;
  state.history.run_id = run_id;
  state.history.node_count = node_count;
  state.history.commands = commands;
  CommitRecord record;
  record.epoch = epoch;
  record.manifest_location = run_id;
  state.checkpoint.emplace().record = encode_commit_record(record);
  state.checkpoint->lineage = {epoch, std::move(commands)};
  return state;
}

class RunChoiceTest : public ::testing::Test {
 protected:
  void set_states(NodeId begin, NodeId end, const NodeState& state) {
    config.target_active_count = std::max(config.target_active_count, end);
    config.nodes.resize(config.target_active_count);
    for (NodeId id = begin; id < end; ++id) {
      responses[id].state = state;
      responses[id].is_resume = true;
    }
  }

  [[nodiscard]] RunChoice choose() const { return choose_run(config, responses); }
  [[nodiscard]] EpochState plan_state(std::optional<Checkpoint> stored_checkpoint = std::nullopt) const {
    const EpochProposal proposal{20, "token", choose().get_run_id(), {}, std::move(stored_checkpoint)};
    return std::get<EpochStart>(plan_epoch(config, proposal, responses)).state;
  }

  AgentConfig config;
  ProbeResponses responses;
  const NodeState old_run = create_state("old", 5, 9, {{1, "a"}});
  NodeState new_run = create_state("new", 5, 2, {{1, "b"}});
};

TEST_F(RunChoiceTest, AnyOneDiskOfAnotherRunIsIgnored) {
  for (const bool is_released_format : {false, true}) {
    for (NodeId old_node = 0; old_node < 5; ++old_node) {
      set_states(0, 5, is_released_format ? create_state("new", 0, 2, {}) : new_run);
      set_states(old_node, old_node + 1, is_released_format ? create_state("old", 0, 9, {}) : old_run);
      // That release leaves the same states if it overwrites a larger run with one node.
      if (is_released_format && old_node == 0) {
        EXPECT_THAT(choose().conflict, HasSubstr("the node directories hold both"));
        continue;
      }
      EXPECT_EQ(plan_state().checkpoint.value().get_record().manifest_location, "new") << old_node;
    }
  }
}

TEST_F(RunChoiceTest, TheDiskOfARunOfOneNodeDoesNotOutvoteALargerRun) {
  for (const std::uint32_t node_count : {2, 3, 4}) {
    set_states(0, node_count, create_state("new", node_count, 2, {{1, "b"}}));
    set_states(0, 1, create_state("trial", 1, 9, {{1, "a"}}));
    EXPECT_EQ(choose().get_run_id(), "new") << node_count;
  }
}

TEST_F(RunChoiceTest, TwoDisksOfTheOverwrittenRunCountAsLost) {
  NodeState state = create_state("new", 4, 2, {{1, "b"}});
  state.history.overwritten_run_ids = {"old"};
  set_states(0, 4, state);
  set_states(0, 2, create_state("old", 3, 9, {{1, "a"}}));
  EXPECT_EQ(choose().get_run_id(), "new");
}

TEST_F(RunChoiceTest, ASmallerRunIsMeantOnlyIfItHasOverwrittenTheLargerOne) {
  set_states(0, 8, create_state("old", 8, 9, {{1, "a"}}));
  new_run.history.node_count = 3;
  set_states(0, 3, new_run);
  EXPECT_THAT(choose().conflict, AllOf(HasSubstr("run new in epoch 2 (node-0, node-1, node-2)"), HasSubstr("run old")));
  new_run.history.overwritten_run_ids = {"old"};
  set_states(0, 3, new_run);
  EXPECT_EQ(choose().get_run_id(), "new");
}

TEST_F(RunChoiceTest, ARestoredBackupOfAnOverwrittenRunIsNotGivenUp) {
  new_run.history.overwritten_run_ids = {"old"};
  set_states(0, 4, old_run);
  set_states(4, 5, new_run);
  EXPECT_NE(choose().conflict, "");
}

TEST_F(RunChoiceTest, ADiskFromTheOtherSideOfAForkIsIgnoredWhateverItsEpoch) {
  set_states(0, 4, create_state("run", 5, 4, {{1, "a"}, {4, "restored"}}));
  for (const RunCommands& commands : {RunCommands{{1, "a"}}, RunCommands{{1, "a"}, {4, "original"}}}) {
    set_states(4, 5, create_state("run", 5, 6, commands));
    EXPECT_EQ(plan_state().checkpoint.value().get_record().epoch, 4);
  }
}

TEST_F(RunChoiceTest, OneDiskWithADescendantOfTheOthersDecides) {
  set_states(0, 4, old_run);
  set_states(4, 5, create_state("old", 5, 11, {{1, "a"}, {10, "b"}}));
  EXPECT_EQ(plan_state().checkpoint.value().get_record().epoch, 11);
}

TEST_F(RunChoiceTest, ARecordFromBeforeTheKeptCommandsIsAnAncestor) {
  RunCommands commands;
  for (std::uint64_t epoch = 1; epoch <= 500; ++epoch) append_command(commands, {epoch, std::to_string(epoch)});
  EXPECT_LT(commands.size(), 100);
  EXPECT_TRUE(is_same_lineage({3, {{3, "3"}}}, {500, commands}));
  EXPECT_FALSE(is_same_lineage({499, {{499, "copy"}}}, {500, commands}));
}

TEST_F(RunChoiceTest, OverwritesOnlyWithAQuorumAndNoSignOfALiveRun) {
  set_states(0, 5, old_run);
  responses[0].is_overwrite = responses[1].is_overwrite = true;
  EXPECT_FALSE(choose().is_overwrite);
  responses[2].is_overwrite = true;
  EXPECT_TRUE(choose().is_overwrite);
  EXPECT_THAT(list_overwritten_runs(config, responses), ElementsAre("old"));
  responses[4].is_current = true;
  EXPECT_FALSE(choose().is_overwrite);
  responses[4].is_current = false;
  responses[2].is_restart = true;
  EXPECT_FALSE(choose().is_overwrite);
  config.has_launcher = true;
  config.command_id = "b";
  EXPECT_TRUE(choose().is_overwrite);
  config.command_id = "a";
  EXPECT_FALSE(choose().is_overwrite);
}

TEST_F(RunChoiceTest, OverwriteWaitsForAbsentNodesThatMayRunTheSameCommand) {
  set_states(0, 5, old_run);
  for (auto& [id, response] : responses) {
    response.is_resume = false;
    response.is_overwrite = response.may_have_survivors = true;
  }
  EXPECT_TRUE(can_form_epoch(config, responses, {}));
  responses.erase(4);
  EXPECT_FALSE(can_form_epoch(config, responses, no_timeout));
  config.startup_timeout = std::chrono::seconds(1);
  EXPECT_TRUE(can_form_epoch(config, responses, no_timeout));
  config.startup_timeout.reset();
  for (NodeId id = 0; id < 3; ++id) responses[id].may_have_survivors = false;
  EXPECT_TRUE(can_form_epoch(config, responses, no_timeout));
}

TEST_F(RunChoiceTest, ARestartBeforeTheFirstEpochLeavesTheCommandToBeCarriedOut) {
  set_states(0, 5, old_run);
  responses[2].is_restart = true;
  responses[2].command_id = "a";
  EXPECT_EQ(plan_state().history.first_epoch, 0);
  responses[2].command_id = "b";
  EXPECT_EQ(plan_state().history.first_epoch, 20);
}

TEST_F(RunChoiceTest, AnAgentOfTheKilledCommandDoesNotCancelResumeFrom) {
  set_states(0, 5, old_run);
  responses[4].is_current = true;
  for (NodeId id = 0; id < 4; ++id) responses[id].resume_name = "task-0";
  EXPECT_EQ(plan_state().history.first_epoch, 20);
  responses[4].resume_name = "task-0";
  EXPECT_EQ(plan_state().history.first_epoch, 0);
}

TEST_F(RunChoiceTest, TheRecordInEtcdCountsOnlyIfTheDisksMayLackIt) {
  config.is_metadata_store_external = true;
  set_states(0, 5, old_run);
  const auto later_checkpoint = create_state("old", 5, 11, {{1, "a"}, {10, "b"}}).checkpoint;
  EXPECT_EQ(plan_state(later_checkpoint).checkpoint.value().get_record().epoch, 9);
  responses.erase(3);
  responses.erase(4);
  const EpochState state = plan_state(later_checkpoint);
  EXPECT_EQ(state.checkpoint.value().get_record().epoch, 11);
  EXPECT_TRUE(has_command(state.history.commands, "b"));

  EXPECT_TRUE(can_form_epoch(config, responses, no_timeout));
  for (auto& entry : responses) entry.second.is_relocated = true;
  EXPECT_FALSE(can_form_epoch(config, responses, no_timeout));
}

}  // namespace
}  // namespace reprise::cluster
