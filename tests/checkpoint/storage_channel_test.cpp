#include "checkpoint/storage_channel.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checkpoint/simulated_run.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr Duration request_timeout = 20s;

struct CallResult {
  storage::Reply reply;
  Duration simulated_duration{};
};

/// Sends one request to a server that listens but never replies.
CallResult call_silent_server(bool is_link_blocked) {
  simulation::Simulation simulation(1);
  StoragePeer server;
  server.address = {"server", 7000};
  simulation.add_machine("server").start_process([&](Platform& platform) {
    const auto listener = platform.get_network().listen(server.address);
    platform.get_clock().sleep_for(2 * request_timeout);
  });
  simulation.run_for(1s);
  if (is_link_blocked) simulation.get_network().block_link("client", "server");
  CallResult result;
  const simulation::Process& client = simulation.add_machine("client").start_process([&](Platform& platform) {
    storage::StorageChannel channel(platform, {"secret", "run", "", 0, any_node}, request_timeout);
    const Duration start_time = platform.get_clock().get_time();
    result.reply = channel.call(server, {.operation = storage::Operation::list_peers});
    result.simulated_duration = platform.get_clock().get_time() - start_time;
  });
  EXPECT_TRUE(simulation.run_until([&] { return !client.is_running(); }, 2 * request_timeout));
  return result;
}

TEST(StorageChannelTest, AServerConfirmsNoEpochBeforeItHasJoinedOne) {
  Platform& platform = get_system_platform();
  const Credentials credentials{"secret", "run", "", 0, any_node};
  auto listener = platform.get_network().listen({"127.0.0.1", 0});
  StoragePeer peer;
  peer.address = {"127.0.0.1", listener->get_port()};
  const auto server = create_storage_server(platform, std::move(listener), {0, credentials, "/missing", false, {}});
  storage::StorageChannel channel(platform, credentials, request_timeout);
  const storage::Request request{.operation = storage::Operation::check_epoch, .epoch = 1};
  EXPECT_FALSE(channel.call(peer, request).is_success);
  server->set_membership(1, {peer}, {});
  EXPECT_TRUE(channel.call(peer, request).is_success);
}

TEST(StorageChannelTest, AnUploadKeepsItsConnectionAmongManyIdleOnes) {
  constexpr std::uint32_t node_count = 40;
  SimulatedRun run({.node_count = node_count});
  run.start_epoch_on_first_nodes(node_count);
  std::vector<StoragePeer> servers;
  for (NodeId id = 0; id < node_count; ++id) servers.push_back({id, "", {"node" + std::to_string(id), 7000}});
  const simulation::Process& client = run.simulation.add_machine("client").start_process([&](Platform& platform) {
    storage::StorageChannel channel(platform, {"secret", "run", "", 0, any_node}, request_timeout);
    channel.call_all(std::span(servers).subspan(1), {.operation = storage::Operation::get_directory});
    storage::Request request{.operation = storage::Operation::write_chunk,
                             .epoch = 1,
                             .pack = {{1, 0, 1}, 1, 2, storage::compute_checksum("xx"), {}}};
    for (; request.index < 2; ++request.index) {
      const storage::Reply reply = channel.call(servers[0], request, "x");
      EXPECT_TRUE(reply.is_success) << reply.data;
    }
  });
  EXPECT_TRUE(run.simulation.run_until([&] { return !client.is_running(); }, request_timeout));
}

TEST(StorageChannelTest, RequestToUnreachableMachineFailsBeforeTheRequestTimeout) {
  const CallResult result = call_silent_server(true);
  EXPECT_FALSE(result.reply.is_success);
  EXPECT_THAT(result.reply.data, HasSubstr("its machine does not answer"));
  EXPECT_LT(result.simulated_duration, 4s);
}

TEST(StorageChannelTest, SlowServerGetsTheFullRequestTimeout) {
  const CallResult result = call_silent_server(false);
  EXPECT_THAT(result.reply.data, HasSubstr("no reply within the request timeout"));
  EXPECT_GE(result.simulated_duration, request_timeout);
}

/// run_to_step() adds this time for garbage collection.
constexpr Duration collection_time = 5s;
constexpr Duration transfer_timeout = 4s;

TEST(StorageFailoverTest, SlowHolderDelaysCheckpointsByOneTransferTimeout) {
  SimulatedRun run({.transfer_timeout = transfer_timeout});
  run.disk_hook = [&](NodeId id) {
    if (id == 2) run.simulation.get_scheduler().sleep_for(5s);
  };
  run.start_epoch({0, 1}, {2, 3});
  ASSERT_TRUE(run.run_to_step(4));
  EXPECT_LT(run.simulation.get_scheduler().get_time(), collection_time + 2 * transfer_timeout);
}

TEST(StorageFailoverTest, ASpareThatNoMemberReachesCountsAsLost) {
  SimulatedRun run({.node_count = 3, .agent_count = 3, .transfer_timeout = transfer_timeout});
  run.start_epoch({0, 1}, {2});
  ASSERT_TRUE(run.run_to_step(2));
  run.cut_link(0, 2);
  ASSERT_TRUE(run.run_to_step(4));
  EXPECT_THAT(run.lost_spares, ::testing::IsEmpty());
  run.cut_link(1, 2);
  ASSERT_TRUE(run.run_to_step(6));
  EXPECT_THAT(run.lost_spares, ::testing::ElementsAre(2));
}

TEST(StorageFailoverTest, AMemberThatReachesNoSpareCommitsNothing) {
  SimulatedRun run({.node_count = 3, .agent_count = 3, .transfer_timeout = transfer_timeout});
  run.start_epoch({0}, {1, 2});
  ASSERT_TRUE(run.run_to_step(2));
  run.cut_link(0, 1);
  run.cut_link(0, 2);
  EXPECT_FALSE(run.run_to_step(4));
}

TEST(StorageFailoverTest, CheckpointCompletesIfAllDisksExceedTheTransferTimeout) {
  SimulatedRun run({.node_count = 6, .transfer_timeout = transfer_timeout / 8});
  run.disk_hook = [&](NodeId) { run.simulation.get_scheduler().sleep_for(300ms); };
  run.start_epoch_on_first_nodes(6);
  EXPECT_TRUE(run.run_to_step(2));
}

}  // namespace
}  // namespace reprise::testing
