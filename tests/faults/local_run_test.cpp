// Faults under `reprise run`. LocalRun::finish() checks the output, the files and the resumed positions.
#include <gmock/gmock.h>

#include "faults/fault_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

const Arguments four_nodes{"--nodes", "4"};

bool has_three_etcd_members(const Json& status) {
  return has_checkpoint(status) && status.at("etcd_nodes").size() == 3;
}

enum class Target { program, agent, node };

struct SingleFault {
  std::string name;
  Workload workload;
  Target target;
  int signal_number;
  std::vector<int> nodes;
};

void PrintTo(const SingleFault& fault, std::ostream* stream) { *stream << fault.name; }

class LocalFault : public ::testing::TestWithParam<SingleFault> {};

TEST_P(LocalFault, ResumesFromTheLastCheckpoint) {
  const SingleFault& fault = GetParam();
  LocalRun run(fault.workload, {"--nodes", fault.nodes.size() > 1 ? "5" : "4"});
  run.wait_for(has_checkpoint);
  for (const int node : fault.nodes) {
    if (fault.target == Target::program) send_signal(run.find_program(node), fault.signal_number);
    if (fault.target == Target::agent) send_signal(run.find_agent(node), fault.signal_number);
    if (fault.target == Target::node) signal_tree(run.find_agent(node), fault.signal_number);
  }
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

INSTANTIATE_TEST_SUITE_P(
    LocalRun, LocalFault,
    ::testing::Values(SingleFault{"KillProgram", Workload::dunmere, Target::program, SIGKILL, {2}},
                      SingleFault{"StopProgram", Workload::steps, Target::program, SIGSTOP, {1}},
                      SingleFault{"KillAgent", Workload::dunmere, Target::agent, SIGKILL, {3}},
                      SingleFault{"StopAgent", Workload::dunmere, Target::agent, SIGSTOP, {1}},
                      SingleFault{"StopNode", Workload::coastal, Target::node, SIGSTOP, {2}},
                      SingleFault{
                          "KillProgramOfCoordinator", Workload::steps_with_loop_state, Target::program, SIGKILL, {0}},
                      SingleFault{"KillCoordinator", Workload::coastal, Target::node, SIGKILL, {0}},
                      SingleFault{"StopCoordinator", Workload::steps, Target::node, SIGSTOP, {0}},
                      SingleFault{"KillTwoNodes", Workload::dunmere, Target::node, SIGKILL, {0, 4}},
                      SingleFault{"StopTwoNodes", Workload::dunmere, Target::node, SIGSTOP, {1, 2}},
                      SingleFault{"StopMajority", Workload::steps, Target::node, SIGSTOP, {0, 1, 2}},
                      SingleFault{"KillAllAgents", Workload::steps, Target::agent, SIGKILL, {0, 1, 2, 3, 4}}),
    [](const auto& information) { return information.param.name; });

TEST(LocalRun, RestartsFromTheBeginningBeforeTheFirstCheckpoint) {
  const TemporaryDirectory directory;
  BackgroundRun run(
      {"--nodes", "3", "--workers", "1", "--checkpoint-interval", "0", "--run-directory", directory.get_path()},
      {step_program, "1000"});
  const Json status = wait_for_status(directory.get_path(), is_running);
  wait_until([&] { return run.get_command().read_standard_output().size() > 1000; });
  signal_tree(read_process_state(status["nodes"][0]["pid"]).parent, SIGKILL);
  const RunResult result = run.wait();
  EXPECT_EQ(result.standard_output, run_command({step_program, "1000"}).standard_output) << result;
  EXPECT_EQ(result.report.at("recoveries").at(0).at("resumed_position"), 0);
}

TEST(LocalRun, TheReportAndExplainGiveTheTimeLostWithRepeatedWork) {
  const TemporaryDirectory directory;
  BackgroundRun run(
      {"--nodes", "2", "--workers", "1", "--checkpoint-interval", "0", "--run-directory", directory.get_path()},
      {step_program, "1500"});
  const Json status = wait_for_status(directory.get_path(), is_running);
  wait_until([&] { return run.get_command().read_standard_output().find("step 500 ") != std::string::npos; });
  send_signal(status["nodes"][1]["pid"], SIGKILL);
  const Json recovery = run.wait().report.at("recoveries").at(0);
  EXPECT_GT(recovery.at("repeated_seconds"), 0.5);  // The tasks of 500 steps sleep for 1 s.
  EXPECT_NEAR(recovery.at("lost_seconds"),
              recovery.at("seconds").get<double>() + recovery.at("repeated_seconds").get<double>(), 1e-6);
  const std::string text =
      run_command({get_program_path("reprise"), "explain", "--run-directory", directory.get_path()}).standard_output;
  EXPECT_THAT(text, HasSubstr("time lost"));
  EXPECT_THAT(text, HasSubstr("signal 9"));
}

TEST(LocalRun, ASpareReplacesAPausedNodeWhichReturnsAsASpare) {
  LocalRun run(Workload::dunmere, {"--nodes", "3", "--spares", "1"});
  const Json before = run.wait_for(has_checkpoint);
  EXPECT_EQ(before["nodes"][3]["state"], "spare");
  const pid_t agent = run.find_agent(1);
  signal_tree(agent, SIGSTOP);
  const Json after = run.wait_for_recovery(before, 3);
  EXPECT_EQ(after["nodes"][1]["state"], "failed");
  EXPECT_EQ(after["nodes"][3]["rank"], 1);
  signal_tree(agent, SIGCONT);
  run.wait_for([](const Json& status) { return status["nodes"][1]["state"] == "spare"; });
  run.finish();
}

TEST(LocalRun, ADeposedCoordinatorLeavesTheOutputFilesIntact) {
  LocalRun run(Workload::coastal, four_nodes);
  const Json before = run.wait_for(has_checkpoint);
  const pid_t agent = run.find_agent(0);
  signal_tree(agent, SIGSTOP);
  run.wait_for_recovery(before, 3);
  signal_tree(agent, SIGCONT);
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

TEST(LocalRun, APausedCoordinatorRejoinsAfterTheOthersHaveMovedOn) {
  LocalRun run(Workload::dunmere, four_nodes, 2);
  const Json before = run.wait_for(has_checkpoint);
  const pid_t agent = run.find_agent(0);
  signal_tree(agent, SIGSTOP);
  const Json shrunk = run.wait_for_next_checkpoint(run.wait_for_recovery(before, 3));
  signal_tree(agent, SIGCONT);
  run.wait_for_recovery(shrunk, 4);
  const Json recoveries = run.finish();
  EXPECT_GE(recoveries.size(), 1);
  EXPECT_THAT(recoveries.dump(), ::testing::Not(HasSubstr("rejoins"))) << "a return is no restart";
}

TEST(LocalRun, CheckpointsContinueAfterEtcdLosesAMemberAndThenItsQuorum) {
  LocalRun run(Workload::steps, four_nodes, 6);
  for (const auto& [member_count, signal_number] : {std::pair(1, SIGKILL), {2, SIGKILL}, {3, SIGSTOP}}) {
    const Json status = run.wait_for(has_three_etcd_members);
    std::vector<pid_t> pids(member_count);
    for (int index = 0; index < member_count; ++index) pids[index] = run.find_etcd(status["etcd_nodes"][index]);
    for (const pid_t pid : pids) send_signal(pid, signal_number);
    run.wait_for([&](const Json& current) {
      return std::ranges::none_of(pids, is_alive) &&
             std::ranges::all_of(current["etcd_nodes"], [&](int node) { return run.find_etcd(node) != 0; });
    });
    run.wait_for_next_checkpoint(run.wait_for_next_checkpoint(run.observe_status()));
  }
  run.finish();
}

TEST(LocalRun, SurvivesTheLossOfTheHostsOfEtcdsQuorum) {
  LocalRun run(Workload::dunmere, {"--nodes", "5"}, 2);
  const Json status = run.wait_for(has_three_etcd_members);
  for (const int index : {0, 1}) signal_tree(run.find_agent(status["etcd_nodes"][index]), SIGSTOP);
  run.wait_for_next_checkpoint(run.wait_for_recovery(status, 3));
  run.finish();
}

TEST(LocalRun, LeavesNoEtcdFilesOfANodeThatIsPausedUntilTheEnd) {
  LocalRun run(Workload::steps, {"--nodes", "4"});
  signal_tree(run.find_agent(run.wait_for(has_checkpoint)["etcd_nodes"][0]), SIGSTOP);
  run.finish();
  for (int node = 0; node < 4; ++node) run.expect_no_etcd_files(node);
}

TEST(LocalRun, SurvivesFaultsAtEachStageOfARecovery) {
  LocalRun run(Workload::coastal, {"--nodes", "5"});
  Json status = run.wait_for(has_checkpoint);
  // During detection; then, since node 4 delays it, during the election; then during the fast-forward or the restore.
  signal_tree(run.find_agent(4), SIGSTOP);
  send_signal(run.find_program(1), SIGKILL);
  run.wait_for(
      [&](const Json& current) { return current["state"] == "recovering" || current["epoch"] > status["epoch"]; });
  signal_tree(run.find_agent(0), SIGKILL);
  for (const int delay_ms : {0, 30, 100}) {
    status =
        run.wait_for([&](const Json& current) { return is_running(current) && current["epoch"] > status["epoch"]; });
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
    // A killed node returns as a spare, whose failure would not end the epoch.
    const auto has_rank_one = [](const Json& node) { return node.at("rank") == 1; };
    signal_tree(run.find_agent(std::ranges::find_if(status.at("nodes"), has_rank_one)->at("index")), SIGKILL);
  }
  EXPECT_GE(run.finish().size(), 3);
}

struct Outage {
  std::string name;
  Workload workload;
  int node_count;
  std::vector<int> lost_disks;
  int resumed_node_count;
};

void PrintTo(const Outage& outage, std::ostream* stream) { *stream << outage.name; }

class TotalOutage : public ::testing::TestWithParam<Outage> {};

TEST_P(TotalOutage, Resumes) {
  const Outage& outage = GetParam();
  LocalRun run(outage.workload, {"--nodes", std::to_string(outage.node_count)});
  run.wait_for_next_checkpoint(run.wait_for(has_checkpoint));
  run.kill_all();
  EXPECT_EQ(run.observe_status()["state"], "interrupted");
  for (const int node : outage.lost_disks) remove_all(run.get_node_directory(node));
  run.resume({"--nodes", std::to_string(outage.resumed_node_count)});
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

INSTANTIATE_TEST_SUITE_P(LocalRun, TotalOutage,
                         ::testing::Values(Outage{"OneNode", Workload::steps_with_loop_state, 1, {}, 1},
                                           Outage{"TwoOfThreeDisksGone", Workload::dunmere, 3, {0, 1}, 3},
                                           Outage{"MoreNodes", Workload::coastal, 4, {0, 3}, 7},
                                           Outage{"FewerNodes", Workload::dunmere, 6, {0, 1}, 2}),
                         [](const auto& information) { return information.param.name; });

TEST(LocalRun, ResumesWithPermutedDirectories) {
  LocalRun run(Workload::dunmere, {"--nodes", "6"});
  run.wait_for(has_checkpoint);
  run.kill_all();
  remove_all(run.get_node_directory(5));
  for (int node = 4; node >= 0; --node) rename(run.get_node_directory(node), run.get_node_directory(node + 1));
  run.resume({"--nodes", "6"});
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

TEST(LocalRun, ResumesFromASharedDirectoryAlone) {
  const TemporaryDirectory shared_directory;
  LocalRun run(Workload::coastal, {"--nodes", "4", "--checkpoint-directory", shared_directory.get_path()});
  run.wait_for_next_checkpoint(run.wait_for(has_checkpoint));
  run.kill_all();
  for (int node = 0; node < 4; ++node) remove_all(run.get_node_directory(node));
  run.resume({"--nodes", "3", "--checkpoint-directory", shared_directory.get_path()});
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

TEST(LocalRun, WaitsAndSaysSoIfAllCopiesAreLost) {
  LocalRun run(Workload::dunmere, four_nodes);
  run.wait_for(has_checkpoint);
  run.kill_all();
  for (int node = 0; node < 4; ++node)
    rename(run.get_node_directory(node) / "checkpoints", run.get_path(std::to_string(node)));
  run.resume(four_nodes);
  const Json status = run.wait_for([](const Json& current) {
    return current["message"].get<std::string>().find("no running node has an intact copy") != std::string::npos;
  });
  EXPECT_EQ(status["state"], "recovering");
  EXPECT_THAT(status["message"].get<std::string>(), HasSubstr("waiting"));
  run.kill_all();
  for (int node = 0; node < 4; ++node) {
    remove_all(run.get_node_directory(node) / "checkpoints");
    rename(run.get_path(std::to_string(node)), run.get_node_directory(node) / "checkpoints");
  }
  run.resume(four_nodes);
  EXPECT_GT(run.finish().at(0).at("resumed_position"), 0);
}

}  // namespace
}  // namespace reprise::testing
