// `reprise run --hostfile`, mostly without a shared run directory.
#include "launch/test_cluster.hpp"
#include "output/read_tree.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class HostFile : public ClusterTest {
 protected:
  [[nodiscard]] Arguments create_command(const Arguments& options, const Arguments& program,
                                         const std::string& run_name = "run") const {
    const Arguments common{reprise,           "run",
                           "--hostfile",      host_file,
                           "--ssh-config",    ssh_config,
                           "--workers=1",     "--option=may_spin=false",
                           "--run-directory", local_directory / run_name};
    return concatenate(concatenate(concatenate(common, options), {"--"}), program);
  }

  const fs::path run_directory = local_directory / "run";
  const Arguments frequent_checkpoints{"--checkpoint-interval", "0.2"};
};

TEST_F(HostFile, RunsOnEveryHostAndLeavesTheResultsWithTheLauncher) {
  const std::string report = directory / "report.json";
  const auto result =
      run_command(create_command({"--spares=1", "--profile", "--report", report}, {step_program, "200"}));
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("200"));
  expect_no_run_processes();

  const auto status = read_status(run_directory);
  EXPECT_EQ(status["state"], "finished");
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    EXPECT_EQ(status["nodes"][index]["host"], hosts[index]);
    EXPECT_TRUE(exists(get_disk(hosts[index]) / "run" / ("node-" + std::to_string(index))));
  }
  EXPECT_GE(nlohmann::json::parse(read_file(report))["tasks_issued"], 200 * 9);
  EXPECT_EQ(run_command({reprise, "explain", "--run-directory", run_directory}).exit_status, 0);
  EXPECT_TRUE(exists(run_directory / "diagnostics/profile/2"));
  EXPECT_TRUE(exists(run_directory / "diagnostics/timeline.json"));
}

TEST_F(HostFile, ResizeAndDrainMoveTheRunToOtherHosts) {
  const std::string report = directory / "report.json";
  BackgroundCommand run(
      create_command(concatenate(frequent_checkpoints, {"--nodes=2", "--report", report}), {step_program, "4000"}));
  wait_for_status(run_directory, has_checkpoint);
  write_file(directory / "further-hosts", "wave3\nwave4\n");
  const auto resize = run_command(
      {reprise, "resize", "--run-directory", run_directory, "--nodes=4", "--hostfile", directory / "further-hosts"});
  ASSERT_EQ(resize.exit_status, 0) << resize;
  const auto drain = run_command({reprise, "drain", "--run-directory", run_directory, "0", "1"});
  ASSERT_EQ(drain.exit_status, 0) << drain;
  for (const char* host : {"wave1", "wave2"}) {
    wait_until([&] { return list_run_processes(host).empty(); });
    remove_all(get_disk(host) / "run");
  }
  const auto result = run.wait();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("4000"));
  EXPECT_EQ(read_status(run_directory)["nodes"][3]["host"], "wave4");
  EXPECT_TRUE(nlohmann::json::parse(read_file(report))["recoveries"].empty()) << result;
  expect_no_run_processes();
}

TEST_F(HostFile, AMachineWithNoticeGetsNoNewAgentBeforeItIsTaken) {
  const std::string report = directory / "report.json";
  BackgroundCommand run(
      create_command(concatenate(frequent_checkpoints, {"--report", report}), {step_program, "1000000"}));
  wait_for_status(run_directory, has_checkpoint);
  kill_agents("wave2", SIGTERM);
  auto status = wait_for_status(run_directory, [](const auto& next) { return next["nodes"][1]["state"] == "drained"; });
  for (int count = 0; count < 10; ++count) {
    status = wait_for_status(run_directory, [&](const auto& next) {
      return next["last_acknowledged_position"] > status["last_acknowledged_position"];
    });
  }
  EXPECT_EQ(status["nodes"][1]["state"], "drained");
  crash_host("wave2");
  kill(run.get_pid(), SIGTERM);
  const auto result = run.wait();
  EXPECT_EQ(result.exit_status, 143) << result;
  EXPECT_TRUE(nlohmann::json::parse(read_file(report))["recoveries"].empty()) << result;
}

TEST_F(HostFile, AReplacementWithTheSameNameAndANewAddressBecomesActive) {
  BackgroundCommand run(create_command(frequent_checkpoints, {step_program, "1000000"}));
  wait_for_status(run_directory, has_checkpoint);
  crash_host("wave3");
  remove_all(get_disk("wave3"));
  std::string names = read_file(directory / "names");
  write_file(directory / "names", names.replace(names.find("192.0.2.3 "), 9, "192.0.2.33"));
  const auto count_active_nodes = [](const auto& status) { return std::ranges::count_if(status["nodes"], is_running); };
  wait_for_status(run_directory, [&](const auto& status) { return count_active_nodes(status) == 3; });
  start_host("wave3");
  run_on_host("wave3", "ip address flush dev eth0; ip address add 192.0.2.33/24 dev eth0");
  const auto handover =
      wait_for_status(run_directory, [&](const auto& status) { return count_active_nodes(status) == 4; });
  const auto status = wait_for_status(run_directory, [&](const auto& next) {
    return next["last_acknowledged_position"] > handover["last_acknowledged_position"];
  });
  EXPECT_EQ(status["epoch"], handover["epoch"]) << run.read_standard_error();
  kill(run.get_pid(), SIGTERM);
  EXPECT_EQ(run.wait().exit_status, 143);
}

TEST_F(HostFile, LocalOutputFilesAreCollectedOnTheLaunchersHost) {
  const std::string program = REPRISE_BINARY_DIRECTORY "/test-bin/output_program";
  const auto run = run_command(create_command({"--output-location=local"}, {program, local_directory / "output", "3"}));
  ASSERT_EQ(run.exit_status, 0) << run;
  EXPECT_TRUE(exists(get_disk("wave4") / "output/step-2-6"));
  crash_host("wave4");
  const auto result =
      run_command({reprise, "collect", "--run-directory", run_directory, "--ssh-config", ssh_config, "--timeout=10"});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("skipping wave4"));
  run_command({program, directory / "expected", "3"});
  EXPECT_EQ(read_tree(local_directory / "output"), read_tree(directory / "expected"));
}

TEST_F(HostFile, PassesTextEnvironmentAndExitStatusUnchanged) {
  const std::string text = "it's \"$(echo expanded)\"; `echo expanded` * \\ \xFF\n";
  // The path of the reprise command is the only variable part of the remote command line.
  const fs::path working_directory = shared_directory / "it's $HOME; a b";
  create_directory(working_directory);
  copy(reprise, working_directory / "reprise");
  fs::create_directory_symlink(REPRISE_BINARY_DIRECTORY "/lib", shared_directory / "lib");
  Arguments command =
      create_command({"--nodes=2"}, {"sh", "-c", R"(printf '%s|%s|' "$0" "$TIDE"; pwd; exit 7)", text}, "run $(id)");
  command[0] = working_directory / "reprise";
  const auto result = run_command(concatenate({"env", "TIDE=" + text}, command), default_timeout, working_directory);
  EXPECT_EQ(result.exit_status, 7) << result;
  EXPECT_EQ(result.standard_output, text + '|' + text + '|' + working_directory.string() + '\n');
}

TEST_F(HostFile, SurvivesTheCrashOfTheCoordinatorsHostAndTakesItBack) {
  BackgroundCommand run(create_command(frequent_checkpoints, {step_program, "4000"}));
  wait_for_status(run_directory, has_checkpoint);
  crash_host("wave1");
  wait_for_status(run_directory,
                  [](const auto& status) { return is_running(status) && status["nodes"][0]["state"] == "failed"; });
  start_host("wave1");
  wait_for_status(run_directory, [](const auto& status) { return status["nodes"][0]["state"] == "running"; });
  const auto result = run.wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("4000"));
}

TEST_F(HostFile, LosesNoOutputThatIsInTransitWhenAConnectionBreaks) {
  BackgroundCommand run(create_command(frequent_checkpoints, {step_program, "2000"}));
  wait_for_status(run_directory, has_checkpoint);
  const pid_t coordinator_ssh_pid = list_children(run.get_pid()).at(0);
  kill(coordinator_ssh_pid, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds(2));  // Ten checkpoint intervals.
  kill(coordinator_ssh_pid, SIGKILL);
  const auto result = run.wait();
  EXPECT_THAT(result.standard_error, HasSubstr("lost the connection to node 0"));
  EXPECT_EQ(result.standard_output, get_expected_output("2000"));
}

TEST_F(HostFile, StopsOnSigtermAndResumesOnFewerHostsInAnotherOrder) {
  BackgroundCommand run(create_command({}, {step_program, "2000"}));
  wait_for_step(run);
  kill(run.get_pid(), SIGTERM);
  const auto first = run.wait();
  ASSERT_EQ(first.exit_status, 143) << first;
  expect_no_run_processes();
  EXPECT_GT(read_status(run_directory)["last_acknowledged_position"], 0) << first;

  write_file(host_file, "wave4\nwave3\nwave2\n");
  const auto second = run_command(create_command({"--resume"}, {step_program, "2000"}));
  EXPECT_EQ(second.exit_status, 0) << second;
  EXPECT_EQ(first.standard_output + second.standard_output, get_expected_output("2000"));
}

TEST_F(HostFile, LeavesNoProcessAfterCtrlCOrTheLaunchersDeath) {
  for (const int signal_number : {SIGINT, SIGKILL}) {
    const std::string name = std::to_string(signal_number);
    BackgroundCommand run(create_command(frequent_checkpoints, {step_program, "100000"}, name));
    wait_for_status(local_directory / name, has_checkpoint);
    const std::vector<pid_t> ssh_pids = list_children(run.get_pid());
    EXPECT_EQ(ssh_pids.size(), hosts.size());
    kill(-run.get_pid(), signal_number);
    EXPECT_EQ(run.wait().exit_status, 128 + signal_number);
    expect_no_run_processes();
    EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(ssh_pids, is_alive); }, std::chrono::seconds(10)));
  }
}

TEST_F(HostFile, OutlivesItsTerminal) {
  const int terminal = posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC);
  ASSERT_EQ(unlockpt(terminal), 0);
  BackgroundCommand run(concatenate({"sh", "-c", R"(exec "$@" > "$0" 2>&1)", ptsname(terminal)},
                                    create_command({}, {step_program, "1000"})));
  char first_byte = 0;
  ASSERT_EQ(read(terminal, &first_byte, 1), 1);
  close(terminal);
  kill(run.get_pid(), SIGHUP);
  EXPECT_EQ(run.wait().exit_status, 0);
  const std::string saved_output = read_file(run_directory / "stdout");
  EXPECT_THAT(saved_output, HasSubstr("checksum"));
  EXPECT_TRUE(get_expected_output("1000").ends_with(saved_output));
}

TEST_F(HostFile, TwoRunsShareTheHosts) {
  BackgroundCommand first(create_command(frequent_checkpoints, {step_program, "100000"}, "first"));
  wait_for_status(local_directory / "first", has_checkpoint);
  // Nothing but the node's index is on the agent's command line.
  EXPECT_THAT(list_run_processes("wave2"),
              ::testing::Contains(::testing::Pair(::testing::_, reprise + '\0' + "remote-agent" + '\0' + '1' + '\0')));
  const auto second = run_command(create_command({"--nodes=6"}, {step_program, "300"}, "second"));
  EXPECT_EQ(second.standard_output, get_expected_output("300")) << second;
  EXPECT_THAT(run_command(create_command({"--overwrite"}, {step_program, "3"}, "first")).standard_error,
              HasSubstr("still active"));
  EXPECT_TRUE(is_running(read_status(local_directory / "first")));
}

TEST_F(HostFile, KeepsAnEarlierRunThatOnlyTheHostsCanSee) {
  const fs::path marker = get_disk("wave3") / "run/node-1/agent-state.0";
  create_directories(marker.parent_path());
  write_file(marker, "earlier");
  const auto refused = run_command(create_command({}, {step_program, "3"}));
  EXPECT_EQ(refused.exit_status, 1);
  EXPECT_THAT(refused.standard_error, HasSubstr("(wave3): " + run_directory.string() + " holds an earlier run"));
  EXPECT_TRUE(exists(marker));
  const CommandResult overwritten = run_command(create_command({"--overwrite"}, {step_program, "3"}));
  EXPECT_EQ(overwritten.exit_status, 0) << overwritten;
  EXPECT_FALSE(exists(marker));
}

TEST_F(HostFile, NamesTheHostThatCannotStart) {
  const auto expect_error = [&](const Arguments& options, const std::string& program, const std::string& message) {
    const auto result = run_command(create_command(concatenate({"--overwrite"}, options), {program, "3"}));
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    expect_no_run_processes();
  };
  for (const char* host : {"wave1", "wave2", "wave4"}) fs::create_symlink(step_program, get_disk(host) / "model");
  expect_error({}, local_directory / "model", "node 2 (wave3): cannot find an executable program");
  expect_error({"--checkpoint-directory", local_directory / "saved"}, step_program, "shared file system");
  expect_error({"--spares=4"}, step_program, "--spares 4");
  // The login host runs no sshd.
  for (const auto& [content, message] :
       std::map<std::string, std::string>{{"wave1\nlogin\n", "cannot start node 1 (login)"},
                                          {"# none\n", "lists no host"},
                                          {"-oPort=1\n", "invalid host"},
                                          {"wave1:7400\nwave1:7402\n", "7402"},
                                          {"wave1\nlocalhost\n", "cannot reach \"localhost\""}}) {
    write_file(host_file, content);
    expect_error({}, step_program, message);
  }
}

}  // namespace
}  // namespace reprise::testing
