// The TCP transport under faults that it must survive without a restart.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "network/transport_factory.hpp"
#include "simulation/simulator/simulation.hpp"
#include "support/frame_exchange.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t node_count = 4;
constexpr std::uint32_t frame_count = 10;

std::string create_frame(std::uint32_t source, std::uint32_t destination, std::uint32_t index) {
  return fmt::format("{} {} {:{}}", source, destination, index, 1 + index * index * 500);
}

/// Sleeps stand for late starts and for tasks that outlast the handshake timeout.
void exchange_frames(Process& platform, Scheduler& scheduler, const TransportOptions& options) {
  const std::uint32_t node_index = options.credentials.node_index;
  platform.get_clock().sleep_for(scheduler.draw_duration(1us, 60s));
  const auto transport =
      create_transport(platform, platform.get_network().listen(options.addresses[node_index]), options);
  const auto run_task = [&] { platform.get_clock().sleep_for(scheduler.draw_chance(0.2) ? 70s : 1ms); };
  testing::FrameExchange{node_count, frame_count, create_frame, 1ms, run_task}.run_node(node_index, *transport);
}

std::uint64_t simulate_exchange(std::uint64_t seed) {
  Simulation simulation(seed);
  Scheduler& scheduler = simulation.get_scheduler();
  TransportOptions options;
  options.credentials = {"secret", "run", "transport", 1};
  options.unreachable_timeout = 60s;
  options.on_connection_lost = [](std::uint32_t peer, std::string_view reason) {
    ADD_FAILURE() << "lost the connection to node " << peer << ": " << reason;
  };
  for (std::uint32_t index = 0; index < node_count; ++index)
    options.addresses.push_back({fmt::format("n{}", index), 1});
  std::uint32_t finished_count = 0;
  for (std::uint32_t index = 0; index < node_count; ++index) {
    options.credentials.node_index = index;
    simulation.add_machine(options.addresses[index].host).start_process([&, options](Process& platform) {
      exchange_frames(platform, scheduler, options);
      ++finished_count;
    });
  }
  for (int round = 0; round < 10; ++round) {
    simulation.run_for(scheduler.draw_duration(1ms, 30s));
    const std::string& source = options.addresses[scheduler.draw_integer(node_count)].host;
    simulation.get_network().block_link(source, options.addresses[scheduler.draw_integer(node_count)].host);
    simulation.run_for(scheduler.draw_duration(1ms, 10s));
    simulation.get_network().unblock_links();
  }
  EXPECT_TRUE(simulation.run_until([&] { return finished_count == node_count; }, 1h));
  return scheduler.get_digest();
}

TEST(TransportSimulationTest, LosesNoFrameToLateStartsLongTasksAndPartitions) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate_exchange(seed);
  }
}

/// Node 0 sends to node 1 ten times a second, and `fault` strikes after `fault_time`. Returns node 0's loss reports.
int count_loss_reports(Duration fault_time, const std::function<void(Simulation&, Process& receiver)>& fault) {
  Simulation simulation(1);
  int report_count = 0;
  TransportOptions options;
  options.addresses = {{"sender", 1}, {"receiver", 1}};
  const auto start_node = [&](std::uint32_t index) -> Process& {
    options.credentials = {"secret", "run", "transport", 1, index};
    return simulation.add_machine(options.addresses[index].host).start_process([options, index](Process& platform) {
      const auto transport =
          create_transport(platform, platform.get_network().listen(options.addresses[index]), options);
      while (true) {
        if (index == 0) transport->send(1, std::string(10000, 'x'));
        transport->poll(100ms, [](std::uint32_t, std::string_view) {});
      }
    });
  };
  Process& receiver = start_node(1);
  options.on_connection_lost = [&](std::uint32_t peer, std::string_view) { report_count += peer == 1 ? 1 : 100; };
  start_node(0);
  simulation.run_for(fault_time);
  fault(simulation, receiver);
  simulation.run_for(20s);
  return report_count;
}

TEST(TransportSimulationTest, ReportsBrokenAndUnreachablePeersButNotBusyOnes) {
  const auto block_link = [](Simulation& simulation, Process&) {
    simulation.get_network().block_link("receiver", "sender");
  };
  EXPECT_EQ(count_loss_reports(0s, block_link), 1);
  EXPECT_EQ(count_loss_reports(1s, block_link), 1);
  EXPECT_EQ(count_loss_reports(1s, [](Simulation&, Process& receiver) { receiver.kill(); }), 1);
  EXPECT_EQ(count_loss_reports(1s, [](Simulation&, Process& receiver) { receiver.pause(); }), 0);
  EXPECT_EQ(count_loss_reports(0s, [](Simulation&, Process& receiver) { receiver.kill(); }), 0);
}

/// Returns whether a node has reported a lost connection. Otherwise the exchange must complete.
bool simulate_bit_flip(std::uint64_t seed) {
  Simulation simulation(seed);
  bool is_connection_lost = false;
  std::uint32_t finished_count = 0;
  TransportOptions options;
  options.addresses = {{"first", 1}, {"second", 1}};
  options.on_connection_lost = [&](std::uint32_t, std::string_view) { is_connection_lost = true; };
  for (std::uint32_t index = 0; index < 2; ++index) {
    options.credentials = {"secret", "run", "transport", 1, index};
    simulation.add_machine(options.addresses[index].host).start_process([&, options, index](Process& platform) {
      const auto transport =
          create_transport(platform, platform.get_network().listen(options.addresses[index]), options);
      testing::FrameExchange{2, 1 + static_cast<std::uint32_t>(seed % 3), create_frame, 1ms}.run_node(index,
                                                                                                      *transport);
      ++finished_count;
      while (true) transport->poll(no_timeout, [](std::uint32_t, std::string_view) { ADD_FAILURE(); });
    });
  }
  simulation.get_network().schedule_bit_flip(seed % 13);
  EXPECT_TRUE(simulation.run_until([&] { return is_connection_lost || finished_count == 2; }, 5min));
  return is_connection_lost;
}

TEST(TransportSimulationTest, NeitherDeliversNorWaitsForCorruptBytes) {
  int lost_count = 0;
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    lost_count += simulate_bit_flip(seed) ? 1 : 0;
  }
  EXPECT_GT(lost_count, 40);
  EXPECT_LT(lost_count, 360);
}

TEST(TransportSimulationTest, DependsOnlyOnSeed) {
  EXPECT_EQ(simulate_exchange(1), simulate_exchange(1));
  EXPECT_NE(simulate_exchange(1), simulate_exchange(2));
}

}  // namespace
}  // namespace reprise::simulation
