// The simulator's own fault model.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <mutex>
#include <set>

#include "network/endpoint.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

/// Returns every content of "/file" that was seen after `update` and a power loss. It starts as a durable "old".
std::set<std::string> collect_outcomes(const std::function<void(Disk&)>& update) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Simulation simulation(seed);
    Machine& machine = simulation.add_machine("host");
    machine.get_disk().restore_snapshot({{"/file", "old"}});
    update(machine.get_disk());
    machine.lose_power();
    outcomes.insert(read_file(machine.get_disk(), "/file"));
  }
  return outcomes;
}

void replace_file(Disk& disk, bool is_file_synced, bool is_directory_synced) {
  const auto file = disk.open_file("/temporary", OpenMode::replace);
  file->write(0, "new");
  if (is_file_synced) file->sync();
  disk.rename("/temporary", "/file");
  if (is_directory_synced) disk.sync_directory("/");
}

TEST(SimulatedDiskTest, KeepsAtomicallyWrittenFile) {
  EXPECT_THAT(collect_outcomes([](Disk& disk) { write_file_atomically(disk, "/file", "new"); }), ElementsAre("new"));
}

TEST(SimulatedDiskTest, MayLoseRenameWithoutDirectorySync) {
  EXPECT_THAT(collect_outcomes([](Disk& disk) { replace_file(disk, true, false); }), ElementsAre("new", "old"));
}

TEST(SimulatedDiskTest, MayLoseOrTearContentWithoutFileSync) {
  const auto outcomes = collect_outcomes([](Disk& disk) { replace_file(disk, false, true); });
  EXPECT_THAT(outcomes, ::testing::IsSupersetOf({"", "n", "new"}));
}

TEST(SimulatedDiskTest, CreateDirectoriesCompletesWorkOfKilledProcess) {
  for (const char* path : {"/a", "/a/b/"}) {
    Simulation simulation(1);
    SimulatedDisk& disk = simulation.add_machine("host").get_disk();
    disk.create_directory("/a");
    create_directories(disk, path);
    EXPECT_EQ(disk.get_durable_snapshot(), disk.get_visible_snapshot());
  }
}

TEST(SimulatedDiskTest, RefusesGrowthWhileFull) {
  Simulation simulation(1);
  SimulatedDisk& disk = simulation.add_machine("host").get_disk();
  const auto file = disk.open_file("/file", OpenMode::update);
  disk.set_full(true);
  EXPECT_THROW(file->write(0, "bytes"), std::system_error);
  EXPECT_THROW(disk.create_directory("/directory"), std::system_error);
  disk.set_full(false);
  file->write(0, "bytes");
  EXPECT_EQ(read_file(disk, "/file"), "bytes");
}

TEST(SimulatedProcessTest, StopsWhilePausedAndRunsNoDestructorWhenKilled) {
  Simulation simulation(1);
  int tick_count = 0;
  Process& process = simulation.add_machine("host").start_process([&](Process& platform) {
    const std::shared_ptr<void> guard(nullptr, [&](void*) { tick_count = -1; });
    while (true) {
      platform.get_clock().sleep_for(1s);
      ++tick_count;
    }
  });
  simulation.run_for(2500ms);
  process.pause();
  simulation.run_for(1h);
  EXPECT_EQ(tick_count, 2);
  process.resume();
  simulation.run_for(500ms);
  process.kill();
  simulation.run_for(1h);
  EXPECT_EQ(tick_count, 3);
}

TEST(SimulatedProcessTest, KeepsExceptionsOfThreadsApart) {
  Simulation simulation(1);
  std::vector<std::string> messages;
  const auto rethrow_after = [&](Clock& clock, const std::string& message, Duration delay) {
    try {
      try {
        throw std::runtime_error(message);
      } catch (...) {
        clock.sleep_for(delay);
        throw;
      }
    } catch (const std::runtime_error& error) {
      messages.emplace_back(error.what());
    }
  };
  simulation.add_machine("host").start_process([&](Process& platform) {
    const auto thread = platform.start_thread([&] { rethrow_after(platform.get_clock(), "second", 2s); });
    rethrow_after(platform.get_clock(), "first", 1s);
  });
  simulation.run_for(1h);
  EXPECT_THAT(messages, ElementsAre("first", "second"));
}

TEST(SimulatedProcessTest, MonitorExcludesThreadsThatBlock) {
  Simulation simulation(1);
  int total = 0;
  simulation.add_machine("host").start_process([&](Process& platform) {
    const auto monitor = platform.create_monitor();
    std::vector<std::unique_ptr<Thread>> threads(10);
    for (auto& thread : threads) {
      thread = platform.start_thread([&] {
        const std::scoped_lock lock(*monitor);
        const int value = total;
        platform.get_clock().sleep_for(1ms);
        total = value + 1;
      });
    }
  });
  simulation.run_for(1h);
  EXPECT_EQ(total, 10);
}

TEST(SimulatedProcessTest, ReportsUncaughtException) {
  Simulation simulation(1);
  simulation.add_machine("host").start_process([](Process&) { throw std::runtime_error("failure"); });
  EXPECT_THROW(simulation.run_for(1s), std::runtime_error);
}

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  SimulatedNetworkTest() {
    const Credentials credentials{"secret", "run", "test"};
    server_machine_.start_process([=](Process& platform) {
      Endpoint server(platform, credentials, platform.get_network().listen({"server", 1}));
      while (const auto event = server.receive(no_timeout)) {
        if (event->kind == ConnectionEvent::Kind::frame) server.send(event->connection, event->data);
      }
    });
    simulation_.run_for(1s);
    client_.emplace(simulation_.add_machine("client").start_process(
                        [](Process& platform) { platform.get_clock().sleep_for(no_timeout); }),
                    credentials);
    connection_ = client_->connect({"server", 1});
    EXPECT_EQ(receive_data(1s), "");
  }

  std::optional<std::string> receive_data(Duration timeout) {
    const auto event = client_->receive(timeout);
    return event ? std::optional<std::string>(event->data) : std::nullopt;
  }
  void send_frame(std::string_view frame) { client_->send(connection_, frame); }
  SimulatedNetwork& get_network() { return simulation_.get_network(); }
  Machine& get_server_machine() { return server_machine_; }

 private:
  Simulation simulation_{1};
  Machine& server_machine_ = simulation_.add_machine("server");
  std::optional<Endpoint> client_;
  ConnectionId connection_ = 0;
};

TEST_F(SimulatedNetworkTest, DeliversAfterOneWayPartitionHeals) {
  get_network().block_link("server", "client");
  send_frame("echo");
  EXPECT_EQ(receive_data(20s), std::nullopt);
  get_network().unblock_links();
  EXPECT_EQ(receive_data(20s), "echo");
}

TEST_F(SimulatedNetworkTest, ResetsConnectionOnlyAfterReboot) {
  get_server_machine().lose_power();
  send_frame("echo");
  EXPECT_EQ(receive_data(20s), std::nullopt);
  get_server_machine().start_process([](Process&) {});
  EXPECT_EQ(receive_data(20s), "Connection reset by peer");
}

}  // namespace
}  // namespace reprise::simulation
