// The locks of a host that has failed, which NFSv3 keeps. Here the test holds them, under that host's name.
#include <gmock/gmock.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;

class DirectoryLockTest : public ::testing::Test {
 protected:
  void TearDown() override {
    for (const int file : locked_files_) close(file);
  }

  void lock_as_failed_host(const std::filesystem::path& locked_directory) {
    write_file(locked_directory / "reprise.lock", "failed-host 1\n");
    flock lock{};
    lock.l_type = F_WRLCK;
    locked_files_.push_back(open((locked_directory / "reprise.lock").c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_EQ(fcntl(locked_files_.back(), F_OFD_SETLK, &lock), 0);
  }

  TemporaryDirectory directory;
  const std::filesystem::path run_directory = directory / "run";
  const Arguments options{"--nodes=2", "--workers=1", "--option=may_spin=false", "--run-directory", run_directory};

 private:
  std::vector<int> locked_files_;
};

TEST_F(DirectoryLockTest, ResumeTakesOverTheLocksOfAFailedHost) {
  const RunResult first = run_reprise(options, {step_program, "20"});
  ASSERT_EQ(first.exit_status, 0) << first;
  lock_as_failed_host(run_directory);
  lock_as_failed_host(run_directory / "node-1");
  const RunResult second = run_reprise(concatenate(options, {"--resume"}), {step_program, "20"});
  ASSERT_EQ(second.exit_status, 0) << second;
  EXPECT_THAT(second.standard_error, HasSubstr("failed-host has not renewed its lock"));
  EXPECT_GT(second.report.at("recoveries").at(0).at("resumed_position"), 0);
}

TEST_F(DirectoryLockTest, ARunOnAnotherHostKeepsItsLockAndEndsOnceThatIsTakenOver) {
  BackgroundRun run(options, {step_program, "100000000"});
  wait_for_status(run_directory, has_checkpoint);
  write_file(run_directory / "reprise.lock", "other-host 1\n");
  const RunResult refusal = run_reprise(concatenate(options, {"--resume"}), {step_program, "20"});
  EXPECT_EQ(refusal.exit_status, 1);
  EXPECT_THAT(refusal.standard_error, HasSubstr("still active"));

  const pid_t program_pid = read_status(run_directory).at("nodes").at(0).at("pid");
  const std::vector<pid_t> agent_pids = list_children(run.get_command().get_pid());
  write_file(directory / "new.lock", "");
  rename(directory / "new.lock", run_directory / "reprise.lock");
  const RunResult result = run.wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("another run has taken over"));
  EXPECT_TRUE(wait_until([&] { return !is_alive(program_pid) && std::ranges::none_of(agent_pids, is_alive); }));
}

}  // namespace
}  // namespace reprise::testing
