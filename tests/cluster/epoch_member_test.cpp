// Messages of one epoch that arrive late, or at a coordinator that may have been deposed.
#include "cluster/epoch_member.hpp"

#include "cluster/mock_host.hpp"
#include "cluster/spare_admission.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// Calls `check` on node `id` of three, in an epoch with the active node 0 and the spare 1.
void run_member(NodeId id, const std::function<void(Node&, EpochMember&)>& check) {
  AgentConfig config;
  config.id = id;
  config.nodes = {{"host0", 7000}, {"host1", 7000}, {"host2", 7000}};
  config.listen_host = config.nodes[id].host;
  config.secret = "secret";
  config.directory = "/node";
  simulation::Simulation simulation(0);
  const simulation::Process& process =
      simulation.add_machine(config.listen_host).start_process([&](Platform& platform) {
        ::testing::NiceMock<MockHost> host;
        ON_CALL(host, start_program).WillByDefault([] { return std::make_unique<::testing::NiceMock<MockProgram>>(); });
        Node node(platform, config, host);
        EpochStart start;
        start.active_nodes = {{0, node.incarnation}};
        start.state.epoch = 1;
        start.state.spares = {{1, node.incarnation}};
        start.state.join_count = 2;
        EpochMember member(node, start, id == 0 ? std::optional(0U) : std::nullopt);
        check(node, member);
      });
  ASSERT_TRUE(simulation.run_until([&] { return !process.is_running(); }, 1min));
}

bool receive_refusal(Node& node) {
  for (const Duration deadline = node.get_time() + 1s; node.get_time() < deadline;) {
    const auto delivery = node.peers.receive(10ms);
    if (delivery && delivery->message && std::holds_alternative<JoinRefusal>(*delivery->message)) return true;
  }
  return false;
}

TEST(EpochMember, ASpareIgnoresAReleaseFromBeforeItsAdmission) {
  run_member(1, [](Node& node, EpochMember& member) {
    EpochState state = member.get_state();
    Departure& departure = state.history.departures[1];
    departure.incarnation = node.incarnation;
    departure.is_drain = departure.is_released = true;
    --state.join_count;
    member.handle_message(0, state);
    EXPECT_FALSE(member.is_released());
    ++state.join_count;
    member.handle_message(0, state);
    EXPECT_TRUE(member.is_released());
  });
}

TEST(EpochMember, AChildDeposesItsParentOnlyIfItsSiblingsHearNothingEither) {
  for (const Duration sibling_time : {10s, 11s}) {
    run_member(0, [&](Node& node, EpochMember& member) {
      member.add_spares({{2, node.incarnation}}, member.get_state().history);
      member.handle_message(1, SubtreeState{1, 10s, {}, {}});
      member.handle_message(2, SubtreeState{1, sibling_time, {}, {}});
      member.handle_message(1, Failure{1, Failure::Kind::node_silent, 0, "silent"});
      EXPECT_EQ(member.get_failure().value().suspect, sibling_time == 10s ? 0U : 1U);
    });
  }
}

TEST(SpareAdmission, ALargeRunConfirmsTheEpochOnceForManyRequests) {
  run_member(0, [](Node& node, EpochMember& member) {
    node.timeout.set_node_count(264);
    SpareAdmission admission(node, member);
    const std::uint64_t join_count = member.get_state().join_count;
    for (std::uint64_t incarnation = 1; incarnation <= 10; ++incarnation) admission.handle_join(2, Join{incarnation});
    EXPECT_EQ(member.get_state().join_count, join_count + 1);
    node.platform.get_clock().sleep_for(1s);
    admission.admit_spares({});
    EXPECT_EQ(member.get_state().join_count, join_count + 2);
  });
}

TEST(SpareAdmission, RefusesAnUnknownNodeOnlyAfterAQuorumHasConfirmedTheEpoch) {
  run_member(0, [](Node& node, EpochMember& member) {
    SpareAdmission admission(node, member);
    // The request claims the id 0, so that its refusal is delivered to this node.
    admission.handle_join(0, Join{.address = Address{"other-host", 7000}});
    SubtreeState subtree;
    subtree.epoch = 1;
    subtree.progress.join_count = member.get_state().join_count;
    admission.admit_spares(subtree.progress);
    EXPECT_FALSE(receive_refusal(node));
    member.handle_message(1, subtree);
    admission.admit_spares(subtree.progress);
    EXPECT_TRUE(receive_refusal(node));
  });
}

}  // namespace
}  // namespace reprise::cluster
