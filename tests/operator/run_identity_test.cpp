// Commands on directories that hold the files of another run, or of a copy.
#include <gmock/gmock.h>

#include "operator/case_directory.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

class RunIdentityTest : public CaseDirectoryTest {
 protected:
  const Arguments separate_disks{"disk-0", "disk-1", "disk-2"};
};

TEST_F(RunIdentityTest, TheCheckpointsOfAnUnknownRunOnOneDiskAreSetAside) {
  ASSERT_TRUE(has_succeeded(run_nodes(separate_disks, {}, 60)));
  ASSERT_TRUE(has_succeeded(run_shell("mv disk-0 old-disk; rm -r disk-* log.txt")));
  write_inputs("5");
  ASSERT_TRUE(has_succeeded(run_nodes(separate_disks, {}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("rm -r disk-0/node-0; mv old-disk/node-0 disk-0")));

  const CommandResult result = run_nodes(separate_disks, {"--resume"}, 40);
  EXPECT_EQ(result.standard_output, get_expected_output(20, 40, "5")) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("node 0 held a checkpoint of another run"));
  const auto other_run = *std::filesystem::directory_iterator(case_directory / "disk-0/node-0/other-runs");
  EXPECT_THAT(run_subcommand({"checkpoints", "--run-directory", other_run.path()}).standard_output,
              HasSubstr("step-60"));
}

TEST_F(RunIdentityTest, TwoCompleteRunsInOneDirectoryAreRefusedAndLeftUnchanged) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=5"}, 20)));
  write_inputs("5");
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2", "--run-directory", "other"}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("rm -r run/node-0 run/node-1; mv other/node-* run")));
  const auto read_stored_files = [&] {
    return run_shell("cksum run/node-*/agent-state.* run/node-*/checkpoints/*").standard_output;
  };
  const std::string files = read_stored_files();

  for (const CommandResult& result :
       {run_launcher({"--nodes=5", "--resume"}, 40), run_subcommand({"checkpoints", "--run-directory=run"}),
        run_subcommand({"collect", "--run-directory=run"})}) {
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, AllOf(HasSubstr("(node-0, node-1)"), HasSubstr("(node-2, node-3, node-4)")));
  }
  EXPECT_EQ(read_stored_files(), files);
}

TEST_F(RunIdentityTest, AResumeOnFewerNodesDoesNotCollectTheDirectoryOfAnotherRun) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=4", "--run-directory", "other"}, 20)));
  write_inputs();
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=3"}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("mv other/node-3 run")));
  const auto files = read_files(case_directory / "run/node-3");
  EXPECT_EQ(run_launcher({"--nodes=3", "--resume"}, 40).standard_output, get_expected_output(20, 40));
  EXPECT_EQ(read_files(case_directory / "run/node-3"), files);
}

TEST_F(RunIdentityTest, NodesResumeInAnotherOrderOfTheirDisks) {
  ASSERT_TRUE(has_succeeded(run_nodes(separate_disks, {}, 20)));
  const CommandResult result = run_nodes({"disk-1", "disk-2", "disk-0"}, {"--resume"}, 40);
  EXPECT_EQ(result.standard_output, get_expected_output(20, 40)) << result;
}

TEST_F(RunIdentityTest, ACheckpointDirectoryDoesNotReplaceTheCheckpointsInTheRunDirectory) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--checkpoint-directory=saved"}, 20)));
  write_inputs();
  ASSERT_TRUE(has_succeeded(run_launcher({"--overwrite"}, 40)));
  const auto files = read_files(case_directory / "run");
  EXPECT_THAT(run_launcher({"--checkpoint-directory=saved", "--resume"}, 60).standard_error,
              HasSubstr("use another run directory"));
  EXPECT_THAT(run_launcher({"--checkpoint-directory=misspelled", "--resume"}, 60).standard_error,
              HasSubstr("misspelled holds no"));
  EXPECT_EQ(read_files(case_directory / "run"), files);
}

TEST_F(RunIdentityTest, AnOlderCopyOfTheCheckpointDirectoryResumesThroughTheSameRunDirectory) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2", "--checkpoint-directory=saved"}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("cp -a saved backup")));
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2", "--checkpoint-directory=saved", "--resume"}, 60)));
  const CommandResult result = run_launcher({"--nodes=2", "--checkpoint-directory=backup", "--resume"}, 40);
  EXPECT_EQ(result.standard_output, get_expected_output(20, 40)) << result;
}

TEST_F(RunIdentityTest, AHardLinkBackupKeepsItsRecord) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2"}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("cp -al run backup")));
  const auto read_backup = [&] {
    return run_shell("cksum backup/file-versions/*/entries backup/printed-lines backup/node-*/agent-state.*")
        .standard_output;
  };
  const std::string files = read_backup();
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2", "--resume"}, 40)));
  EXPECT_EQ(read_backup(), files);
  EXPECT_THAT(run_subcommand({"checkpoints", "--run-directory=backup"}).standard_output,
              AllOf(HasSubstr("step-20"), Not(HasSubstr("step-40"))));
}

TEST_F(RunIdentityTest, ARestoredBackupSurvivesAResumeWithOneDiskThatWasNotRestored) {
  const Arguments disks{"disk-0", "disk-1", "disk-2", "disk-3", "disk-4"};
  ASSERT_TRUE(has_succeeded(run_nodes(disks, {}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell("mkdir backup; cp -a disk-* log.txt output backup")));
  ASSERT_TRUE(has_succeeded(run_nodes(disks, {"--resume"}, 60)));
  ASSERT_TRUE(has_succeeded(run_shell("for index in 0 2 3 4; do rm -r disk-$index; cp -a backup/disk-$index .; done")));
  {
    std::list<BackgroundCommand> nodes = start_nodes(disks, {"--resume"}, 80);
    ASSERT_TRUE(wait_until([&] {
      return std::ranges::any_of(nodes, [](const BackgroundCommand& node) {
        return node.read_standard_error().find("intact copy") != std::string::npos;
      });
    }));
    for (const BackgroundCommand& node : nodes) kill(node.get_pid(), SIGTERM);
    for (BackgroundCommand& node : nodes) EXPECT_EQ(node.wait().exit_status, 143);
  }
  ASSERT_TRUE(has_succeeded(run_shell("rm -r disk-1 output; cp -a backup/disk-1 backup/log.txt backup/output .")));
  EXPECT_THAT(run_subcommand({"checkpoints", "--run-directory=disk-0"}).standard_output, HasSubstr("step-20"));
  const CommandResult result = run_nodes(disks, {"--resume"}, 40);
  EXPECT_EQ(result.standard_output, get_expected_output(20, 40)) << result;
}

TEST_F(RunIdentityTest, AnInvalidListOfHostsIsAnInvalidCommandLine) {
  EXPECT_EQ(run_nodes({"run"}, {"--spares=1"}, 20).exit_status, 2);
  EXPECT_EQ(run_nodes({"run"}, {"--hosts=a b"}, 20).exit_status, 2);
  EXPECT_EQ(run_subcommand(add_program({"node", "--hosts=localhost", "--index=1"}, 20)).exit_status, 2);
}

TEST_F(RunIdentityTest, StatusSurvivesTheLossOfItsFile) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=2"}, 20)));
  const nlohmann::json position = read_status(case_directory / "run").at("last_acknowledged_position");
  write_file(case_directory / "run/status.json", "");
  EXPECT_EQ(read_status(case_directory / "run").at("state"), "interrupted");
  EXPECT_EQ(read_status(case_directory / "run").at("last_acknowledged_position"), position);
}

TEST_F(RunIdentityTest, AnUnreadableStateIsNotTakenForNone) {
  ASSERT_TRUE(has_succeeded(run_launcher({}, 20)));
  // Unlike a mode, a loop of links also keeps root from reading.
  ASSERT_TRUE(
      has_succeeded(run_shell("cd run/node-0; for name in agent-state.*; do rm $name; ln -s $name $name; done")));
  for (const CommandResult& result : {run_launcher({"--resume"}, 40), run_nodes({"run"}, {}, 40)}) {
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr("cannot read the state of the run"));
  }
}

TEST_F(RunIdentityTest, OneUnreadableStateOfThreeIsALostDisk) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=3"}, 20)));
  ASSERT_TRUE(
      has_succeeded(run_shell("cd run/node-2; for name in agent-state.*; do rm $name; ln -s $name $name; done")));
  EXPECT_THAT(run_subcommand({"checkpoints", "--run-directory=run"}).standard_output, HasSubstr("step-20"));
  const CommandResult result = run_launcher({"--nodes=2", "--resume"}, 40);
  EXPECT_EQ(result.standard_output, get_expected_output(20, 40)) << result;
}

TEST_F(RunIdentityTest, OverwriteDeletesNothingIfTheCheckpointDirectoryIsInUse) {
  ASSERT_TRUE(has_succeeded(run_launcher({}, 20)));
  write_inputs();
  const auto nodes = start_nodes({"live"}, {"--checkpoint-directory=saved"}, 1000000);
  wait_for_status(case_directory / "live", is_running);
  const auto files = read_files(case_directory / "run");
  EXPECT_THAT(run_launcher({"--overwrite", "--checkpoint-directory=saved"}, 20).standard_error, HasSubstr("in use"));
  EXPECT_EQ(read_files(case_directory / "run"), files);
}

TEST_F(RunIdentityTest, ANodeIsRefusedInTheDirectoryOfALiveLauncher) {
  const BackgroundCommand launcher(add_program({get_program_path("reprise"), "run"}, 1000000), case_directory);
  wait_for_status(case_directory / "run", is_running);
  for (const std::string option : {"--overwrite", "--resume"})
    EXPECT_THAT(run_nodes({"run"}, {option}, 20).standard_error, HasSubstr("in use"));
}

TEST_F(RunIdentityTest, OverwriteKeepsTheFilesOfTheUser) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--checkpoint-directory=saved"}, 20)));
  ASSERT_TRUE(has_succeeded(run_shell(
      "mkdir run/node-7 saved/diagnostics; echo 1 | tee run/node-7/a saved/diagnostics/a saved/checkpoints/a")));
  write_inputs();
  ASSERT_TRUE(has_succeeded(run_launcher({"--checkpoint-directory=saved", "--overwrite"}, 20)));
  write_inputs();
  ASSERT_TRUE(has_succeeded(run_nodes({"run"}, {"--checkpoint-directory=saved", "--overwrite"}, 20)));
  EXPECT_EQ(run_shell("cat run/node-7/a saved/diagnostics/a saved/checkpoints/a").standard_output, "1\n1\n1\n");
}

TEST_F(RunIdentityTest, ANodeWithOverwriteDeletesNothingWhereNoRunHasBeen) {
  ASSERT_TRUE(has_succeeded(run_shell("mkdir -p run/diagnostics; echo 1 | tee run/diagnostics/a run/reprise.log")));
  ASSERT_TRUE(has_succeeded(run_nodes({"run"}, {"--overwrite"}, 20)));
  EXPECT_EQ(run_shell("cat run/diagnostics/a run/reprise.log").standard_output, "1\n1\n");
}

TEST_F(RunIdentityTest, NodesOverwriteALargerRunOfALauncherCompletely) {
  ASSERT_TRUE(has_succeeded(run_launcher({"--nodes=4"}, 60)));
  write_inputs("5");
  EXPECT_EQ(run_nodes({"run", "run"}, {"--overwrite"}, 20).standard_output, get_expected_output(0, 20, "5"));
  EXPECT_EQ(run_shell("cd run; ls -d node-*; find . -name '.reprise-*' -o -name printed-lines -o -name '1-*.pack'")
                .standard_output,
            "node-0\nnode-1\n");
}

}  // namespace
}  // namespace reprise::testing
