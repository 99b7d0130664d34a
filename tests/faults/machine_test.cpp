// Faults of separate machines under `reprise node`. Partitions and full disks need root, for namespaces.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include "faults/fault_run.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;

/// One network namespace for each machine, joined by a bridge in a further namespace. They end with their processes.
class BridgedNetwork {
 public:
  explicit BridgedNetwork(int machine_count) {
    for (int index = 0; index <= machine_count; ++index) {
      const auto& holder =
          holders_.emplace_back(std::make_unique<BackgroundCommand>(Arguments{"unshare", "--net", "sleep", "1000"}));
      wait_until([&] { return read_command_line(holder->get_pid()).starts_with("sleep"); });
    }
    run_on_bridge("ip link add switch up type bridge");
    for (int machine = 0; machine < machine_count; ++machine) {
      hosts.push_back("192.0.2." + std::to_string(machine + 1));
      wrappers.push_back(get_wrapper(machine));
      run_on_bridge("ip link add port" + std::to_string(machine) + " up master switch type veth peer name eth0 netns " +
                    std::to_string(holders_[machine]->get_pid()));
      run_script(machine,
                 "ip link set lo up && ip link set eth0 up && ip address add dev eth0 " + hosts.back() + "/24");
    }
  }

  static bool is_available() {
    return run_command({"unshare", "--net", "ip", "link", "add", "type", "bridge"}).exit_status == 0;
  }
  void disconnect(int machine) { run_on_bridge("ip link set nomaster dev port" + std::to_string(machine)); }
  void reconnect(int machine) { run_on_bridge("ip link set master switch dev port" + std::to_string(machine)); }
  /// Isolated machines cannot reach each other, but reach all others.
  void isolate(int machine) { run_on_bridge("bridge link set isolated on dev port" + std::to_string(machine)); }

  Arguments hosts;
  std::vector<Arguments> wrappers;

 private:
  [[nodiscard]] Arguments get_wrapper(std::size_t index) const {
    return {"nsenter", "--net", "--target", std::to_string(holders_[index]->get_pid())};
  }
  void run_script(std::size_t index, const std::string& script) {
    const CommandResult result = run_command(concatenate(get_wrapper(index), {"sh", "-c", script}));
    if (result.exit_status != 0) throw std::runtime_error(script + ": " + result.standard_error);
  }
  void run_on_bridge(const std::string& script) { run_script(holders_.size() - 1, script); }

  std::vector<std::unique_ptr<BackgroundCommand>> holders_;
};

void corrupt_files(const fs::path& directory) {
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    std::string content = read_file(entry.path());
    for (std::size_t index = 50; index < content.size(); index += 100) content[index] ^= 1;
    write_file(entry.path(), content);
  }
}

std::ptrdiff_t count_causes(const Json& recoveries, std::string_view text) {
  return std::count_if(recoveries.begin(), recoveries.end(), [&](const Json& recovery) {
    return recovery.at("cause").get<std::string>().find(text) != std::string::npos;
  });
}

class ReturningDisk : public ::testing::TestWithParam<std::string> {};

TEST_P(ReturningDisk, IsNotTrusted) {
  MachineRun run(Workload::dunmere, 4, 3);
  run.start_all_nodes();
  Json status = run.wait_for(has_checkpoint);
  const fs::path disk = run.get_node_directory(3);
  run.kill_node(3);
  remove_all(disk / "etcd");
  copy(disk, run.get_path("old"), fs::copy_options::recursive);
  run.start_node(3);
  status = run.wait_for_next_checkpoint(run.wait_for_recovery(status, 4));

  run.kill_node(3);
  status = run.wait_for_next_checkpoint(run.wait_for_recovery(status, 3));
  if (GetParam() == "corrupt") corrupt_files(disk);
  if (GetParam() != "corrupt") remove_all(disk);
  if (GetParam() == "old") rename(run.get_path("old"), disk);
  run.start_node(3);
  status = run.wait_for_next_checkpoint(run.wait_for_recovery(status, 4));
  // The returned node is now needed for the quorum and for its copies.
  run.kill_node(1);
  run.kill_node(2);
  EXPECT_GE(run.finish().size(), 3);
}

INSTANTIATE_TEST_SUITE_P(MachineRun, ReturningDisk, ::testing::Values("old", "empty", "corrupt"),
                         [](const auto& information) { return information.param; });

TEST(MachineRun, SparesReplaceTwoPausedNodesInOneSuccession) {
  MachineRun run(Workload::steps, 12, 2);
  run.start_all_nodes({"--spares", "2"});
  const Json status = run.wait_for(has_checkpoint);
  for (const int node : {4, 9}) run.signal_node(node, SIGSTOP);
  run.wait_for_recovery(status, 10);
  for (const int node : {4, 9}) run.kill_node(node);
  const Json recoveries = run.finish();
  EXPECT_EQ(count_causes(recoveries, "has failed too"), 1) << recoveries;
}

TEST(MachineRun, ANodeThatReturnsAfterTheEndOfTheRunExits) {
  MachineRun run(Workload::steps, 5, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (const int node : {3, 4}) run.signal_node(node, SIGSTOP);
  for (const int node : {0, 1, 2}) EXPECT_EQ(run.wait_for_node(node), 0);
  run.signal_node(3, SIGCONT);
  EXPECT_EQ(run.wait_for_node(3), 143);
  for (const int signal_number : {SIGTERM, SIGCONT}) run.signal_node(4, signal_number);
  EXPECT_EQ(run.wait_for_node(4), 143);
  for (const int node : {3, 4}) {
    EXPECT_THAT(read_file(run.get_node_directory(node) / "reprise.log"),
                ::testing::HasSubstr("the other nodes have exited"));
  }
  for (int node = 0; node < 5; ++node) run.expect_no_etcd_files(node);
}

TEST(MachineRun, AMinorityWaitsUntilAMajorityReturns) {
  MachineRun run(Workload::steps, 3, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (const int node : {1, 2}) run.kill_node(node);
  run.wait_for(
      [](const Json& status) { return status["message"].get<std::string>().starts_with("waiting for nodes: 1 of 3"); });
  for (const int node : {1, 2}) run.start_node(node);
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

TEST(MachineRun, ContinuesAfterAllAgentsRestartOneAfterAnother) {
  MachineRun run(Workload::dunmere, 3, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  // Only two agents are up at any time, one of them newly started, so no epoch forms until the end.
  for (const int node : {1, 2}) run.signal_node(node, SIGSTOP);
  for (const int node : {1, 2}) run.kill_node(node);
  run.start_node(1);
  run.wait_for(
      [](const Json& status) { return status["message"].get<std::string>().starts_with("waiting for nodes: 2 of 3"); });
  run.kill_node(0);
  for (const int node : {2, 0}) run.start_node(node);
  EXPECT_GT(run.finish().back().at("resumed_position"), 0);
}

TEST(MachineRun, ResumesAfterATotalOutageWithOneMachineDestroyed) {
  MachineRun run(Workload::dunmere, 4, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (int node = 0; node < 4; ++node) run.signal_node(node, SIGSTOP);
  for (int node = 0; node < 4; ++node) run.kill_node(node);
  run.observe_status();
  remove_all(run.get_node_directory(0));
  for (int node = 1; node < 4; ++node) run.start_node(node, {"--resume", "--startup-timeout", "1"});
  const Json recoveries = run.finish();
  EXPECT_GT(recoveries.at(0).at("resumed_position"), 0);
  EXPECT_EQ(count_causes(recoveries, "warning: the state of node 0 is unavailable"), 1) << recoveries;
}

TEST(MachineRun, ResumesWithoutOptionsAfterATotalOutageWithTwoOfNineMachinesDestroyed) {
  MachineRun run(Workload::dunmere, 9, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (int node = 0; node < 9; ++node) run.signal_node(node, SIGSTOP);
  for (int node = 0; node < 9; ++node) run.kill_node(node);
  run.observe_status();
  for (const int node : {0, 1}) remove_all(run.get_node_directory(node));
  for (int node = 2; node < 9; ++node) run.start_node(node, {"--resume"});
  const Json recoveries = run.finish();
  EXPECT_GT(recoveries.at(0).at("resumed_position"), 0);
  EXPECT_EQ(count_causes(recoveries, "warning"), 0) << recoveries;
}

TEST(MachineRun, ARolledBackDiskAndAStaleNodeWaitForTheNodeWithTheLastCheckpoint) {
  MachineRun run(Workload::dunmere, 3, 3);
  run.start_all_nodes();
  const Json first_status = run.wait_for(has_checkpoint);
  run.signal_node(1, SIGSTOP);
  run.kill_node(2);
  const fs::path disk = run.get_node_directory(1);
  copy(disk, run.get_path("old"), fs::copy_options::recursive);
  run.signal_node(1, SIGCONT);
  run.wait_for_next_checkpoint(run.wait_for_recovery(first_status, 2));
  for (const int node : {0, 1}) run.signal_node(node, SIGSTOP);
  for (const int node : {0, 1}) run.kill_node(node);
  const Json last_status = run.observe_status();
  remove_all(disk);
  rename(run.get_path("old"), disk);

  for (const int node : {1, 2}) run.start_node(node, {"--resume"});
  run.wait_for(
      [](const Json& status) { return status["message"].get<std::string>().find("only record") != std::string::npos; });
  run.start_node(0, {"--resume"});
  EXPECT_GE(run.finish().back().at("resumed_position"), last_status["last_acknowledged_position"]);
}

TEST(MachineRun, SurvivesAHangupAndTheShutdownOfOneMachine) {
  MachineRun run(Workload::steps, 4, 2);
  run.start_all_nodes({"--spares", "1"});
  const Json status = run.wait_for(has_checkpoint);
  for (const auto& node : status["nodes"]) {
    if (!node["pid"].is_null()) send_signal(read_process_state(node["pid"]).parent, SIGHUP);
  }
  run.signal_node(1, SIGTERM);
  EXPECT_EQ(run.wait_for_recovery(status, 3)["nodes"][3]["rank"], 1);
  run.kill_node(1);
  run.finish();
}

TEST(MachineRun, SigtermOnAllMachinesStopsAtACheckpoint) {
  MachineRun run(Workload::steps_with_loop_state, 3, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (int node = 0; node < 3; ++node) run.signal_node(node, SIGTERM);  // etcd receives it too.
  for (int node = 0; node < 3; ++node) EXPECT_EQ(run.wait_for_node(node), 143);
  const Json status = run.observe_status();
  EXPECT_EQ(status["state"], "stopped");
  run.start_all_nodes();
  for (int node = 0; node < 3; ++node) EXPECT_EQ(run.wait_for_node(node), 1) << "--resume is required";
  run.start_all_nodes({"--resume"});
  EXPECT_EQ(run.finish().at(0).at("resumed_position"), status["last_acknowledged_position"]);
}

TEST(MachineRun, ACutOffCoordinatorIsReplacedAndRejoins) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(4);
  MachineRun run(Workload::steps, 4, 4, network.hosts, network.wrappers);
  run.start_all_nodes();
  Json status = run.wait_for(has_checkpoint);
  // A cut between the printing of a batch and the sending of its count may repeat that batch. Without replies, the
  // coordinator completes its batch and holds the later lines, which it must not print after the cut.
  for (const int node : {1, 2, 3}) run.signal_node(node, SIGSTOP);
  for (const int node : {1, 2, 3}) run.wait_for_thread_states(node, "TD");
  run.wait_for_thread_states(0, "S");
  network.disconnect(0);
  for (const int node : {1, 2, 3}) run.signal_node(node, SIGCONT);
  status = run.wait_for_next_checkpoint(run.wait_for_recovery(status, 3));
  network.reconnect(0);
  run.wait_for_recovery(status, 4);
  run.finish();
}

TEST(MachineRun, RunsAroundACutBetweenTwoActiveNodes) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(4);
  MachineRun run(Workload::dunmere, 4, 1, network.hosts, network.wrappers);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (const int node : {1, 2}) network.isolate(node);
  const Json recoveries = run.finish();
  EXPECT_THAT(recoveries.at(0).at("cause").get<std::string>(), ::testing::HasSubstr("cannot reach"));
  EXPECT_EQ(count_causes(recoveries, "cannot reach"), 1) << recoveries;
}

TEST(MachineRun, RunsAroundACutBetweenTwoMachinesWithTwoNodesEach) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(4);
  Arguments hosts = network.hosts;
  std::vector<Arguments> wrappers = network.wrappers;
  for (int machine = 0; machine < 4; ++machine) {
    hosts.push_back(network.hosts[machine] + ":7410");
    wrappers.push_back(network.wrappers[machine]);
  }
  MachineRun run(Workload::dunmere, 8, 1, hosts, wrappers);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (const int machine : {1, 2}) network.isolate(machine);
  const Json recoveries = run.finish();
  EXPECT_EQ(recoveries.size(), 1) << recoveries;
}

TEST(MachineRun, CheckpointsContinueDuringACutBetweenTwoOfThreeNodes) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(3);
  MachineRun run(Workload::steps, 3, 4, network.hosts, network.wrappers);
  run.start_all_nodes({"--spares", "1"});
  run.wait_for(has_checkpoint);
  for (const int node : {1, 2}) network.isolate(node);
  for (int count = 0; count < 3; ++count) run.wait_for_next_checkpoint(run.observe_status());
  run.finish();
}

TEST(MachineRun, RunsAroundACutBetweenAnInnerNodeAndItsChild) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(10);
  MachineRun run(Workload::steps, 10, 2, network.hosts, network.wrappers);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  for (const int node : {1, 9}) network.isolate(node);
  const Json recoveries = run.finish();
  EXPECT_EQ(count_causes(recoveries, "has been silent") + count_causes(recoveries, "cannot reach"), 1) << recoveries;
}

TEST(MachineRun, TheOutcomeReachesANodeThatTheCoordinatorCannotReach) {
  if (!BridgedNetwork::is_available()) GTEST_SKIP() << "needs the privilege to create network namespaces";
  BridgedNetwork network(12);
  const TemporaryDirectory directory;
  write_file(directory / "secret", "the secret of this test");
  fs::permissions(directory / "secret", fs::perms::owner_read | fs::perms::owner_write);
  write_file(directory / "hosts", fmt::format("{}\n", fmt::join(network.hosts, "\n")));
  std::vector<std::unique_ptr<BackgroundCommand>> nodes;
  for (std::size_t index = 0; index < network.hosts.size(); ++index) {
    // The program uses no network, so the cut causes no failure.
    nodes.push_back(std::make_unique<BackgroundCommand>(concatenate(
        network.wrappers[index],
        {get_program_path("reprise"), "node", "--hostfile", directory / "hosts", "--index", std::to_string(index),
         "--secret-file", directory / "secret", "--run-directory", directory / "run", "--", "sh", "-c",
         R"(touch "$0/started"; until [ -e "$0/cut" ]; do sleep 0.05; done)", directory / "."})));
  }
  ASSERT_TRUE(wait_until([&] { return fs::exists(directory / "started"); }));
  for (const int node : {0, 9}) network.isolate(node);
  write_file(directory / "cut", "");
  for (const auto& node : nodes) EXPECT_EQ(node->wait(std::chrono::seconds(30)).exit_status, 0);
}

TEST(MachineRun, ANodeThatStartsWithAFullDiskWaitsForSpace) {
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
    GTEST_SKIP() << "needs the privilege to create a mount namespace";
  }
  for (const auto& [mount_options, message] : {std::pair("size=4k", "is unavailable until it can write"),
                                               std::pair("size=4k,nr_inodes=2", "waiting for disk space")}) {
    MachineRun run(Workload::steps, 1, 1);
    const fs::path disk = run.get_run_directory();
    create_directories(disk);
    ASSERT_EQ(mount("disk", disk.c_str(), "tmpfs", 0, mount_options), 0);
    write_file(disk / "filler", std::string(4096, ' '));
    run.start_all_nodes();
    ASSERT_TRUE(run.wait_for_message(0, message)) << message;
    ASSERT_EQ(mount("disk", disk.c_str(), "tmpfs", MS_REMOUNT, "size=400m,nr_inodes=1000"), 0);
    run.finish();
    umount2(disk.c_str(), MNT_DETACH);
  }
}

TEST(MachineRun, CheckpointsContinueWhileOneDiskIsFull) {
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
    GTEST_SKIP() << "needs the privilege to create a mount namespace";
  }
  MachineRun run(Workload::dunmere, 5, 2);
  const fs::path disk = run.get_node_directory(4);
  create_directories(disk);
  ASSERT_EQ(mount("disk", disk.c_str(), "tmpfs", 0, "size=200m"), 0);
  run.start_all_nodes();
  Json status = run.wait_for(has_checkpoint);
  // The space of deleted checkpoints is taken again at once.
  BackgroundCommand filler(
      {"sh", "-c", "while :; do cat /dev/zero >> \"$0\" 2> /dev/null; sleep 0.01; done", disk / "filler"});
  wait_until([&] { return fs::space(disk).available == 0; });
  for (int count = 0; count < 3; ++count) status = run.wait_for_next_checkpoint(run.observe_status());
  run.kill_node(1);
  EXPECT_GE(run.finish().size(), 1);
  umount2(disk.c_str(), MNT_DETACH);
}

}  // namespace
}  // namespace reprise::testing
