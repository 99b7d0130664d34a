// `reprise node` under Open MPI, which reaches the hosts through ssh.
#include "launch/test_cluster.hpp"

namespace reprise::testing {
namespace {

class Mpirun : public ClusterTest {
 protected:
  [[nodiscard]] Arguments create_command(const Arguments& mpirun_options, const Arguments& options,
                                         const Arguments& program) {
    // A daemon of Open MPI removes an empty session directory, even if the daemon of another run has just created it.
    const std::filesystem::path session_directory = local_directory / ("mpi-" + std::to_string(++command_count_));
    const Arguments mpirun{"mpirun.openmpi",
                           "--allow-run-as-root",
                           "--hostfile",
                           host_file,
                           "--map-by",
                           "ppr:1:node",
                           "--bind-to",
                           "none",
                           "--mca",
                           "plm_rsh_agent",
                           "ssh -F " + ssh_config,
                           "--mca",
                           "orte_tmpdir_base",
                           session_directory};
    const Arguments node{reprise, "node", "--workers=1", "--option=may_spin=false"};
    return concatenate(
        concatenate(concatenate(mpirun, mpirun_options), concatenate(concatenate(node, options), {"--"})), program);
  }

  void SetUp() override {
    ClusterTest::SetUp();
    // mpirun would copy the login shell's greeting to its standard output.
    std::filesystem::remove(directory / "home/.bashrc");
  }

  const std::filesystem::path run_directory = shared_directory / "run";

 private:
  int command_count_ = 0;
};

TEST_F(Mpirun, TwoRunsShareTheHostsWithoutASharedFile) {
  BackgroundCommand first(create_command({}, {"--run-directory", local_directory / "a"}, {step_program, "1000"}));
  BackgroundCommand second(
      create_command({}, {"--run-directory", local_directory / "b"}, {step_program, "1000", "exit-in-task"}));
  const auto result = first.wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, get_expected_output("1000"));
  EXPECT_EQ(second.wait().exit_status, 7);
  expect_no_run_processes();
  EXPECT_EQ(read_status(get_disk("wave1") / "a")["state"], "finished");
  EXPECT_EQ(run_command({reprise, "explain", "--run-directory", get_disk("wave1") / "a"}).exit_status, 0);
}

TEST_F(Mpirun, ALibraryThatCallsMpiInitIsASingleProcess) {
  const auto result = run_command(create_command({}, {"--run-directory", run_directory},
                                                 {"env", "TMPDIR=" + local_directory.string(), mpi_library_program}));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "6 processes in 6 tasks\n");
}

TEST_F(Mpirun, SurvivesALostProcess) {
  BackgroundCommand run(create_command(
      {"--enable-recovery"}, {"--run-directory", run_directory, "--checkpoint-interval=0.2"}, {step_program, "1500"}));
  wait_for_status(run_directory, has_checkpoint);
  kill_agents("wave3");
  const auto result = run.wait();
  EXPECT_EQ(result.standard_output, get_expected_output("1500")) << result;
  expect_no_run_processes();
}

TEST_F(Mpirun, SavesOnSigusr1AndResumes) {
  BackgroundCommand run(create_command({}, {"--run-directory", run_directory}, {step_program, "1500"}));
  wait_for_step(run);
  kill(run.get_pid(), SIGUSR1);
  const auto first = run.wait();
  EXPECT_EQ(first.exit_status, 143) << first;
  expect_no_run_processes();
  const auto second =
      run_command(create_command({}, {"--run-directory", run_directory, "--resume"}, {step_program, "1500"}));
  EXPECT_EQ(second.exit_status, 0) << second;
  EXPECT_EQ(first.standard_output + second.standard_output, get_expected_output("1500"));
}

TEST_F(Mpirun, LeavesNoProcessAfterCtrlC) {
  BackgroundCommand run(create_command({}, {"--run-directory", run_directory}, {step_program, "100000"}));
  wait_for_step(run);
  kill(run.get_pid(), SIGINT);
  EXPECT_FALSE(run.wait().is_timed_out);
  expect_no_run_processes();
}

}  // namespace
}  // namespace reprise::testing
