#include "cluster/epoch_search.hpp"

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

TEST(EpochSearch, PromisesEachEpochOnlyOnce) {
  AgentConfig config;
  config.id = 1;
  config.nodes = {{"host0", 7000}, {"host1", 7000}};
  config.listen_host = "host1";
  config.secret = "secret";
  config.directory = "/node";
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
