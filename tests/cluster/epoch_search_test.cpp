#include "cluster/epoch_search.hpp"

#include "cluster/agent.hpp"
#include "cluster/mock_host.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// Returns whether the agent promises `epoch` to itself.
bool request_promise(Node& node, EpochSearch& search, std::uint64_t epoch) {
  search.handle_message(node.config.id, Prepare{epoch});
  while (true) {
    search.process_events();
    const auto delivery = node.peers.receive(10ms);
    if (delivery && delivery->message) return std::get<Promise>(*delivery->message).response.has_value();
  }
}

AgentConfig create_search_config() {
  AgentConfig config;
  config.id = 1;
  config.nodes = {{"host0", 7000}, {"host1", 7000}};
  config.listen_host = "host1";
  config.secret = "secret";
  config.directory = "/node";
  config.argument_hash = 42;
  return config;
}

/// Returns whether an agent with `run_id` on its disk asks the added node 2 to admit it, after that node's notice.
bool is_notice_followed(const AgentConfig& config, const std::string& run_id, std::uint64_t coordinator_argument_hash) {
  const Redirect notice{2, {{"host2", 7000}}, "run", coordinator_argument_hash};
  bool has_join = false;
  simulation::Simulation simulation(0);
  simulation.add_machine("host2").start_process([&](Platform& platform) {
    AgentConfig coordinator_config = config;
    coordinator_config.id = notice.coordinator;
    coordinator_config.added_nodes = notice.added_nodes;
    coordinator_config.listen_host = "host2";
    Peers peers(platform, coordinator_config, create_credentials(coordinator_config));
    while (platform.get_clock().get_time() < 2s) {
      const auto delivery = peers.receive(10ms);
      has_join |= delivery && delivery->message && std::holds_alternative<Join>(*delivery->message);
    }
  });
  const simulation::Process& process = simulation.add_machine("host1").start_process([&](Platform& platform) {
    ::testing::NiceMock<MockHost> host;
    Node node(platform, config, host);
    node.state.history.run_id = run_id;
    EpochSearch search(node);
    search.handle_message(notice.coordinator, notice);
    while (node.get_time() < 3s) node.peers.receive(10ms);
  });
  EXPECT_TRUE(simulation.run_until([&] { return !process.is_running(); }, 1min));
  return has_join;
}

TEST(EpochSearch, FollowsANoticeOfItsRunOrWithAnEmptyDiskOneOfItsCommand) {
  AgentConfig config = create_search_config();
  EXPECT_TRUE(is_notice_followed(config, "run", config.argument_hash + 1));
  EXPECT_FALSE(is_notice_followed(config, "other-run", config.argument_hash));
  EXPECT_TRUE(is_notice_followed(config, "", config.argument_hash));
  EXPECT_FALSE(is_notice_followed(config, "", config.argument_hash + 1));
  config.is_overwrite = true;
  EXPECT_FALSE(is_notice_followed(config, "", config.argument_hash));
}

TEST(EpochSearch, HoldsNoElectionWhileTheCoordinatorAcknowledgesItsJoin) {
  for (const bool is_acknowledged : {false, true}) {
    const AgentConfig config = create_search_config();
    bool has_probe = false;
    simulation::Simulation simulation(0);
    const simulation::Process& process = simulation.add_machine("host1").start_process([&](Platform& platform) {
      ::testing::NiceMock<MockHost> host;
      Node node(platform, config, host);
      EpochSearch search(node);
      while (node.get_time() < 3 * config.failure_timeout) {
        if (is_acknowledged) search.handle_message(0, JoinAck{node.incarnation});
        search.process_events();
        const auto delivery = node.peers.receive(100ms);
        has_probe |= delivery && delivery->message && std::holds_alternative<Probe>(*delivery->message);
      }
    });
    ASSERT_TRUE(simulation.run_until([&] { return !process.is_running(); }, 1min));
    EXPECT_NE(has_probe, is_acknowledged);
  }
}

TEST(EpochSearch, IgnoresTheRefusalOfAnotherAgentWithItsId) {
  for (const std::uint64_t incarnation_offset : {0, 1}) {
    const AgentConfig config = create_search_config();
    simulation::Simulation simulation(0);
    simulation.add_machine("host0").start_process([&](Platform& platform) {
      AgentConfig coordinator_config = config;
      coordinator_config.id = 0;
      coordinator_config.listen_host = "host0";
      Peers peers(platform, coordinator_config, create_credentials(coordinator_config));
      while (true) {
        const auto delivery = peers.receive(10ms);
        if (const Join* join = delivery && delivery->message ? std::get_if<Join>(&*delivery->message) : nullptr)
          peers.send(config.id, JoinRefusal{"refused", join->incarnation + incarnation_offset});
      }
    });
    ::testing::NiceMock<MockHost> host;
    const simulation::Process& process =
        simulation.add_machine("host1").start_process([&](Platform& platform) { run_agent(platform, config, host); });
    EXPECT_EQ(simulation.run_until([&] { return !process.is_running(); }, 3s), incarnation_offset == 0);
  }
}

TEST(EpochSearch, PromisesEachEpochOnlyOnce) {
  const AgentConfig config = create_search_config();
  std::vector<bool> answers;
  simulation::Simulation simulation(0);
  const simulation::Process& process = simulation.add_machine("host1").start_process([&](Platform& platform) {
    ::testing::NiceMock<MockHost> host;
    Node node(platform, config, host);
    EpochSearch search(node);
    for (const std::uint64_t epoch : {2, 2, 1, 3}) answers.push_back(request_promise(node, search, epoch));
  });
  ASSERT_TRUE(simulation.run_until([&] { return !process.is_running(); }, 1min));
  EXPECT_THAT(answers, ::testing::ElementsAre(true, false, false, true));
}

}  // namespace
}  // namespace reprise::cluster
