// Published files survive set-up code that clears the output directory and runs again.
#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;

class RepeatedSetupTest : public FilesTest {
 protected:
  /// Each process that has cleared out/ and written its first outputs adds one entry to `other_directory`.
  Arguments list_actions(const Arguments& later_actions) {
    return concatenate({"sh:for path in out/*; do true > $path; done; rm -rf out/*", "output:out/a", "output:out/b",
                        "sh:touch " + other_directory.get_path().string() + "/.reprise-setup-$$", "checkpoint:"},
                       later_actions);
  }

  void wait_for_setups(int expected_count) {
    const std::string command = "ls " + other_directory.get_path().string() + "/.reprise-setup-* | wc -l";
    ASSERT_TRUE(wait_until([&] { return std::stoi(run_shell(command)) >= expected_count; }));
  }
};

TEST_F(RepeatedSetupTest, AFollowerNeitherTruncatesNorRemovesAnOutput) {
  run_shell("mkdir out; echo old | tee out/a > out/old");
  const auto command = run_to_gate(list_actions({"output:out/c", gate}), {"--spares=1"});
  wait_for_setups(node_count + 1);
  open_gate();
  EXPECT_EQ(command->wait().exit_status, 0);
  EXPECT_EQ(run_shell("ls -A out; cat out/*; stat -c %h out/a"), "a\nb\nc\n1\n2\n5\n1\n");
}

TEST_F(RepeatedSetupTest, ARecoveryDoesNotRecreateAnOutputThatTheUserHasRemoved) {
  run_shell("mkdir out; echo old > out/old");
  const auto command = run_to_gate(list_actions({gate, crash, "output:out/c"}));
  ASSERT_TRUE(fs::remove(directory / "out/a"));
  open_gate();
  EXPECT_EQ(command->wait().exit_status, 0);
  wait_for_setups(2 * node_count);
  EXPECT_EQ(run_shell("ls -A out; cat out/*"), "b\nc\n2\n7\n");
}

TEST_F(RepeatedSetupTest, TheOutputDirectoryMayBeOnAnotherFileSystem) {
  const fs::path output_directory = "/dev/shm" / directory.get_path().filename();
  create_directory(output_directory);
  create_directory_symlink(output_directory, directory / "out");
  write_file(output_directory / "old", "old\n");
  get_output(list_actions({crash}));
  fs::remove(output_directory / "a");
  get_output(list_actions({crash, "output:out/c"}), {"--resume"});
  EXPECT_EQ(run_shell("ls -A out/; cat out/*"), "b\nc\n2\n6\n");
  remove_all(output_directory);
}

}  // namespace
}  // namespace reprise::testing
