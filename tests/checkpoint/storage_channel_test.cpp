#include "checkpoint/storage_channel.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace reprise::testing
