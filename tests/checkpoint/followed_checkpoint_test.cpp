#include "supervision/followed_checkpoint.hpp"

#include <gtest/gtest.h>

#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

// A new epoch interrupts the reads that a server relays, and it is then that the follower is needed.
TEST(FollowedCheckpoint, ReadsItsLogWhileEpochsChange) {
  SimulatedRun run({.workload = {.log_bytes_per_step = std::size_t{8} << 20}});
  run.start_epoch_on_first_nodes(4);
  ASSERT_TRUE(run.run_to_step(1));
  ProgramConfig config;
  config.secret = "secret";
  config.run_id = "run";
  config.resume_record = encode_commit_record(run.record.value());
  for (NodeId id = 0; id < 4; ++id) {
    const std::string host = "node" + std::to_string(id);
    config.storage_peers.push_back({id, host, {host, 7000}});
  }
  std::optional<std::size_t> read_size;
  simulation::Machine& machine = run.simulation.add_machine("follower");
  machine.start_process([&](Platform& platform) {
    const auto checkpoint = open_followed_checkpoint(platform, config);
    machine.start_process([&](Platform& agent) {
      for (std::uint64_t epoch = 2; epoch < 20; ++epoch) {
        agent.get_clock().sleep_for(1ms);
        run.get_server(0).set_membership(epoch, config.storage_peers, {});
      }
    });
    std::string log;
    EXPECT_NO_THROW(log = checkpoint->read_log(0, std::size_t{4} << 20));
    read_size = log.size();
  });
  run.simulation.run_for(10s);
  EXPECT_EQ(read_size, std::size_t{4} << 20);
}

}  // namespace
}  // namespace reprise::testing
