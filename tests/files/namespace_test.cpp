// Directories and names behave as the kernel's do. Each `sh:` action must have the same exit status on all nodes and
// in a recovery, so a comparison in it checks all their views.
#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

TEST_F(FilesTest, NamesWithSlashesAndDotsFailAsInTheKernel) {
  run_shell("mkdir directory; echo 1 > file; ln -s directory link");
  write_file(other_directory / "check.py", R"(
import errno, os, sys
results = []
for function in (os.rmdir, os.unlink, os.mkdir, lambda path: os.symlink("x", path), lambda path: os.link("file", path),
                 lambda path: os.rename(path, "other"), lambda path: os.rename("file", path)):
    for path in ("file/", "link/", "directory/.", "directory/..", "missing/."):
        try:
            function(path)
            results.append("done")
        except OSError as error:
            results.append(errno.errorcode[error.errno])
if len(sys.argv) == 1:
    print(",".join(results), end="")
else:
    assert results == sys.argv[1].split(","), results
)");
  const std::string command = "python3 " + (other_directory / "check.py").string();
  const std::string expected = run_shell(command);
  ASSERT_THAT(expected, Not(HasSubstr("done")));
  EXPECT_EQ(get_output({"sh:" + command + " " + expected, "sh:! link file missing/", "sh:mv directory/ renamed/"}), "");
  EXPECT_EQ(run_shell("ls"), "file\nlink\nrenamed\n");
}

TEST_F(FilesTest, ARenamedDirectoryKeepsItsIdentity) {
  run_shell("mkdir -p old/inner; echo 1 > old/inner/a; chmod 2770 old; touch -d @1700000000 old");
  const std::string identity = run_shell("stat -c '%i %a %Y' old");
  EXPECT_EQ(get_output({"output:old/inner/b",
                        "sh:cd old/inner; mv ../../old ../../new; cat a b > c; test -s ../../new/inner/c",
                        "sh:test \"$(stat -c '%a %Y' new)\" = '2770 1700000000'"}),
            "");
  EXPECT_EQ(run_shell("stat -c '%i %a %Y' new"), identity);
  EXPECT_EQ(run_shell("ls -A; cat new/inner/c"), "new\n1\n0\n");
}

TEST_F(FilesTest, ARenamedDirectorySurvivesARecovery) {
  run_shell("mkdir -p old/inner; echo 1 > old/inner/a");
  EXPECT_EQ(get_output({"sh:echo 2 > old/b", "checkpoint:", "sh:mv old new; mkdir old; cat new/b new/inner/a > old/c",
                        "task:cat old/c", crash}),
            "2\n1\n");
  EXPECT_EQ(run_shell("find * -type f | sort"), "new/b\nnew/inner/a\nold/c\n");
}

TEST_F(FilesTest, ARepeatedMoveDoesNotFollowTheLinkThatReplacesItsDirectory) {
  run_shell("mkdir -p output/inner; echo 1 | tee output/a > output/inner/b");
  EXPECT_EQ(get_output({"checkpoint:", "sh:mv output archive; ln -s archive output", "task:true", crash}), "");
  EXPECT_EQ(run_shell("readlink output; cat archive/a archive/inner/b"), "archive\n1\n1\n");
}

TEST_F(FilesTest, ARecoveryGivesDirectoriesTheModesOfItsCheckpoint) {
  run_shell("mkdir -m 750 old");
  const std::string modes = "sh:test \"$(stat -c %a old new | xargs)\" = ";
  EXPECT_EQ(get_output({"sh:mkdir new; echo 1 > new/a; chmod 555 new", "checkpoint:", modes + "'750 555'",
                        "sh:echo 2 > old/b; chmod 500 old; chmod 700 new", modes + "'500 700'", "task:true", crash}),
            "");
  EXPECT_EQ(run_shell("stat -c %a old new; cat new/a old/b; chmod 700 old"), "500\n700\n1\n2\n");
}

TEST_F(FilesTest, ADirectoryHasItsTimeOnEveryNode) {
  run_shell("mkdir first second; touch -d @1700000002 first; touch -d @1700000001 second");
  EXPECT_EQ(get_output({"sh:test $(stat -c %Y second) = 1700000001; test first -nt second", "sh:touch second/a",
                        "sh:test second -nt first", "checkpoint:", crash}),
            "");
}

TEST_F(FilesTest, AFailedWriteToAPrivateCopyStopsTheRun) {
  // Only the private copies are outside the working directory, so only they get the limit.
  expect_refusal(
      {"sh:exec 3> table; trap '' XFSZ; case $(readlink /proc/$$/fd/3) in */private-files/*) ulimit -f 1;; esac; "
       "head -c 2000 /dev/zero >&3; true"},
      {}, "cannot write this node's copy of table");
}

}  // namespace
}  // namespace reprise::testing
