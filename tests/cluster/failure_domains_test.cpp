#include "cluster/failure_domains.hpp"

#include <gmock/gmock.h>

#include "checkpoint/replica_placement.hpp"
#include "cluster/succession.hpp"

namespace reprise::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;

/// Each character of `names` is the domain of one node.
FailureDomains create_domains(std::string_view names) {
  FailureDomains domains;
  for (const char name : names) domains.emplace(domains.size(), std::string(1, name));
  return domains;
}

/// Each character of `hosts` is the host of one node.
SurvivableLosses find_losses(std::string_view hosts, std::string_view domains = "", std::size_t lost_count = 0,
                             const std::string& shared_directory = "") {
  AgentConfig config;
  config.shared_directory = shared_directory;
  for (const char host : hosts) config.nodes.push_back({std::string(1, host), 7000});
  std::vector<StoragePeer> live_nodes = config.list_storage_peers();
  live_nodes.resize(live_nodes.size() - lost_count);
  set_failure_domains(create_domains(domains), live_nodes);
  return find_survivable_losses(config, create_quorum(config, {}).voter_sets[0], live_nodes);
}

/// The fewest domains in which any node of `names` places its copies, and the most copies.
std::pair<std::size_t, std::size_t> measure_placement(std::string_view names) {
  AgentConfig config;
  for (std::size_t index = 0; index < names.size(); ++index) config.nodes.push_back({std::to_string(index), 1});
  std::vector<StoragePeer> peers = config.list_storage_peers();
  set_failure_domains(create_domains(names), peers);
  std::pair<std::size_t, std::size_t> counts{names.size(), 0};
  for (std::uint32_t index = 0; index < peers.size(); ++index) {
    const auto holders = storage::ReplicaPlacement(peers, index).choose_servers({}, [](NodeId) {
      return storage::ReplicaPlacement::Availability::available;
    });
    std::set<std::string> domains;
    for (const StoragePeer& holder : holders) domains.insert(holder.domain);
    counts = {std::min(counts.first, domains.size()), std::max(counts.second, holders.size())};
  }
  return counts;
}

TEST(FailureDomains, CopiesLieInThreeDomainsUnlessTheThirdIsTooSmall) {
  for (const char* names : {"xyz", "xxxxxyyyyyzz", "xxxxxxyyyyyz", "xyxyxyxyxzxz", "xxxxxxxxyzwv"})
    EXPECT_THAT(measure_placement(names), ::testing::Pair(3, 3)) << names;
  for (const char* names : {"xxxyyy", "xxxxxxxxxxyyyyyyyyyyz"})
    EXPECT_THAT(measure_placement(names), ::testing::Pair(2, 3)) << names;
}

TEST(FailureDomains, SlurmTopologyYieldsTheLeafSwitch) {
  EXPECT_EQ(parse_leaf_switch("core.rack7.wave01", "switch.switch.node"), "rack7");
  EXPECT_EQ(parse_leaf_switch("rack7.wave01.site.example", "switch.node"), "rack7");
  EXPECT_EQ(parse_leaf_switch("wave01.site.example", "node"), "");
  EXPECT_EQ(parse_leaf_switch("wave01", "switch.switch.node"), "");
}

TEST(FailureDomains, SurvivableLossesLeaveACopyAndAQuorum) {
  EXPECT_THAT(find_losses("a"), FieldsAre(0, 0, IsEmpty()));
  EXPECT_THAT(find_losses("abc"), FieldsAre(1, 1, IsEmpty()));
  EXPECT_THAT(find_losses("abcd"), FieldsAre(1, 1, IsEmpty()));
  EXPECT_THAT(find_losses("aaabc"), FieldsAre(0, 0, IsEmpty()));
  EXPECT_THAT(find_losses("abcdefghijkl"), FieldsAre(2, 3, IsEmpty()));
  EXPECT_THAT(find_losses("abcdefghijkl", "", 4), FieldsAre(1, 1, IsEmpty()));
  EXPECT_THAT(find_losses("abcdefghijkl", "", 0, "/shared"), FieldsAre(5, 5, IsEmpty()));
  EXPECT_THAT(find_losses("abcdef", "xxxxxx").failure_domains, IsEmpty());
  EXPECT_THAT(find_losses("abcdef", "xxyyzz").failure_domains, ElementsAre("x", "y", "z"));
  EXPECT_THAT(find_losses("abcdef", "xxxyyy").failure_domains, ElementsAre("y"));
  EXPECT_THAT(find_losses("abcdef", "xxyyzz", 1).failure_domains, ElementsAre("y", "z"));
  EXPECT_THAT(find_losses("abcdef", "xxyy").failure_domains, ElementsAre("(unlabeled)", "x", "y"));
}

TEST(FailureDomains, SparesTakeOverOutsideTheLostDomainAndEvenly) {
  AgentConfig config;
  config.nodes.resize(9);
  config.target_active_count = 4;
  EpochState state;
  state.spares = {{4}, {5}, {6}, {7}, {8}};
  state.history.failure_domains = create_domains("xxyzyxzww");
  const SuccessionRequest request =
      plan_succession(config, {{0}, {1}, {2}, {3}}, state, {0, Failure::Kind::node_silent, 2, "", {}}).value();
  EXPECT_THAT(get_node_ids(request.active_nodes), ElementsAre(0, 1, 7, 3));
  EXPECT_THAT(get_node_ids(request.available_spares), ElementsAre(6, 8, 5, 4));
}

}  // namespace
}  // namespace reprise::cluster
