// Runs that lose, drain and gain nodes. finish() checks the output, the files and the resumed positions.
#include <gmock/gmock.h>

#include "faults/fault_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

CommandResult run_subcommand(const CheckedRun& run, const std::string& name, const Arguments& arguments) {
  return run_command(
      concatenate({get_program_path("reprise"), name, "--run-directory", run.get_run_directory()}, arguments));
}

std::vector<std::string> list_node_states(const Json& status) {
  std::vector<std::string> states;
  for (const Json& node : status.at("nodes")) states.push_back(node.at("state"));
  return states;
}

/// Returns the first status with `node_count` active nodes, all of which vote.
Json wait_for_active_voters(CheckedRun& run, int node_count) {
  return run.wait_for([&](const Json& status) {
    return has_checkpoint(status) && status.at("is_membership_settled") == true &&
           std::ranges::count_if(status.at("nodes"), is_running) == node_count;
  });
}

void wait_for_removal(CheckedRun& run, int node) {
  run.wait_for([&](const Json& status) {
    return is_running(status) && status.at("is_membership_settled") == true &&
           status["nodes"][node]["is_removed"] == true;
  });
}

TEST(MembershipTest, LosesMachinesOneAtATimeDownToThreeAndTakesOneBack) {
  MachineRun run(Workload::steps, 7, 4);
  run.permit_repeated_lines();
  run.start_all_nodes();
  wait_for_active_voters(run, 7);
  for (const int node : {0, 5, 1, 3}) {
    run.kill_node(node);
    remove_all(run.get_node_directory(node));
    wait_for_removal(run, node);
  }
  run.start_node(0);
  EXPECT_EQ(wait_for_active_voters(run, 4)["nodes"][0]["is_removed"], false);
  run.finish();
}

TEST(MembershipTest, RemovedNodesAreAMajorityOfTheHostListAndStillWaitForTheVoters) {
  MachineRun run(Workload::steps, 7, 4);
  run.permit_repeated_lines();
  run.start_all_nodes();
  wait_for_active_voters(run, 7);
  for (const int node : {0, 1, 2, 3}) {
    run.kill_node(node);
    wait_for_removal(run, node);
  }
  for (const int node : {4, 5, 6}) run.signal_node(node, SIGSTOP);
  for (const int node : {4, 5, 6}) run.kill_node(node);
  const Json last_status = run.observe_status();

  for (const int node : {0, 1, 2, 3}) run.start_node(node, {"--resume", "--startup-timeout", "0"});
  run.wait_for(
      [](const Json& status) { return status["message"].get<std::string>().starts_with("waiting for nodes: 0 of 3"); });
  for (const int node : {0, 1, 2, 3}) run.kill_node(node);
  for (const int node : {4, 5, 6}) run.start_node(node, {"--resume"});
  const Json recoveries = run.finish();
  ASSERT_EQ(recoveries.size(), 1) << recoveries;
  EXPECT_GE(recoveries[0].at("resumed_position"), last_status["last_acknowledged_position"]);
}

TEST(MembershipTest, DrainMovesTheCoordinatorAndRepeatsNoWork) {
  LocalRun run(Workload::steps, {"--nodes", "4", "--spares", "1"}, 3);
  run.wait_for(has_checkpoint);
  const CommandResult result = run_subcommand(run, "drain", {"0", "2"});
  ASSERT_EQ(result.exit_status, 0) << result;
  wait_until([&] { return run.find_agent(0) == 0 && run.find_agent(2) == 0; });
  for (const int node : {0, 2}) remove_all(run.get_node_directory(node));
  EXPECT_THAT(list_node_states(wait_for_active_voters(run, 3)),
              ::testing::ElementsAre("drained", "running", "drained", "running", "running"));
  EXPECT_THAT(run.finish(), IsEmpty());
}

TEST(MembershipTest, ResizeGrowsAndShrinksARunWithoutARecovery) {
  LocalRun run(Workload::steps, {"--nodes", "2"}, 4);
  run.wait_for(has_checkpoint);
  for (const int node_count : {5, 1, 3}) {
    const CommandResult result = run_subcommand(run, "resize", {"--nodes", std::to_string(node_count)});
    ASSERT_EQ(result.exit_status, 0) << result;
    const std::vector<std::string> states = list_node_states(run.observe_status());
    EXPECT_EQ(std::ranges::count(states, "running"), node_count);
    EXPECT_EQ(std::ranges::count(states, "drained"), 5 - node_count);
  }
  EXPECT_THAT(run.finish(), IsEmpty());
}

TEST(MembershipTest, ARunThatHasLeftItsFirstNodesResumesOnAnotherCount) {
  LocalRun run(Workload::steps, {"--nodes", "2"}, 3);
  run.wait_for(has_checkpoint);
  ASSERT_EQ(run_subcommand(run, "resize", {"--nodes", "5"}).exit_status, 0);
  ASSERT_EQ(run_subcommand(run, "drain", {"0", "1"}).exit_status, 0);
  const Json status = run.wait_for_next_checkpoint(run.observe_status());
  run.kill_all();
  run.resume({"--nodes", "2"});
  EXPECT_GE(run.finish().at(0).at("resumed_position"), status["last_acknowledged_position"]);
}

TEST(MembershipTest, ARefusedRequestNamesItsCauseAndChangesNothing) {
  LocalRun run(Workload::steps, {"--nodes", "2"}, 2);
  const Json status = run.wait_for(has_checkpoint);
  write_file(run.get_path("hosts"), "alder\n");
  const auto expect_refusal = [&](const std::string& name, const Arguments& arguments, const std::string& cause) {
    const CommandResult result = run_subcommand(run, name, arguments);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  };
  expect_refusal("drain", {"2"}, "the run has no node 2");
  expect_refusal("drain", {"0", "1"}, "no node would remain");
  expect_refusal("resize", {"--nodes", "3", "--hostfile", run.get_path("hosts")}, "a local run");
  EXPECT_THAT(run.finish(), IsEmpty());
  EXPECT_EQ(run.observe_status()["epoch"], status["epoch"]);
  expect_refusal("drain", {"1"}, "is finished");
}

TEST(MembershipTest, SigtermDrainsOneMachineWithoutARecovery) {
  MachineRun run(Workload::steps, 4, 3);
  run.start_all_nodes();
  wait_for_active_voters(run, 4);
  run.signal_node(0, SIGTERM);
  EXPECT_EQ(run.wait_for_node(0), 143);
  remove_all(run.get_node_directory(0));
  wait_for_removal(run, 0);
  EXPECT_THAT(run.finish(), IsEmpty());
}

TEST(MembershipTest, SigtermToMostMachinesInTurnStopsTheRun) {
  MachineRun run(Workload::steps_with_loop_state, 3, 3);
  run.start_all_nodes();
  wait_for_active_voters(run, 3);
  run.signal_node(2, SIGTERM);
  EXPECT_EQ(run.wait_for_node(2), 143);
  run.signal_node(1, SIGTERM);
  for (const int node : {0, 1}) EXPECT_EQ(run.wait_for_node(node), 143);
  const Json status = run.observe_status();
  EXPECT_EQ(status["state"], "stopped");
  run.start_all_nodes({"--resume"});
  EXPECT_EQ(run.finish().at(0).at("resumed_position"), status["last_acknowledged_position"]);
}

TEST(MembershipTest, ARunOutlivesEveryMachineOfItsHostListAndAnOutage) {
  MachineRun run(Workload::steps, 2, 4);
  run.permit_repeated_lines();
  run.start_all_nodes();
  wait_for_active_voters(run, 2);
  for (const int node : {2, 3, 4}) {
    run.join_node(node, node - 1);
    wait_for_active_voters(run, node + 1);
  }
  const CommandResult result = run_subcommand(run, "drain", {"0", "1"});
  ASSERT_EQ(result.exit_status, 0) << result;
  for (const int node : {0, 1}) {
    EXPECT_EQ(run.wait_for_node(node), 143);
    remove_all(run.get_node_directory(node));
  }
  const Json status = run.wait_for_next_checkpoint(wait_for_active_voters(run, 3));
  EXPECT_THAT(status["recent_messages"].dump(), Not(HasSubstr("cause: ")));
  for (const int node : {2, 3, 4}) run.signal_node(node, SIGSTOP);
  for (const int node : {2, 3, 4}) run.kill_node(node);
  for (const int node : {2, 3, 4}) run.join_node(node, node - 1, {"--resume"});
  EXPECT_GE(run.finish().at(0).at("resumed_position"), status["last_acknowledged_position"]);
}

TEST(MembershipTest, JoiningNeedsTheSecret) {
  MachineRun run(Workload::steps, 1, 1);
  run.start_all_nodes();
  run.wait_for(has_checkpoint);
  write_file(run.get_path("secret"), "the secret of another run");
  run.join_node(1, 0);
  const CommandResult result = run.wait_for_result(1);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("authentication failed"));
  EXPECT_EQ(run.observe_status()["nodes"].size(), 1);
  EXPECT_THAT(run.finish(), IsEmpty());
}

}  // namespace
}  // namespace reprise::testing
