#include "cluster/succession.hpp"

#include <gmock/gmock.h>

namespace reprise::cluster::succession_test {
namespace {

using ::testing::ElementsAre;
using Kind = Failure::Kind;

constexpr std::uint64_t last_epoch = 7;

AgentConfig create_config(NodeId id) {
  AgentConfig config;
  config.id = id;
  config.nodes.resize(6);
  config.target_active_count = 4;
  return config;
}

/// Nodes 0 to 3 are the active nodes of `last_epoch`, and 4 and 5 the spares.
std::optional<SuccessionRequest> plan_request(NodeId leader, Kind kind, NodeId suspect,
                                              std::vector<NodeId> lagging_spares = {}) {
  EpochState state;
  state.epoch = last_epoch;
  state.spares = {{4, 0}, {5, 0}};
  state.lagging_spares = std::move(lagging_spares);
  return plan_succession(create_config(leader), {{0, 0}, {1, 0}, {2, 0}, {3, 0}}, state,
                         {last_epoch, kind, suspect, "", {}});
}

std::vector<NodeId> list_ranks(const std::optional<SuccessionRequest>& request) {
  return request ? get_node_ids(request->active_nodes) : std::vector<NodeId>();
}

TEST(Succession, FillsTheVacantRankWithASpareThatIsReadyOrWithTheLastRank) {
  EXPECT_THAT(list_ranks(plan_request(0, Kind::node_silent, 1)), ElementsAre(0, 4, 2, 3));
  EXPECT_THAT(list_ranks(plan_request(0, Kind::node_silent, 1, {4})), ElementsAre(0, 5, 2, 3));
  EXPECT_THAT(list_ranks(plan_request(0, Kind::node_lost, 1, {4, 5})), ElementsAre(0, 3, 2));
  EXPECT_THAT(list_ranks(plan_request(0, Kind::program_killed, 1)), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_ranks(plan_request(1, Kind::node_lost, 0)), ElementsAre(4, 1, 2, 3));
  EXPECT_THAT(list_ranks(plan_request(2, Kind::node_lost, 0)), ElementsAre(4, 1, 2, 3));
  EXPECT_FALSE(plan_request(1, Kind::node_lost, 2));
  EXPECT_FALSE(plan_request(0, Kind::link_silent, 2));
}

TEST(Succession, RepeatsItsEpochWithoutFurtherSuspectsWhileAQuorumIsLeft) {
  const auto plan_attempt = [](const std::vector<NodeId>& suspects) {
    return plan_next_attempt(create_config(0), {}, plan_request(0, Kind::node_silent, 1).value(), suspects);
  };
  EXPECT_EQ(plan_attempt({2}).value().epoch, last_epoch + 1);
  EXPECT_THAT(list_ranks(plan_attempt({2})), ElementsAre(0, 4, 5, 3));
  EXPECT_THAT(list_ranks(plan_attempt({3, 4})), ElementsAre(0, 5, 2));
  EXPECT_FALSE(plan_attempt({2, 3, 4}));
}

TEST(Succession, IsPromisedOnlyByAMemberOfThePreviousEpochAndOnlyOnce) {
  const SuccessionRequest request = plan_request(0, Kind::node_silent, 1).value();
  const auto is_promised = [&](NodeId node, std::uint64_t own_epoch, std::uint64_t promised_epoch,
                               std::uint64_t incarnation = 0) {
    ProbeResponse response;
    response.incarnation = incarnation;
    response.is_current = true;
    response.state.last_epoch = own_epoch;
    response.state.promised_epoch = promised_epoch;
    return can_promise(request, node, response);
  };
  EXPECT_TRUE(is_promised(2, last_epoch, last_epoch));
  EXPECT_FALSE(is_promised(2, last_epoch, last_epoch + 1)) << "another candidate has the promise";
  EXPECT_FALSE(is_promised(2, last_epoch - 1, last_epoch)) << "the node has missed the previous epoch";
  EXPECT_FALSE(is_promised(2, last_epoch, last_epoch, 1)) << "the agent has restarted";
  EXPECT_FALSE(is_promised(1, last_epoch, last_epoch)) << "the node is the suspect";
}

TEST(Succession, FormsTheFirstEpochOnlyFromNodesWithoutAnEarlierRun) {
  const SuccessionRequest request = plan_first_succession(create_config(0));
  const auto is_promised = [&](const std::function<void(ProbeResponse&)>& change_response) {
    ProbeResponse response;
    response.shared_options = request.shared_options;
    change_response(response);
    return can_promise(request, 2, response);
  };
  EXPECT_TRUE(is_promised([](ProbeResponse&) {}));
  EXPECT_FALSE(is_promised([](ProbeResponse& response) { response.is_resume = true; }));
  EXPECT_FALSE(is_promised([](ProbeResponse& response) { response.is_restart = true; }));
  EXPECT_FALSE(is_promised([](ProbeResponse& response) { response.state.promised_epoch = 1; }));
  EXPECT_FALSE(is_promised([](ProbeResponse& response) { response.state.checkpoint.emplace(); }));
  EXPECT_FALSE(is_promised([](ProbeResponse& response) { ++response.shared_options.begin()->second; }));
}

TEST(Succession, ContinuesFromTheNewestRecordAndLineCountOfAnyPromise) {
  QuorumState quorum;
  quorum.last_epoch = last_epoch;
  quorum.has_current_node = true;
  using Counts = std::pair<std::uint64_t, std::uint64_t>;
  for (const auto& [position, line_count] : {Counts(200, 10), Counts(100, 30), Counts(100, 20)}) {
    ProbeResponse response;
    response.state.checkpoint = {encode_commit_record({last_epoch, {position, position}, "manifest"}), {}};
    response.state.printed_line_count = line_count;
    merge_summaries(quorum.summary, summarize_response(response));
  }
  const auto start =
      std::get<EpochStart>(plan_epoch_state(create_config(0), {last_epoch + 1, "token", "run", {}, {}, {}}, quorum));
  EXPECT_EQ(start.state.checkpoint.value().get_record().id.position, 200);
  EXPECT_EQ(start.printed_line_count, 30);
}

}  // namespace
}  // namespace reprise::cluster::succession_test
