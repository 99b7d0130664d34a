#include <set>

#include "launch/test_cluster.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class Slurm : public ClusterTest {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();
    if (!IsSkipped()) start_slurm();
  }

  /// `wrapper` starts `reprise SUBCOMMAND`.
  [[nodiscard]] Arguments create_command(const Arguments& wrapper, const std::string& subcommand,
                                         const Arguments& options, const Arguments& program) const {
    const Arguments common{reprise, subcommand, "--workers=1", "--option=may_spin=false"};
    return concatenate(concatenate(concatenate(concatenate(wrapper, common), options), {"--"}), program);
  }

  /// Submits the example script as job 1.
  void submit_job(const Arguments& options, const Arguments& program_arguments,
                  const Arguments& allocation = {"--nodes=3"}) const {
    const Arguments command{"env", "PATH=" + get_program_path("") + ":/usr/bin:/bin", "sbatch",
                            "--output=" + output_path, "--error=" + error_path};
    const Arguments script{fs::path(REPRISE_SOURCE_DIRECTORY) / "examples/slurm/reprise.sbatch", run_directory,
                           "--workers=1", "--option=may_spin=false", "--report=" + report_path};
    const auto result =
        run_command(concatenate(concatenate(concatenate(concatenate(command, allocation), script), options),
                                concatenate({"--", step_program}, program_arguments)));
    ASSERT_EQ(result.standard_output, "Submitted batch job 1\n") << result;
    wait_until([&] { return fs::exists(output_path) && read_file(output_path).find("step 50 ") != std::string::npos; });
  }

  static std::string wait_for_job_state(const std::set<std::string>& states) {
    std::string state;
    wait_until([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      std::istringstream(run_command({"squeue", "-h", "--states=all", "--job=1", "-o", "%T"}).standard_output) >> state;
      return states.contains(state) || state == "FAILED";
    });
    return state;
  }

  /// Returns the position from which the job has resumed, or 0.
  std::uint64_t finish_requeued_job() {
    EXPECT_EQ(wait_for_job_state({"PENDING", "COMPLETED"}), "PENDING") << read_file(error_path);
    expect_no_run_processes();
    EXPECT_EQ(wait_for_job_state({"COMPLETED"}), "COMPLETED") << read_file(error_path);
    const auto recoveries = nlohmann::json::parse(read_file(report_path)).at("recoveries");
    return recoveries.empty() ? 0 : recoveries[0].at("resumed_position").get<std::uint64_t>();
  }

  const fs::path run_directory = shared_directory / "run";
  const std::string output_path = shared_directory / "output";
  const std::string error_path = shared_directory / "error";
  const std::string report_path = shared_directory / "report.json";
};

TEST_F(Slurm, RunRestartsALostTask) {
  BackgroundCommand run(create_command({"env", "SLURM_LABELIO=1", "salloc", "--nodes=4", "--ntasks-per-node=2"}, "run",
                                       {"--run-directory", local_directory / "run", "--checkpoint-interval=0.2"},
                                       {step_program, "2000"}));
  EXPECT_EQ(wait_for_status(local_directory / "run", has_checkpoint)["nodes"][3]["host"], "wave4");
  kill_agents("wave1");
  wait_for_status(local_directory / "run",
                  [](const auto& status) { return status["epoch"] > 1 && status["nodes"][0]["state"] == "running"; });
  const auto result = run.wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("2000"));
  expect_no_run_processes();
}

TEST_F(Slurm, ResizeUsesTheAllocationAndADrainedHostCanBeReleased) {
  BackgroundCommand run(create_command(
      {"salloc", "--nodes=3"}, "run",
      {"--nodes=1", "--run-directory", run_directory, "--checkpoint-interval=0.2", "--report", report_path},
      {step_program, "4000"}));
  wait_for_status(run_directory, has_checkpoint);
  const auto run_subcommand = [&](const std::string& name, const Arguments& arguments) {
    return run_command(concatenate({reprise, name, "--run-directory", run_directory}, arguments));
  };
  write_file(directory / "further-hosts", "wave4\n");
  const auto refusal = run_subcommand("resize", {"--nodes=2", "--hostfile", directory / "further-hosts"});
  EXPECT_THAT(refusal.standard_error, HasSubstr("wave4 is not in the Slurm job's allocation"));
  const auto resize = run_subcommand("resize", {"--nodes=3"});
  ASSERT_EQ(resize.exit_status, 0) << resize;
  EXPECT_EQ(read_status(run_directory)["nodes"][2]["host"], "wave3");
  const auto drain = run_subcommand("drain", {"1"});
  ASSERT_EQ(drain.exit_status, 0) << drain;
  const auto release =
      run_command({"scontrol", "update", "JobId=1", "NodeList=wave1,wave3"}, default_timeout, directory.get_path());
  ASSERT_EQ(release.exit_status, 0) << release;
  const auto result = run.wait();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("4000"));
  EXPECT_TRUE(nlohmann::json::parse(read_file(report_path))["recoveries"].empty()) << result;
  expect_no_run_processes();
}

TEST_F(Slurm, RunReturnsTheProgramsStatusAndEndsOnCtrlC) {
  const Arguments allocation{"salloc", "--nodes=3"};
  const auto result = run_command(create_command(allocation, "run", {"--run-directory", shared_directory / "a"},
                                                 {step_program, "20", "exit-in-task"}));
  EXPECT_EQ(result.exit_status, 7) << result;

  BackgroundCommand run(
      create_command(allocation, "run", {"--run-directory", run_directory}, {step_program, "100000"}));
  wait_for_status(run_directory, is_running);
  kill(list_children(run.get_pid()).at(0), SIGINT);
  EXPECT_EQ(run.wait().exit_status, 130);
  expect_no_run_processes();
}

TEST_F(Slurm, TheJobSurvivesAFailedHost) {
  submit_job({"--checkpoint-interval=0.2"}, {"2000"});
  wait_for_status(run_directory, has_checkpoint);
  crash_host("wave3");
  run_command({"scontrol", "update", "NodeName=wave3", "State=DOWN", "Reason=test"});
  wait_until([&] { return read_status(run_directory)["state"] == "finished"; });
  EXPECT_EQ(read_file(output_path), get_expected_output("2000")) << read_file(error_path);
}

TEST_F(Slurm, TheScriptSavesAndRequeuesBeforeTheTimeLimit) {
  submit_job({"--overwrite"}, {"2000"});
  run_command({"scancel", "--batch", "--signal=USR1", "1"});
  EXPECT_GT(finish_requeued_job(), 0);
  EXPECT_EQ(read_file(output_path), get_expected_output("2000"));
}

// Slurm signals the whole job, and the steps must outlast a slow task that delays the final checkpoint.
TEST_F(Slurm, TheScriptSavesAndResumesAfterPreemption) {
  submit_job({}, {"110", "slow-task"});
  run_command({"scontrol", "requeue", "1"});
  EXPECT_GT(finish_requeued_job(), 0) << read_file(error_path);
  EXPECT_EQ(read_file(output_path), run_command({step_program, "110", "slow-task"}).standard_output);
}

TEST_F(Slurm, TheScriptStartsOverIfThereIsNoCheckpoint) {
  submit_job({"--checkpoint-interval=3600"}, {"2000"});
  kill_agents("wave1");  // The batch host: this includes the launcher.
  run_command({"scontrol", "requeue", "1"});
  wait_for_job_state({"PENDING"});
  EXPECT_EQ(finish_requeued_job(), 0);
  EXPECT_TRUE(read_file(output_path).ends_with(get_expected_output("2000")));
}

TEST_F(Slurm, NodeTakesItsLayoutFromTheStepAndSurvivesALostTask) {
  const std::string secret_path = shared_directory / "secret";
  const Arguments srun{"srun", "--nodes=3", "--ntasks=5", "--distribution=cyclic", "--kill-on-bad-exit=0", "--wait=0"};
  const Arguments options{"--run-directory", run_directory, "--checkpoint-interval=0.2"};
  EXPECT_THAT(run_command(create_command(srun, "node", options, {step_program, "3"})).standard_error,
              HasSubstr("--secret-file is required"));

  write_file(secret_path, "0123456789abcdef");
  permissions(secret_path, fs::perms(0600));
  BackgroundCommand run(
      create_command(srun, "node", concatenate(options, {"--secret-file", secret_path}), {step_program, "1500"}));
  EXPECT_EQ(wait_for_status(run_directory, has_checkpoint)["nodes"][4]["host"], "wave3");
  kill_agents("wave3");
  const auto result = run.wait();
  EXPECT_EQ(result.standard_output, get_expected_output("1500")) << result;
  EXPECT_EQ(read_status(run_directory)["state"], "finished");
  expect_no_run_processes();
}

TEST_F(Slurm, NodeNeedsNoSharedFileWithPmixAndSurvivesALostTask) {
  BackgroundCommand run(create_command({"srun", "--nodes=3", "--ntasks=4", "--mpi=pmix", "--kill-on-bad-exit=0"},
                                       "node", {"--run-directory", local_directory / "run"}, {step_program, "1000"}));
  wait_for_step(run);
  kill_agents("wave3");
  const auto result = run.wait();
  EXPECT_EQ(result.standard_output, get_expected_output("1000")) << result;
}

TEST_F(Slurm, EachStepGetsAllCoresDespiteCpusPerTask) {
  const Arguments allocation{"salloc", "--nodes=2",           "--ntasks-per-node=2", "--cpus-per-task=2",
                             "env",    "SRUN_CPUS_PER_TASK=2"};
  const auto result = run_command(create_command(allocation, "run", {"--run-directory", run_directory},
                                                 {"sh", "-c", "scontrol show step $SLURM_JOB_ID.$SLURM_STEP_ID"}));
  EXPECT_THAT(result.standard_output, HasSubstr("CPUs=4")) << result;
}

TEST_F(Slurm, ALibraryThatCallsMpiInitIsASingleProcess) {
  const Arguments program{"env", "TMPDIR=" + local_directory.string(), mpi_library_program};  // For Open MPI's files.
  for (const auto& [wrapper, subcommand] : {std::pair(Arguments{"salloc", "--nodes=4"}, "run"),
                                            std::pair(Arguments{"srun", "--nodes=3", "--mpi=pmix"}, "node")}) {
    const auto result =
        run_command(create_command(wrapper, subcommand, {"--overwrite", "--run-directory", run_directory}, program));
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.standard_output, "6 processes in 6 tasks\n");
  }
}

TEST_F(Slurm, ManyHostsShareOneStepThatSurvivesTheLossOfOne) {
  submit_job({"--checkpoint-interval=0.2"}, {"2000"}, {"--nodes=4"});
  wait_for_status(run_directory, has_checkpoint);
  const auto list_steps = [] {
    return run_command({"squeue", "--steps", "--noheader", "--format=%j %N"}).standard_output;
  };
  EXPECT_THAT(list_steps(), HasSubstr("reprise wave[1-4]\n"));
  crash_host("wave3");
  run_command({"scontrol", "update", "NodeName=wave3", "State=DOWN", "Reason=test"});
  wait_until([&] { return read_status(run_directory)["state"] == "finished"; });
  EXPECT_EQ(read_file(output_path), get_expected_output("2000")) << read_file(error_path);
  for (const char* host : {"wave1", "wave2", "wave4"})
    EXPECT_THAT(read_file(error_path), ::testing::Not(HasSubstr(std::string(host) + "); reconnecting")));
}

TEST_F(Slurm, AHeterogeneousJobUsesAllComponentsAndIsRequeuedWithoutItsBatchHost) {
  submit_job({}, {"100000"}, {"--nodes=1", ":", "--nodes=2", "--exclusive", "--no-kill"});
  EXPECT_EQ(read_status(run_directory)["nodes"].size(), 3) << read_file(error_path);
  crash_host("wave1");
  run_command({"scontrol", "update", "NodeName=wave1", "State=DOWN", "Reason=test"});
  EXPECT_EQ(wait_for_job_state({"PENDING"}), "PENDING");
}

class SlurmWithSiteSettings : public Slurm {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();  // NOLINT(bugprone-parent-virtual-call)
    if (IsSkipped()) return;
    write_file(directory / "gres.conf", "Name=gpu File=/dev/null\n");
    start_slurm(R"(GresTypes=gpu
NodeName=wave[1-4] CPUs=4 Gres=gpu:1
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
PartitionName=DEFAULT GraceTime=600)");
  }
};

TEST_F(SlurmWithSiteSettings, AJobWithGpusIsRequeuedAfterPreemptionWithAGraceTime) {
  submit_job({}, {"100000"}, {"--nodes=4", "--gpus=4"});
  run_command({"sbatch", "--partition=urgent", "--nodes=4", "--exclusive", "--output=/dev/null", "--wrap=sleep 1000"});
  EXPECT_EQ(wait_for_job_state({"PENDING"}), "PENDING") << read_file(error_path);
  EXPECT_GT(read_status(run_directory)["last_acknowledged_position"], 0);
}

TEST_F(SlurmWithSiteSettings, TheWatchersWorkWithoutTheSubmittersEnvironment) {
  std::string script = read_file(fs::path(REPRISE_SOURCE_DIRECTORY) / "examples/slurm/reprise.sbatch");
  script.insert(script.find("set -u"), "export PATH=" + get_program_path("") +
                                           ":/usr/bin:/bin SLURM_CONF=" + std::getenv("SLURM_CONF") + '\n');
  write_file(shared_directory / "job", script);
  run_command({"sbatch", "--export=NONE", "--nodes=3", "--gpus=3", "--output=" + output_path, shared_directory / "job",
               run_directory, "--workers=1", "--option=may_spin=false", "--", step_program, "100000"});
  wait_for_status(run_directory, has_checkpoint);
  crash_host("wave1");
  run_command({"scontrol", "update", "NodeName=wave1", "State=DOWN", "Reason=test"});
  EXPECT_EQ(wait_for_job_state({"PENDING"}), "PENDING") << read_file(output_path);
}

class SlurmWithAliases : public Slurm {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();  // NOLINT(bugprone-parent-virtual-call)
    if (!IsSkipped()) start_slurm("NodeName=gpu[1-4] NodeHostname=wave[1-4] NodeAddr=192.0.2.[1-4] CPUs=4");
  }
};

TEST_F(SlurmWithAliases, NodeNamesNeedNotResolve) {
  write_file(directory / "names", "127.0.0.1 localhost\n192.0.2.100 login\n");
  write_file(shared_directory / "secret", "0123456789abcdef");
  permissions(shared_directory / "secret", fs::perms(0600));
  const auto expect_output = [&](const Arguments& wrapper, const std::string& subcommand, Arguments options) {
    options.insert(options.end(), {"--overwrite", "--run-directory", run_directory});
    const auto result = run_command(create_command(wrapper, subcommand, options, {step_program, "20"}));
    EXPECT_EQ(result.standard_output, get_expected_output("20")) << result;
  };
  expect_output({"salloc", "--nodes=2"}, "run", {});
  expect_output({"srun", "--nodes=2"}, "node", {"--secret-file", shared_directory / "secret"});
  expect_output({"srun", "--nodes=2", "--mpi=pmix"}, "node", {});
  expect_output({"srun", "--nodes=2", "--mpi=pmix"}, "node", {"--interface=eth0"});
}

}  // namespace
}  // namespace reprise::testing
