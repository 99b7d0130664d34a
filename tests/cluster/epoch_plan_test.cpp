#include "cluster/epoch_plan.hpp"

#include <gmock/gmock.h>

#include <bit>

#include "cluster/node.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

AgentConfig create_config(std::uint32_t active_count, std::uint32_t spare_count) {
  AgentConfig config;
  config.nodes.resize(active_count + spare_count);
  config.target_active_count = active_count;
  return config;
}

Checkpoint create_checkpoint(std::uint64_t epoch, std::uint64_t position) {
  return {encode_commit_record({epoch, {position, position}, "manifest"}), {}};
}

/// Members of epoch 4 in which each active node's rank equals its id.
ProbeResponses create_members(const AgentConfig& config, const std::vector<NodeId>& ids) {
  ProbeResponses responses;
  for (const NodeId id : ids) {
    ProbeResponse& response = responses[id];
    response.is_current = true;
    response.state.last_epoch = 4;
    response.state.history.run_id = "run";
    response.state.checkpoint = create_checkpoint(4, 100);
    if (id < config.target_active_count) response.state.rank = id;
  }
  return responses;
}

const EpochProposal proposal{5, "token", "run", {}, {}, {}};

TEST(EpochPlan, NeedsAQuorumOfNodesWhoseStateCannotBeRolledBack) {
  AgentConfig config = create_config(4, 0);
  config.startup_timeout = 30s;
  EXPECT_TRUE(can_form_epoch(config, create_members(config, {1, 2, 3}), 0s));
  EXPECT_TRUE(can_form_epoch(config, create_members(config, {0, 3}), 0s));
  EXPECT_FALSE(can_form_epoch(config, create_members(config, {1, 2}), 30s));

  ProbeResponses responses = create_members(config, {1, 2, 3});
  responses[3].is_current = false;
  EXPECT_FALSE(can_form_epoch(config, responses, 0s));
  EXPECT_TRUE(can_form_epoch(config, responses, 30s));
  responses[3] = {};  // An empty disk.
  responses[3].is_resume = true;
  EXPECT_FALSE(can_form_epoch(config, responses, 30s));
  responses[0] = {};
  EXPECT_TRUE(can_form_epoch(config, responses, 0s));
}

/// Makes `membership` that of the states of `ids`.
void set_membership(const AgentConfig& config, Membership membership, const std::vector<NodeId>& ids,
                    ProbeResponses& responses) {
  membership.host_list_hash = hash_host_list(config);
  for (const NodeId id : ids) responses.at(id).state.history.membership = membership;
}

TEST(EpochPlan, NeedsAQuorumOfTheNewestMembershipThatAnyNodeReports) {
  const AgentConfig config = create_config(7, 0);
  const Membership reduced{.epoch = 4, .version = 2, .non_voters = {0, 1, 2, 3}};
  ProbeResponses voters = create_members(config, {4, 5});
  set_membership(config, reduced, {5}, voters);
  EXPECT_TRUE(can_form_epoch(config, voters, 0s));
  ProbeResponses removed_nodes = create_members(config, {0, 1, 2, 3, 4});
  set_membership(config, reduced, {4}, removed_nodes);
  EXPECT_FALSE(can_form_epoch(config, removed_nodes, no_timeout));
}

TEST(EpochPlan, NeedsBothQuorumsWhileTheVotersChange) {
  const AgentConfig config = create_config(7, 0);
  const Membership joint{.epoch = 4, .version = 1, .non_voters = {0, 1, 2}, .previous_non_voters = std::set<NodeId>()};
  for (const auto& [ids, is_quorum] :
       {std::pair(std::vector<NodeId>{4, 5, 6}, false), {{0, 1, 2, 6}, false}, {{0, 4, 5, 6}, true}}) {
    ProbeResponses responses = create_members(config, ids);
    set_membership(config, joint, {6}, responses);
    EXPECT_EQ(can_form_epoch(config, responses, no_timeout), is_quorum) << ::testing::PrintToString(ids);
  }
}

TEST(EpochPlan, ResumesAtOnceWithAllVotersUnlessOneDiskCouldHideALaterMembership) {
  const AgentConfig config = create_config(5, 0);
  for (const auto& [voters, non_voters, is_immediate] :
       {std::tuple(std::vector<NodeId>{2, 3, 4}, std::set<NodeId>{0, 1}, true), {{4}, {0, 1, 2, 3}, false}}) {
    ProbeResponses responses = create_members(config, voters);
    set_membership(config, {.epoch = 4, .version = 2, .non_voters = non_voters}, {4}, responses);
    for (auto& entry : responses) {
      entry.second.is_current = false;
      entry.second.is_resume = true;
    }
    EXPECT_EQ(can_form_epoch(config, responses, 0s), is_immediate) << voters.size();
  }
}

TEST(EpochPlan, AnotherHostListNeedsAllItsNodesOnceTheMembershipHasChanged) {
  const AgentConfig config = create_config(9, 0);
  ProbeResponses responses = create_members(config, {0, 1, 2, 3, 4, 5, 6, 7});
  for (auto& entry : responses) entry.second.is_current = false;
  EXPECT_TRUE(can_form_epoch(config, responses, 30s));
  set_membership(create_config(12, 0), {.epoch = 4, .version = 2, .non_voters = {11}}, {7}, responses);
  EXPECT_FALSE(can_form_epoch(config, responses, no_timeout));
  responses[8] = {};
  EXPECT_TRUE(can_form_epoch(config, responses, 0s));
}

TEST(EpochPlan, KeepsABoundedHistoryOfRecoveries) {
  const AgentConfig config = create_config(1, 0);
  ProbeResponses responses = create_members(config, {0});
  responses[0].state.history.recoveries.resize(10 * max_recovery_count);
  const RunHistory history = std::get<EpochStart>(plan_epoch(config, proposal, responses)).state.history;
  EXPECT_EQ(history.recoveries.size(), max_recovery_count);
  EXPECT_EQ(history.recoveries.back().epoch, proposal.epoch);
}

ProbeResponses create_restarted_members(const AgentConfig& config, const std::vector<NodeId>& ids) {
  ProbeResponses responses = create_members(config, ids);
  for (auto& [id, response] : responses) response.is_current = false;
  return responses;
}

TEST(EpochPlan, ByDefaultRestartedNodesWaitForAQuorumThatSurvivesADamagedDisk) {
  AgentConfig config = create_config(7, 0);
  const ProbeResponses bare_quorum = create_restarted_members(config, {0, 1, 2, 3});
  EXPECT_FALSE(can_form_epoch(config, bare_quorum, no_timeout));
  EXPECT_FALSE(can_form_epoch(config, create_restarted_members(config, {0, 1, 2, 3, 4}), 29s));
  EXPECT_TRUE(can_form_epoch(config, create_restarted_members(config, {0, 1, 2, 3, 4}), 30s));
  EXPECT_FALSE(can_form_epoch(config, create_restarted_members(config, {0, 1, 2, 3, 4, 5}), 3s));
  EXPECT_TRUE(can_form_epoch(config, create_restarted_members(config, {0, 1, 2, 3, 4, 5}), config.failure_timeout));

  ProbeResponses empty_disks{{0, {}}, {1, {}}, {2, {}}, {3, {}}};
  EXPECT_FALSE(can_form_epoch(config, empty_disks, no_timeout));
  empty_disks.insert({{4, {}}, {5, {}}});
  EXPECT_FALSE(can_form_epoch(config, empty_disks, 29s));
  EXPECT_TRUE(can_form_epoch(config, empty_disks, 30s));

  config.is_metadata_store_external = true;
  EXPECT_TRUE(can_form_epoch(config, bare_quorum, 30s));
}

/// Enumerates every quorum that may have acknowledged a record, every set of returning nodes and every damaged disk.
TEST(EpochPlan, ByDefaultNoSingleRolledBackDiskHidesAnAcknowledgedRecord) {
  for (std::uint32_t node_count = 1; node_count <= 8; ++node_count) {
    const AgentConfig config = create_config(node_count, 0);
    const std::uint32_t all_nodes = (1U << node_count) - 1;
    for (std::uint32_t present = 1; present < all_nodes; ++present) {
      std::vector<NodeId> ids;
      for (NodeId id = 0; id < node_count; ++id) {
        if ((present >> id & 1) != 0) ids.push_back(id);
      }
      bool can_hide_record = false;
      for (std::uint32_t holders = 1; holders <= all_nodes; ++holders) {
        can_hide_record |=
            create_quorum(config, {}).voter_sets[0].is_majority(std::popcount(holders), (holders & 1) != 0) &&
            std::popcount(holders & present) <= 1;
      }
      EXPECT_EQ(can_form_epoch(config, create_restarted_members(config, ids), no_timeout), !can_hide_record)
          << node_count << " nodes, of which the mask " << present << " is present";
    }
  }
}

TEST(EpochPlan, TheNodesOfAMachineHaveOneDiskThatMayBeRolledBack) {
  AgentConfig config = create_config(9, 0);
  for (NodeId id = 0; id < 9; ++id) config.nodes[id].host = std::to_string(id / 3);
  ProbeResponses responses = create_restarted_members(config, {0, 1, 2, 3, 4, 5});
  EXPECT_FALSE(can_form_epoch(config, responses, no_timeout));
  responses[0].is_current = responses[3].is_current = true;
  EXPECT_TRUE(can_form_epoch(config, responses, 30s));
  EXPECT_TRUE(can_form_epoch(config, create_restarted_members(config, {0, 1, 2, 3, 4, 6}), 30s));
}

TEST(EpochPlan, AFirstStartDoesNotWaitForASmallMachine) {
  AgentConfig config = create_config(9, 0);
  for (NodeId id = 0; id < 9; ++id) config.nodes[id].host = std::to_string(id / 4);
  ProbeResponses empty_disks;
  for (NodeId id = 0; id < 8; ++id) empty_disks[id] = {};
  EXPECT_TRUE(can_form_epoch(config, empty_disks, 30s));
}

TEST(EpochPlan, ASpareTakesTheVacantRank) {
  const AgentConfig config = create_config(4, 2);
  const auto start = std::get<EpochStart>(plan_epoch(config, proposal, create_members(config, {0, 2, 3, 4, 5})));
  EXPECT_THAT(get_node_ids(start.active_nodes), ElementsAre(0, 4, 2, 3));
  EXPECT_THAT(get_node_ids(start.state.spares), ElementsAre(5));
}

TEST(EpochPlan, ResumesFromTheNewestRecordOfThisRun) {
  const AgentConfig config = create_config(4, 0);
  ProbeResponses promises = create_members(config, {0, 1, 2, 3});
  promises[1].state.checkpoint = create_checkpoint(4, 200);
  promises[2].state.checkpoint = create_checkpoint(3, 300);
  promises[3] = {};
  promises[3].state.last_epoch = 9;
  promises[3].state.history.run_id = "another run";
  promises[3].state.checkpoint = create_checkpoint(9, 900);
  const auto start = std::get<EpochStart>(plan_epoch(config, proposal, promises));
  EXPECT_EQ(start.state.history.recoveries.at(0).resumed_position, 200);
}

TEST(EpochPlan, AnAbandonedFirstEpochDoesNotHideTheCheckpoint) {
  const AgentConfig config = create_config(3, 0);
  ProbeResponses promises = create_members(config, {0, 1, 2});
  promises[0].state = {};
  promises[0].state.last_epoch = 1;
  promises[0].state.history.run_id = "abandoned";
  for (const bool is_current : {true, false}) {
    promises[1].is_current = promises[2].is_current = is_current;
    const auto start = std::get<EpochStart>(plan_epoch(config, proposal, promises));
    EXPECT_EQ(start.state.history.recoveries.at(0).resumed_position, 100);
  }
}

TEST(EpochPlan, NewAgentsContinueAnEarlierRunOnlyWithResume) {
  const AgentConfig config = create_config(2, 0);
  ProbeResponses promises = create_members(config, {0, 1});
  for (auto& [id, promise] : promises) promise.is_current = false;
  EXPECT_THAT(std::get<Outcome>(plan_epoch(config, proposal, promises)).message, HasSubstr("--resume"));
  promises[0].is_resume = true;
  EXPECT_TRUE(std::holds_alternative<EpochStart>(plan_epoch(config, proposal, promises)));
}

TEST(EpochPlan, ANodeThatIsRepeatedlySilentButPresentBecomesASpare) {
  const AgentConfig config = create_config(4, 0);
  ProbeResponses promises = create_members(config, {0, 1, 2, 3});
  promises[1].failure = Failure{4, Failure::Kind::node_silent, 2, "silent"};
  const auto first = std::get<EpochStart>(plan_epoch(config, proposal, promises));
  EXPECT_THAT(get_node_ids(first.active_nodes), ElementsAre(0, 1, 2, 3));
  promises[0].state.history = first.state.history;
  const auto second = std::get<EpochStart>(plan_epoch(config, proposal, promises));
  EXPECT_THAT(get_node_ids(second.active_nodes), ElementsAre(0, 1, 3));
  EXPECT_THAT(get_node_ids(second.state.spares), ElementsAre(2));
}

TEST(EpochPlan, ALastingCutExcludesANodeAtOnceButAClosedConnectionOrAPauseDoesNot) {
  const AgentConfig config = create_config(4, 0);
  ProbeResponses promises = create_members(config, {0, 1, 2, 3});
  const auto plan_workers = [&](Failure::Kind kind) {
    promises[1].failure = Failure{4, kind, 2, "cause"};
    return get_node_ids(std::get<EpochStart>(plan_epoch(config, proposal, promises)).active_nodes);
  };
  EXPECT_THAT(plan_workers(Failure::Kind::link_lost), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(plan_workers(Failure::Kind::link_silent), ElementsAre(0, 1, 3));
  promises[1].silent_neighbours = {2};
  EXPECT_THAT(plan_workers(Failure::Kind::node_silent), ElementsAre(0, 1, 2, 3));
  promises[2].silent_neighbours = {1};
  EXPECT_THAT(plan_workers(Failure::Kind::node_silent), ElementsAre(0, 1, 3));
}

TEST(EpochPlan, AFullDiskExcludesItsNodeAndTheFifthWithoutACheckpointEndsTheRun) {
  const AgentConfig config = create_config(2, 0);
  ProbeResponses promises = create_members(config, {0, 1});
  const auto report_full_disk = [&](NodeId suspect) {
    promises[0].failure = Failure{4, Failure::Kind::disk_full, suspect, "cannot write table.bin"};
    return plan_epoch(config, proposal, promises);
  };
  for (const NodeId suspect : {1, 0, 1, 0}) {
    const auto start = std::get<EpochStart>(report_full_disk(suspect));
    for (auto& [node, promise] : promises) promise.state.history = start.state.history;
    EXPECT_EQ(start.active_nodes.size(), suspect == 1 ? 1 : 2);  // Without any other node, all are tried again.
  }
  EXPECT_THAT(std::get<Outcome>(report_full_disk(1)).message, ::testing::HasSubstr("table.bin"));
}

TEST(EpochPlan, TheReporterOfTwoCutsIsExcludedInsteadOfItsSuspects) {
  const AgentConfig config = create_config(4, 0);
  ProbeResponses promises = create_members(config, {0, 1, 2, 3});
  const auto report_cut = [&](NodeId reporter, NodeId suspect) {
    promises[0].failure = Failure{4, Failure::Kind::link_silent, suspect, "cause", {}, {}, reporter};
    const auto start = std::get<EpochStart>(plan_epoch(config, proposal, promises));
    for (auto& [node, promise] : promises) promise.state.history = start.state.history;
    return get_node_ids(start.state.spares);
  };
  EXPECT_THAT(report_cut(1, 2), ElementsAre(2));
  EXPECT_THAT(report_cut(1, 3), ElementsAre(1));
}

TEST(EpochPlan, ACutExcludesEveryNodeOnTheHostOfTheSuspect) {
  AgentConfig config = create_config(5, 1);
  for (NodeId id = 0; id < 6; ++id) config.nodes[id].host = std::to_string(id % 3);
  ProbeResponses promises = create_members(config, {0, 1, 2, 3, 4, 5});
  promises[1].failure = Failure{4, Failure::Kind::link_silent, 2, "cause"};
  const auto start = std::get<EpochStart>(plan_epoch(config, proposal, promises));
  EXPECT_THAT(get_node_ids(start.active_nodes), ElementsAre(0, 1, 4, 3));
  EXPECT_THAT(get_node_ids(start.state.spares), ElementsAre(2, 5));
}

TEST(EpochPlan, WarnsIfOneRolledBackDiskCouldHideTheNewestRecord) {
  const AgentConfig config = create_config(5, 0);
  const auto plan_cause = [&](const std::vector<NodeId>& restarted, const std::vector<NodeId>& current = {},
                              const std::vector<NodeId>& empty = {}) {
    ProbeResponses promises = create_members(config, restarted);
    for (const NodeId id : empty) promises[id] = {};
    for (auto& [id, promise] : promises) {
      promise.is_current = false;
      promise.is_resume = true;
    }
    promises.merge(create_members(config, current));
    return std::get<EpochStart>(plan_epoch(config, proposal, promises)).state.history.recoveries.at(0).cause;
  };
  EXPECT_THAT(plan_cause({0, 1, 3}), HasSubstr("warning: the state of nodes 2, 4 is unavailable"));
  EXPECT_THAT(plan_cause({3}, {0, 1}), HasSubstr("warning"));
  EXPECT_THAT(plan_cause({0}, {}, {1, 2, 3, 4}), HasSubstr("warning"));
  EXPECT_THAT(plan_cause({0, 1, 2, 3}), Not(HasSubstr("warning")));
  EXPECT_THAT(plan_cause({0, 1, 2, 3}, {}, {4}), Not(HasSubstr("warning")));
  EXPECT_THAT(plan_cause({}, {0, 1, 2}), Not(HasSubstr("warning")));
}

TEST(EpochPlan, CheckpointProgressResetsTheCrashCount) {
  const AgentConfig config = create_config(1, 0);
  ProbeResponses promises = create_members(config, {0});
  promises[0].failure = Failure{4, Failure::Kind::program_crashed, 0, "signal 11"};
  promises[0].state.history.crash_count = 2;
  promises[0].state.history.recoveries.emplace_back().resumed_position = 100;
  EXPECT_THAT(std::get<Outcome>(plan_epoch(config, proposal, promises)).message, HasSubstr("signal 11"));
  promises[0].state.checkpoint = create_checkpoint(4, 101);
  EXPECT_EQ(std::get<EpochStart>(plan_epoch(config, proposal, promises)).state.history.crash_count, 1);
}

}  // namespace
}  // namespace reprise::cluster
