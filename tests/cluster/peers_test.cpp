#include "cluster/peers.hpp"

#include <gmock/gmock.h>

#include <array>

#include "cluster/agent.hpp"
#include "cluster/join_client.hpp"
#include "cluster/mock_host.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

AgentConfig create_config(NodeId id) {
  AgentConfig config;
  config.id = id;
  config.nodes = {{"host0", 7000}, {"host1", 7000}, {"host2", 7000}};
  config.target_active_count = 3;
  config.listen_host = config.nodes[id].host;
  config.secret = "secret";
  config.directory = "/node";
  return config;
}

/// A node sends `Join` to the other one when a test asks for it, and never answers.
class PeersTest : public ::testing::Test {
 protected:
  PeersTest() {
    for (const NodeId id : {0, 1}) {
      const AgentConfig config = create_config(id);
      simulation.add_machine(config.listen_host).start_process([this, config](Platform& platform) {
        run_ticks(platform, config);
      });
    }
  }

  void send_message(NodeId sender = 0) {
    due_sender = sender;
    simulation.run_for(1s);
  }

  [[noreturn]] void run_ticks(Platform& platform, const AgentConfig& config) {
    Peers peers(platform, config, create_credentials(config));
    Clock& clock = platform.get_clock();
    for (Duration tick_time = clock.get_time();; peers.close_unanswered_connections()) {
      tick_time += config.get_heartbeat_interval();
      while (clock.get_time() < tick_time) {
        const auto delivery = peers.receive(tick_time - clock.get_time());
        if (delivery) ++(delivery->message ? message_counts.at(config.id) : loss_count);
      }
      if (due_sender != config.id) continue;
      due_sender.reset();
      peers.send(1 - config.id, Join{});
    }
  }

  std::optional<NodeId> due_sender;
  std::array<int, 2> message_counts{};  ///< By receiver.
  int loss_count = 0;
  simulation::Simulation simulation{0};
};

TEST_F(PeersTest, KeepsAConnectionWhoseMessageNeedsNoAnswer) {
  send_message();
  simulation.run_for(1min);
  EXPECT_EQ(message_counts[1], 1);
  EXPECT_EQ(loss_count, 0);
}

TEST_F(PeersTest, ReplacesAConnectionThatAPartitionHasStalled) {
  send_message();
  simulation.get_network().block_link("host0", "host1");
  send_message();
  simulation.run_for(1min);
  simulation.get_network().unblock_links();
  send_message();
  EXPECT_EQ(message_counts[1], 2);
}

TEST_F(PeersTest, ReplacesAStalledConnectionAlthoughThePeerSendsOnAnother) {
  send_message(0);
  simulation.get_network().block_link("host0", "host1");
  // Node 0 takes the next message for an answer and keeps the stalled connection. Node 1 gives it up.
  send_message(0);
  send_message(1);
  simulation.get_network().block_link("host1", "host0");
  simulation.run_for(1min);
  simulation.get_network().unblock_links();
  for (int count = 0; count < 8; ++count) send_message(count % 2 == 0 ? 1 : 0);
  const int earlier_count = message_counts[1];
  send_message(0);
  EXPECT_EQ(message_counts[1], earlier_count + 1);
  EXPECT_EQ(loss_count, 0) << "node 0 has kept the connection until its next retransmission was reset";
}

/// Returns what node 1, with `config`, learns from an agent of node 0 that has no epoch.
std::string ask_for_refusal_cause(const AgentConfig& config) {
  simulation::Simulation simulation(0);
  simulation.add_machine("host0").start_process([](Platform& platform) {
    ::testing::NiceMock<MockHost> host;
    ::testing::Mock::AllowLeak(&host);
    run_agent(platform, create_config(0), host);
  });
  simulation.run_for(1s);
  std::string cause = "no result";
  simulation.add_machine("host1").start_process(
      [&](Platform& platform) { cause = find_refusal_cause(platform, config, 0); });
  simulation.run_for(1s);
  return cause;
}

TEST(RefusalCause, NamesTheDifference) {
  AgentConfig config = create_config(1);
  EXPECT_EQ(ask_for_refusal_cause(config), "");
  config.target_active_count = 2;
  EXPECT_EQ(ask_for_refusal_cause(config), "it has --spares 0, but this node 1");
  config.nodes.pop_back();
  EXPECT_THAT(ask_for_refusal_cause(config), HasSubstr("its --hosts has 3 entries, but 2 here"));
  config.nodes[1].host = "replacement";
  EXPECT_THAT(ask_for_refusal_cause(config), HasSubstr("node 1 is host1:7000 in its --hosts, but replacement:7000"));
  config.secret = "another secret";
  EXPECT_EQ(ask_for_refusal_cause(config), "it has another secret or another version of Reprise");
}

}  // namespace
}  // namespace reprise::cluster
