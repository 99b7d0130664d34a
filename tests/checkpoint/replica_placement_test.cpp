#include "checkpoint/replica_placement.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "checkpoint/format.hpp"
#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using storage::ReplicaPlacement;
using ::testing::Each;
using Peers = std::vector<StoragePeer>;

/// With `is_cyclic`, the list goes through the machines `nodes_per_machine` times.
Peers create_host_list(std::uint32_t machine_count, std::uint32_t nodes_per_machine = 1, bool is_cyclic = false) {
  Peers peers;
  for (NodeId id = 0; id < machine_count * nodes_per_machine; ++id) {
    const std::uint32_t index = is_cyclic ? id % machine_count : id / nodes_per_machine;
    peers.push_back({id, "machine" + std::to_string(index), {}, index, machine_count});
  }
  return peers;
}

Peers add_holders(const Peers& members, std::uint32_t node_index, const Peers& spares = {}, Peers holders = {}) {
  ReplicaPlacement placement(members, node_index);
  placement.set_spares(spares);
  const Peers servers =
      placement.choose_servers(holders, [](NodeId) { return ReplicaPlacement::Availability::available; });
  holders.insert(holders.end(), servers.begin(), servers.end());
  EXPECT_TRUE(placement.is_satisfied(holders));
  return holders;
}

template <class Key>
std::set<Key> list_keys(const Peers& peers, Key StoragePeer::*key) {
  std::set<Key> keys;
  for (const StoragePeer& peer : peers) keys.insert(peer.*key);
  return keys;
}

/// Tries each run of a quarter of the machines, also across the end of the list.
bool survives_adjacent_losses(const Peers& holders) {
  const std::uint32_t count = holders.front().machine_count;
  for (std::uint32_t first = 0; first < count; ++first) {
    const auto is_lost = [&](const StoragePeer& peer) {
      return (peer.machine_index + count - first) % count < count / 4;
    };
    if (std::ranges::all_of(holders, is_lost)) return false;
  }
  return true;
}

TEST(ReplicaPlacementTest, GroupsAreDisjointEvenAndFarApartAtEveryMachineCount) {
  for (std::uint32_t machine_count = 1; machine_count <= 100; ++machine_count) {
    for (const auto& [nodes_per_machine, is_cyclic] : {std::pair(1, false), {3, false}, {2, true}}) {
      SCOPED_TRACE(::testing::Message() << machine_count << " machines of " << nodes_per_machine << " nodes");
      const Peers members = create_host_list(machine_count, nodes_per_machine, is_cyclic);
      const std::size_t copy_count = std::min(machine_count, 3U);
      std::vector<std::size_t> received_counts(members.size());
      std::set<std::set<std::string>> machine_sets;
      for (std::uint32_t index = 0; index < members.size(); ++index) {
        const Peers holders = add_holders(members, index);
        ASSERT_EQ(holders.size(), copy_count);
        ASSERT_EQ(list_keys(holders, &StoragePeer::machine).size(), copy_count);
        ASSERT_EQ(holders[0].id, index);
        ASSERT_TRUE(survives_adjacent_losses(holders));
        machine_sets.insert(list_keys(holders, &StoragePeer::machine));
        for (const StoragePeer& holder : holders) ++received_counts[holder.id];
      }
      EXPECT_THAT(received_counts, Each(copy_count));
      // A group of four has three more sets than a group of three.
      EXPECT_LE(machine_sets.size(), (machine_count + 2) / 3 + 3 * (machine_count % 3));
    }
  }
}

TEST(ReplicaPlacementTest, RepairedCopiesSurviveCorrelatedLossesInRandomHistories) {
  for (std::uint32_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::uint32_t machine_count = 3 + random() % 60;
    const std::uint32_t nodes_per_machine = 1 + random() % 3;
    Peers live_nodes = create_host_list(machine_count, nodes_per_machine, random() % 2 == 0);
    const std::uint32_t domain_count = 1 + random() % 5;
    const bool is_interleaved = random() % 2 == 0;
    for (StoragePeer& node : live_nodes) {
      const std::uint32_t index = node.machine_index;
      node.domain = std::to_string(is_interleaved ? index % domain_count : index * domain_count / machine_count);
    }
    const std::size_t node_count = live_nodes.size();
    const std::size_t target_member_count = 1 + random() % node_count;
    // Version 0.5.0 has placed the first copies on adjacent machines.
    Peers holders;
    for (std::size_t index = 0; index < 3 && seed % 2 == 0 && nodes_per_machine == 1; ++index)
      holders.push_back(live_nodes[index]);
    while (2 * live_nodes.size() > node_count) {
      const auto first_spare =
          live_nodes.begin() + std::min<std::ptrdiff_t>(target_member_count, std::ssize(live_nodes));
      const Peers members(live_nodes.begin(), first_spare);
      holders = add_holders(members, random() % members.size(), {first_spare, live_nodes.end()}, holders);
      ASSERT_TRUE(survives_adjacent_losses(holders));
      ASSERT_GE(list_keys(holders, &StoragePeer::machine).size(), storage::count_required_copies(live_nodes));
      ASSERT_EQ(list_keys(holders, &StoragePeer::domain).size() > 1,
                list_keys(live_nodes, &StoragePeer::domain).size() > 1);
      ASSERT_LE(holders.size(), 5);
      // The last node takes the rank of the lost one.
      const NodeId lost_id = random() % 2 == 0 ? holders[random() % holders.size()].id : live_nodes[0].id;
      *std::ranges::find(live_nodes, lost_id, &StoragePeer::id) = live_nodes.back();
      live_nodes.pop_back();
      std::erase_if(holders, [&](const StoragePeer& holder) { return holder.id == lost_id; });
    }
  }
}

TEST(ReplicaPlacementTest, EqualDomainsGetOneCopyEach) {
  for (const bool is_interleaved : {false, true}) {
    Peers members = create_host_list(24);
    for (StoragePeer& node : members) node.domain = std::to_string(is_interleaved ? node.id % 3 : node.id / 8);
    for (std::uint32_t index = 0; index < members.size(); ++index) {
      const Peers holders = add_holders(members, index);
      EXPECT_EQ(holders.size(), 3);
      EXPECT_GE(list_keys(holders, &StoragePeer::domain).size(), is_interleaved ? 2 : 3);
    }
  }
}

TEST(ReplicaPlacementTest, SlowNodeGetsOnlyTheThirdCopy) {
  const Peers nodes = create_host_list(16);
  for (const std::size_t member_count : {2, 3}) {
    ReplicaPlacement placement({nodes.data(), member_count}, 0);
    placement.set_spares(std::span(nodes).subspan(8, 1));
    const Peers servers = placement.choose_servers({}, [](NodeId id) {
      return id == 8 ? ReplicaPlacement::Availability::slow : ReplicaPlacement::Availability::available;
    });
    EXPECT_EQ(list_keys(servers, &StoragePeer::id), (std::set<NodeId>{0, 1, member_count == 2 ? 8U : 2U}));
  }
}

class AdjacentLossTest : public ::testing::TestWithParam<NodeId> {
 protected:
  /// Loses three machines from the test's parameter on, and expects the other nine to complete the run.
  void expect_recovery() {
    std::vector<NodeId> survivors;
    for (const NodeId id : all_nodes_)
      id >= GetParam() && id < GetParam() + 3 ? run_.lose_power(id) : survivors.push_back(id);
    const std::uint64_t step = run_.get_acknowledged_step();
    run_.start_epoch(survivors);
    ASSERT_TRUE(run_.run_to_step(step + 1));
    EXPECT_EQ(run_.resumed_step, step);
    ASSERT_TRUE(run_.finish_run());
    EXPECT_EQ(run_.list_files(survivors[0], "/output"), get_expected_outputs({}, step + 1));
  }

  const std::vector<NodeId> all_nodes_{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  SimulatedRun run_{{.node_count = 12}};
};

TEST_P(AdjacentLossTest, CheckpointAndOutputsSurvive) {
  run_.host_list = all_nodes_;
  run_.start_epoch(all_nodes_);
  ASSERT_TRUE(run_.run_to_step(3));
  expect_recovery();
}

TEST_P(AdjacentLossTest, CopiesAvoidSlowDisksWhichTheirServersReport) {
  run_.host_list = all_nodes_;
  run_.start_epoch(all_nodes_);
  const std::vector<NodeId> slow_nodes{(GetParam() + 4) % 12, (GetParam() + 5) % 12};
  for (const NodeId id : slow_nodes) run_.get_disk(id).set_sync_delay(std::chrono::seconds(1));
  ASSERT_TRUE(run_.run_to_step(1));
  for (const NodeId id : all_nodes_)
    EXPECT_EQ(run_.get_server(id).is_disk_slow(), std::ranges::count(slow_nodes, id) != 0) << id;
  run_.slow_disks->set_nodes(slow_nodes);
  const auto old_files = run_.list_files(slow_nodes[0]);
  ASSERT_TRUE(run_.run_to_step(3));
  for (const auto& [path, content] : run_.list_files(slow_nodes[0])) EXPECT_TRUE(old_files.contains(path)) << path;
  EXPECT_FALSE(storage::get_manifest_location(*run_.record).has_diverted_copies);
  expect_recovery();
}

TEST_P(AdjacentLossTest, SparesHoldCopiesOfAdjacentMembers) {
  run_.host_list = all_nodes_;
  const std::vector<NodeId> members{GetParam(), GetParam() + 1, GetParam() + 2};
  std::vector<NodeId> spares;
  std::ranges::set_difference(all_nodes_, members, std::back_inserter(spares));
  run_.start_epoch(members, spares);
  ASSERT_TRUE(run_.run_to_step(3));
  expect_recovery();
}

TEST_P(AdjacentLossTest, RecordTellsOfCopiesThatAFullDiskHasDiverted) {
  run_.host_list = all_nodes_;
  const NodeId spare = (GetParam() + 6) % 12;
  const std::vector<NodeId> members{GetParam(), GetParam() + 1, GetParam() + 2};
  run_.start_epoch(members, {spare});
  ASSERT_TRUE(run_.run_to_step(1));
  EXPECT_FALSE(storage::get_manifest_location(*run_.record).has_diverted_copies);
  run_.get_disk(spare).set_full(true);
  ASSERT_TRUE(run_.run_to_step(3));
  EXPECT_TRUE(storage::get_manifest_location(*run_.record).has_diverted_copies);
  run_.get_disk(spare).set_full(false);
  run_.start_epoch(members, {spare});
  ASSERT_TRUE(run_.run_to_step(4));
  EXPECT_FALSE(storage::get_manifest_location(*run_.record).has_diverted_copies);
}

TEST_P(AdjacentLossTest, ResumeSpreadsAdjacentCopies) {
  // In this order, the groups are the ids 0 to 2, 3 to 5 and so on.
  run_.host_list = {0, 3, 6, 9, 1, 4, 7, 10, 2, 5, 8, 11};
  run_.start_epoch(all_nodes_);
  ASSERT_TRUE(run_.run_to_step(3));
  run_.host_list = all_nodes_;
  run_.start_epoch(all_nodes_);
  ASSERT_TRUE(run_.run_to_step(4));
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(FirstLostNode, AdjacentLossTest, ::testing::Values(0, 3, 4, 9));

}  // namespace
}  // namespace reprise::testing
